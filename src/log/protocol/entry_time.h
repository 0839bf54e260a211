// Interprets EntryHeader::timestamp. See docs/contributors/formats/log-entry.md.
#pragma once

#include <cstdlib>

#include "log/protocol/entry.h"

namespace keelkv::log {

// A restore treats clocks that differ by at most this as right.
inline constexpr std::int64_t kMaxUndisputedOffsetMs = 250;

// Returns whether the primary could not tell which of two clocks was right, or its time has jumped
// ahead since the previous entry. The timestamps of the preceding second may then be early too.
inline bool is_time_disputed(const EntryHeader& header) { return header.timestamp < 0; }

// Returns the time of the earlier clock if is_time_disputed().
inline UnixMilliseconds get_entry_time(const EntryHeader& header) {
  return std::abs(header.timestamp);
}

}  // namespace keelkv::log
