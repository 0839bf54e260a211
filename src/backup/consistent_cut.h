#pragma once

#include <vector>

#include "backup/replay_plan.h"

namespace keelkv::backup {

// Each shard's log is cut by its own timestamps. This moves the cuts of `plans` until every record
// in them has its causes (shard/causes.h), so that no transaction across shards is split. It adds
// the plan of a removed shard whose slots then have not all left.
//
// A cut moves back, except over the records that clearly precede `time` or that only a snapshot
// has. Their causes are included instead. Unless `allows_later_writes`, that fails with
// kInvalidArgument if such a cause clearly follows `time`.
Status make_cuts_consistent(Archive& archive, const Catalog& catalog, UnixMilliseconds time,
                            bool allows_later_writes, std::vector<ReplayPlan>& plans);

}  // namespace keelkv::backup
