#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"
#include "client/cluster_client.h"
#include "rdb/file_writer.h"

namespace keelkv::transfer {

// Adds the keys of `slots` and every function library of a running cluster to `writer`, and returns
// the number of keys. Each key is read atomically, but at its own time. A failover or slot move is
// an error, because the scan could then miss keys. Calls `report_progress` with the number so far.
Result<std::uint64_t> export_cluster(const client::ClusterOptions& options, const SlotSet& slots,
                                     rdb::FileWriter& writer,
                                     const std::function<void(std::uint64_t)>& report_progress);

}  // namespace keelkv::transfer
