#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"
#include "rdb/cluster_client.h"
#include "rdb/file_writer.h"

namespace keelkv::rdb {

// Adds every key and function library of a running cluster to `writer`, and returns the number of
// keys. Each key is read atomically, but at its own time. A failover or slot move is an error,
// because the scan could then miss keys. Calls `report_progress` with the number so far.
Result<std::uint64_t> export_cluster(const ClusterOptions& options, FileWriter& writer,
                                     const std::function<void(std::uint64_t)>& report_progress);

}  // namespace keelkv::rdb
