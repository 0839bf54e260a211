// This file defines the epochs of a log. Two logs agree up to the last position that both histories
// contain, so comparing the histories shows where they diverge even after the entries have been
// trimmed.
#pragma once

#include <vector>

#include "log/protocol/entry.h"

namespace keelkv::log {

// An election that cannot know the epochs of a missing member skips at least this many.
inline constexpr std::uint64_t kMinEpochGap = 1000;

// A history forgets its oldest epochs beyond this count.
inline constexpr std::size_t kMaxHistoryEpochCount = 64;

struct EpochStart {
  Epoch epoch = 0;
  Lsn first_lsn = 0;

  bool operator==(const EpochStart&) const = default;
};

struct EpochHistory {
  // The epochs are in ascending order. The first epoch may have started before its `first_lsn`, and
  // the last one counts as unbounded.
  std::vector<EpochStart> starts;

  // Both return false for a position of an epoch that precedes the history.
  bool contains(Position position) const;
  bool contradicts(Position position) const;

  // Returns the last LSN that this log is known to share with the log that has the history `other`
  // and ends at `other_end_lsn`.
  Lsn find_common_lsn(const EpochHistory& other, Lsn other_end_lsn) const;

  // Returns the position that precedes the last epoch, or {0, 0} if it is unknown.
  Position get_previous_end() const;

  void append_epoch(EpochStart start);
  // Adds the earlier epochs of `other`, if that log shares this history's first epoch.
  void extend_backwards(const EpochHistory& other);
};

}  // namespace keelkv::log
