#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "backup/archive.h"

namespace keelkv::backup {

// The objects from which one shard's state at `time` is rebuilt.
struct ReplayPlan {
  ShardId shard = 0;
  UnixMilliseconds time = 0;
  std::optional<ArchivedSnapshot> snapshot;  // The newest before `time`.
  std::vector<LogObject> objects;            // Continue it without a gap, up to `time` or beyond.
};

// Fails with kNotFound if the archive does not cover `time`.
Result<ReplayPlan> plan_replay(Archive& archive, const Catalog& catalog, ShardId shard,
                               UnixMilliseconds time);

// Visits the entries after the plan's snapshot, up to the first one sealed at or after its time.
Status replay_entries(Archive& archive, const ReplayPlan& plan,
                      const std::function<Status(const log::EntryView&)>& visit);

}  // namespace keelkv::backup
