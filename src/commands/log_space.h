// Decides which commands a shard admits while the disks of its log are full. See
// docs/contributors/log-node.md.
#pragma once

#include <string_view>

#include "base/space_level.h"
#include "commands/command_spec.h"

namespace keelkv::commands {

inline constexpr std::string_view kLogSpaceError =
    "OOM command not allowed while the disks of the log nodes are full; delete data or add space.";

inline bool is_refused_for_space(const CommandSpec& spec, SpaceLevel level) {
  if (level == SpaceLevel::kAvailable || !spec.has_flag(kWrite)) [[likely]] {
    return false;
  }
  if (level == SpaceLevel::kLow) return spec.has_flag(kDenyOom);
  // The last space is kept for a flush, whose snapshot always fits.
  return !spec.only_deletes || (level == SpaceLevel::kExhausted && spec.has_keys());
}

}  // namespace keelkv::commands
