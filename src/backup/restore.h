#pragma once

#include <optional>
#include <set>

#include "backup/archive.h"
#include "backup/key_selector.h"
#include "transfer/import_target.h"

namespace keelkv::backup {

class RebuiltShard;

struct RestoreOptions {
  // Restores the entries that their primaries sealed before this time. The default is the latest.
  std::optional<UnixMilliseconds> time;
  // Returns a new connection to the target. It is called from several threads.
  std::function<std::unique_ptr<transfer::ImportTarget>()> open_target;
  bool allows_existing_keys = false;       // The caller of restore_cluster() checks this.
  std::size_t concurrent_shard_count = 1;  // Each takes as much memory as the shard did.
  // Restores only these keys, and no functions or scripts.
  std::optional<KeySelector> selector;
  // Deletes no selected key, not even one whose archived version has expired.
  bool keeps_new_keys = false;
  // Accepts writes whose wrong timestamps do not show whether they precede `time`.
  bool allows_later_writes = false;
  // If set, it is called for each key that is written, by one thread at a time.
  std::function<void(std::string_view)> report_key;
  // If set, it is called from several threads, before a target is opened for the keys of the slots.
  std::function<Status(const SlotSet&, RebuiltShard&)> prepare_shard;
  // Calls `prepare_shard`, but writes nothing.
  bool only_prepares_slots = false;
  // If set with `only_prepares_slots`, it finally gets the source of each function library.
  std::function<Status(const std::string&)> report_library;
  // Chooses the time, but rebuilds no shard.
  bool only_plans = false;
};

struct RestoreSummary {
  UnixMilliseconds time = 0;
  std::uint64_t key_count = 0;
  std::uint64_t expired_key_count = 0;  // This many of those keys have expired since.
  // It is empty if the archive lacks the users and settings of `time`.
  std::optional<ArchivedSharedState> shared_state;
  // These are the last restored LSNs. A shard that was removed before `time` has the highest one.
  std::map<ShardId, Lsn> cut_lsns;
  std::set<ShardId> source_shards;  // They have supplied the restored slots.
};

// Rebuilds each archived shard in memory, and writes its keys, functions and scripts to the target
// cluster, which may have any number of shards. Writes nothing if the archive lacks the time.
Result<RestoreSummary> restore_cluster(Archive& archive, const RestoreOptions& options);

}  // namespace keelkv::backup
