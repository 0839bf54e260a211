// Restores selected keys into a cluster that is serving clients.
#pragma once

#include "backup/restore.h"

namespace keelkv::backup {

struct RepairOptions {
  // Its `selector` is required. The repair supplies the target.
  RestoreOptions restore;
  client::ClusterOptions cluster;
  bool keeps_new_keys = false;
};

struct RepairSummary {
  RestoreSummary restore;
  std::uint64_t deleted_key_count = 0;
};

// Replaces each selected key, atomically and at most once, with its archived version. Unless
// `keeps_new_keys`, it then deletes the selected keys that have no such version, or an expired one.
Result<RepairSummary> repair_keys(Archive& archive, const RepairOptions& options);

}  // namespace keelkv::backup
