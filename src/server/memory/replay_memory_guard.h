// Keeps the replay of large writes below a ceiling of resident memory, whatever the reservations
// have promised. See journal/replay-memory.md.
#pragma once

#include <atomic>
#include <memory>

#include "server/node_context.h"
#include "shard/replay_limits.h"

namespace keelkv::server {

// A replay waits or fails only while `is_copy_spare` says that another copy serves the shard.
shard::ReplayLimits make_replay_limits(NodeContext& node,
                                       std::shared_ptr<const std::atomic<bool>> is_copy_spare);

}  // namespace keelkv::server
