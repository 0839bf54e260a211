// Interprets EntryHeader::timestamp. See docs/contributors/formats/log-entry.md.
#pragma once

#include <cstdlib>

#include "log/protocol/entry.h"

namespace keelkv::log {

// Returns whether the primary could not tell which of two clocks was right.
inline bool is_time_disputed(const EntryHeader& header) { return header.timestamp < 0; }

// Returns the time of the earlier clock if is_time_disputed().
inline UnixMilliseconds get_entry_time(const EntryHeader& header) {
  return std::abs(header.timestamp);
}

}  // namespace keelkv::log
