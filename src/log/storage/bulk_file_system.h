// Keeps snapshots and copied segments out of the space that deletions need on a full disk. See
// docs/contributors/log-node.md.
#pragma once

#include <functional>
#include <memory>

#include "log/storage/file_system.h"

namespace keelkv::log {

// A node with less free space than this, and no reserve file, admits no deletion.
constexpr std::uint64_t compute_exhaustion_threshold_bytes(std::uint64_t journal_bytes) {
  return journal_bytes / 4;
}

// Returns a view of `file_system` for files that are written from start to end. While `has_reserve`
// returns false, a write that would come close to the exhaustion threshold fails with kNoSpace.
// `has_reserve` is called on the writing threads.
std::unique_ptr<FileSystem> protect_deletion_space(FileSystem& file_system,
                                                   std::uint64_t journal_bytes,
                                                   std::function<bool()> has_reserve);

}  // namespace keelkv::log
