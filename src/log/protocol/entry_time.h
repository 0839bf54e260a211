// Interprets EntryHeader::timestamp. See docs/contributors/formats/log-entry.md.
#pragma once

#include <cstdlib>

#include "log/protocol/entry.h"

namespace keelkv::log {

// A restore treats clocks that differ by at most this as right.
inline constexpr std::int64_t kMaxUndisputedOffsetMs = 250;

// Returns whether the varint size of the first record ends with a needless zero byte. In entries
// from below cluster version 3, that byte replaces the negated timestamp.
inline bool has_padded_size(const EntryView& entry) {
  const std::string_view payload = entry.get_payload();
  std::size_t index = 0;
  while (index < payload.size() && (payload[index] & 0x80) != 0) ++index;
  return index > 0 && index < payload.size() && payload[index] == 0;
}

// Returns whether the primary could not tell which of two clocks was right, its time has jumped
// ahead since the previous entry, or it has just taken over. The timestamps of the preceding second
// may then be early too.
inline bool is_time_disputed(const EntryView& entry) {
  return entry.header.timestamp < 0 || has_padded_size(entry);
}

// Returns the time of the earlier clock if is_time_disputed().
inline UnixMilliseconds get_entry_time(const EntryHeader& header) {
  return std::abs(header.timestamp);
}

}  // namespace keelkv::log
