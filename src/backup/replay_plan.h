#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "backup/archive.h"

namespace keelkv::backup {

// Represents the objects from which one shard's state at a time is rebuilt.
struct ReplayPlan {
  ShardId shard = 0;
  std::vector<SlotRange> initial_slots;
  ReplayBase base;
  std::vector<LogObject> objects;  // These are all of the shard's log objects.
  Lsn cut_lsn = 0;                 // This is the last LSN before the time.
  // If this is set, the cut includes writes with wrong timestamps, which may follow the time. The
  // cut for this earlier time excludes them.
  std::optional<UnixMilliseconds> certain_until = {};
  // The cut includes a write from before cluster version 3 that was archived only after the time.
  bool has_unverified_timestamps = false;
};

// Fails with kNotFound if the archive does not cover `time`.
Result<ReplayPlan> plan_replay(Archive& archive, const Catalog& catalog, ShardId shard,
                               UnixMilliseconds time);

// Sets `plan.cut_lsn`, and the newest base that reaches it.
Status set_cut(const Catalog& catalog, Lsn cut_lsn, ReplayPlan& plan);

using EntryVisitor = std::function<Status(const log::EntryView&, const LogObject&)>;

// Visits the entries in (base_lsn, last_lsn], in order. `objects` is sorted by first_lsn.
Status visit_entries(Archive& archive, ShardId shard, std::span<const LogObject> objects,
                     Lsn base_lsn, Lsn last_lsn, const EntryVisitor& visit);

}  // namespace keelkv::backup
