#pragma once

#include <filesystem>
#include <span>

#include "log/snapshot/bulk_client.h"

namespace keelkv::cli {

// Writes the snapshots and records of `logs` to a new file at `path`, one JSON object per line. The
// file exists, and is durable, only if this succeeds.
Status export_quarantined_logs(log::BulkClient& client, std::span<const log::QuarantineExtent> logs,
                               const std::filesystem::path& path);

}  // namespace keelkv::cli
