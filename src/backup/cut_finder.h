// Finds the prefix of a log that was written before a time, even if some timestamps are wrong.
#pragma once

#include <optional>
#include <vector>

#include "backup/catalog.h"

namespace keelkv::backup {

// Clocks that differ by less than this are all considered right.
inline constexpr UnixMilliseconds kClockToleranceMs = 250;
// A suspended primary can stamp entries with its old time for this long, until its next samples.
inline constexpr UnixMilliseconds kMaxSampleDelayMs = 1000;

// A timestamp is ignored if it lies outside the window in which the archiver saw the entry appear,
// or if it contradicts the order of the log. An entry with such a timestamp belongs to the prefix
// unless an earlier entry is too late, so that no acknowledged write is lost. journal/backup.md
// compares the alternatives.
class CutFinder {
 public:
  struct Cut {
    Lsn lsn = 0;
    // The entries in (certain_lsn, lsn] have wrong timestamps, and may be later than the time.
    Lsn certain_lsn = 0;
    UnixMilliseconds certain_until = 0;  // The cut for this time ends at or before certain_lsn.
  };

  // The entries follow `base_lsn`, and no correct timestamp among them is before `base_time`.
  CutFinder(UnixMilliseconds time, Lsn base_lsn, UnixMilliseconds base_time)
      : time_(time), base_lsn_(base_lsn), base_time_(base_time), last_lsn_(base_lsn) {}

  // Call it for consecutive entries. See LogObject for `window`.
  void add_entry(Lsn last_lsn, UnixMilliseconds timestamp, TimeRange window);
  // Works like add_entry(), for an entry that was written at `min_time` or at any later time.
  void add_disputed_entry(Lsn last_lsn, UnixMilliseconds min_time);
  // Calls the one of those that suits `entry`.
  void add_entry(const log::EntryView& entry, TimeRange window);

  Cut get_cut() const;

 private:
  // Consecutive entries whose timestamps lie in one bucket of kClockToleranceMs.
  struct Group {
    std::int64_t bucket = 0;
    // This is the last entry that precedes both the time and the group's first late entry, or 0.
    Lsn early_lsn = 0;
    UnixMilliseconds early_timestamp = 0;
    // This is the LSN that precedes the first entry at or after the time.
    std::optional<Lsn> lsn_before_late_entry;
  };

  // Removes the groups above `bucket` if their clock can have been ahead. Otherwise returns false:
  // the clock of `bucket` was behind.
  bool discard_later_groups(std::int64_t bucket, UnixMilliseconds earliest_time);

  const UnixMilliseconds time_;
  const Lsn base_lsn_;
  const UnixMilliseconds base_time_;
  Lsn last_lsn_;
  // This is the LSN that precedes the first disputed entry that is certainly too late.
  std::optional<Lsn> lsn_before_late_disputed_entry_;
  std::vector<Group> groups_;  // Their buckets never decrease.
  // The discarded groups may have been right, and the entries after them behind. So a timestamp
  // below this bucket does not show that its entry precedes the time.
  std::int64_t min_certain_bucket_ = 0;
};

}  // namespace keelkv::backup
