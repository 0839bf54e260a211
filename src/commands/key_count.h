#pragma once

#include <optional>

#include "commands/command_context.h"
#include "store/keyspace_reader.h"

namespace keelkv::commands {

// Returns the number of keys that have not expired, in `slot` or else in the whole shard.
inline std::uint64_t count_live_keys(CommandContext& context, std::optional<Slot> slot) {
  // On full disks, the sweep leaves expired keys in place.
  const bool may_await_sweep = context.environment.get_log_space_level() == SpaceLevel::kAvailable;
  return store::KeyspaceReader(context.transaction)
      .count_live_keys(slot, may_await_sweep,
                       [&](std::size_t examined_count) { context.add_work(examined_count); });
}

}  // namespace keelkv::commands
