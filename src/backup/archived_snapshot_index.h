#pragma once

#include <cstdint>
#include <vector>

#include "log/snapshot/snapshot_index.h"

namespace keelkv::backup {

struct SectionLocation {
  std::uint64_t object_index = 0;
  std::uint64_t offset = 0;
};

// Locates the sections of a snapshot in the objects of an archive.
struct ArchivedSnapshotIndex {
  static constexpr bool kHasSchema = true;

  log::SnapshotIndex index;
  std::vector<SectionLocation> locations;  // Each section has one.
};

}  // namespace keelkv::backup
