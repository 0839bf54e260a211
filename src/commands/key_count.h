#pragma once

#include <optional>

#include "commands/command_context.h"
#include "commands/command_error.h"
#include "store/keyspace_reader.h"

namespace keelkv::commands {

inline constexpr std::string_view kUnverifiedSlotsError =
    "CLUSTERDOWN This shard's slots are not verified after a forced recovery";

// A command that counts or lists keys calls this, because no key routes it to a verified slot.
inline void require_verified_slots(const CommandContext& context) {
  if (context.environment.may_have_unverified_slots()) throw_error("{}", kUnverifiedSlotsError);
}

// Returns the number of keys that have not expired, in `slot` or else in the whole shard.
inline std::uint64_t count_live_keys(CommandContext& context, std::optional<Slot> slot) {
  require_verified_slots(context);
  // On full disks, the sweep leaves expired keys in place.
  const bool may_await_sweep = context.environment.get_log_space_level() == SpaceLevel::kAvailable;
  return store::KeyspaceReader(context.transaction)
      .count_live_keys(slot, may_await_sweep,
                       [&](std::size_t examined_count) { context.add_work(examined_count); });
}

}  // namespace keelkv::commands
