// Restores keys, together with their idempotency tokens, into a running cluster.
#pragma once

#include "backup/restore.h"

namespace keelkv::backup {

struct RepairOptions {
  // The repair supplies the target.
  RestoreOptions restore;
  client::ClusterOptions cluster;
};

// The idempotency tokens that were used after the time of a repair, in the slots of its keys.
struct TokenCounts {
  std::uint64_t deleted_count = 0;      // The repair has undone their writes.
  std::uint64_t invalidated_count = 0;  // It has undone their writes to only some keys.
  std::uint64_t unscoped_count = 0;     // Their format does not name the keys, so they stay.
};

struct RepairSummary {
  RestoreSummary restore;
  std::uint64_t deleted_key_count = 0;
  TokenCounts tokens;
};

// Replaces each selected key, atomically and at most once, with its archived version. Unless
// `keeps_new_keys`, it then deletes the selected keys that have no such version, or an expired one.
// Precondition: `options` has a selector.
Result<RepairSummary> repair_keys(Archive& archive, RepairOptions options);

}  // namespace keelkv::backup
