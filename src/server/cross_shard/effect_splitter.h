// Divides the effects of a request that has run on exported keys among the owners of its keys.
#pragma once

#include <string>
#include <vector>

#include "commands/command_context.h"
#include "server/cross_shard/key_owners.h"
#include "store/imported_keys.h"

namespace keelkv::server::cross_shard {

// This limits the effects that one decision has for its parts.
inline constexpr std::size_t kMaxDecidedEffectsBytes = 8 * kMiB;

struct PartEffects {
  std::string effects;
  std::uint64_t growth_bytes = 0;  // This is an upper estimate.
};

struct SplitEffects {
  std::string home_effects;
  std::vector<PartEffects> parts;
  // After either of these, the other members are incomplete.
  // These need make_whole_export(), for an exclusive lock or for their final deadlines.
  std::vector<std::string> insufficient_exports;
  bool is_too_large = false;
};

// A rename or a copy between two owners becomes the final value of its destination. The indexes of
// a partly exported list or sorted set become those of the whole value.
SplitEffects split_effects(const commands::CommandContext& context,
                           const store::ImportedKeys& imported, const KeyOwners& owners,
                           std::size_t part_count);

}  // namespace keelkv::server::cross_shard
