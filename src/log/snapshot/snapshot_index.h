// A snapshot, as log nodes see it: a sequence of opaque sections and an index that describes them.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/clock.h"
#include "base/types.h"

namespace keelkv::log {

// Sections of 256 KiB to 4 MiB transfer best. The limit admits one value of the largest size.
inline constexpr std::uint64_t kMaxSnapshotSectionBytes = kGiB;
inline constexpr std::uint64_t kMaxSnapshotSectionCount = std::uint64_t{1} << 22;

struct SnapshotDescription {
  Lsn lsn = 0;                     // The record is committed, and is the last one of a log entry.
  Epoch epoch = 0;                 // This is the epoch of the record at `lsn`.
  UnixMilliseconds timestamp = 0;  // This is the wall-clock time of the cut.
  std::string metadata;            // Opaque to log nodes, for example the state digest.
};

struct SnapshotSection {
  std::uint64_t tag = 0;  // Opaque to log nodes, for example a partition number.
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

// Returns whether `bytes` is the concatenation of `sections`.
inline bool has_valid_checksums(std::string_view bytes, std::span<const SnapshotSection> sections) {
  for (const SnapshotSection& section : sections) {
    if (bytes.size() < section.size_bytes ||
        compute_checksum(bytes.substr(0, section.size_bytes)) != section.checksum) {
      return false;
    }
    bytes.remove_prefix(section.size_bytes);
  }
  return bytes.empty();
}

struct SnapshotIndex {
  SnapshotDescription description;
  std::vector<SnapshotSection> sections;  // The sections are in upload order.
};

}  // namespace keelkv::log
