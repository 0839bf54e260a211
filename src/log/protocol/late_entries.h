// A suspended primary stamps entries with its old time. The members therefore note which entries
// arrive long after their timestamps. See journal/timestamps-before-a-failover.md.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::log {

// These entries may have arrived over kMaxUndisputedOffsetMs after their timestamps.
struct LateEntries {
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  UnixMilliseconds arrival_time = 0;  // All had arrived by this time.

  bool operator==(const LateEntries&) const = default;
};

// Keeps `ranges` ascending and disjoint. Beyond `max_count`, it merges the oldest two.
inline void add_late_entries(LateEntries added, std::size_t max_count,
                             std::vector<LateEntries>& ranges) {
  const auto merge = [](const LateEntries& first, const LateEntries& second) {
    return LateEntries{std::min(first.first_lsn, second.first_lsn),
                       std::max(first.last_lsn, second.last_lsn),
                       std::max(first.arrival_time, second.arrival_time)};
  };
  for (; !ranges.empty() && added.first_lsn <= ranges.back().last_lsn; ranges.pop_back())
    added = merge(ranges.back(), added);
  ranges.push_back(added);
  if (ranges.size() <= max_count) return;
  ranges[1] = merge(ranges[0], ranges[1]);
  ranges.erase(ranges.begin());
}

// Returns the time by which the entry with `lsn` had arrived, or 0 if it was not late.
inline UnixMilliseconds find_late_arrival(std::span<const LateEntries> ranges, Lsn lsn) {
  const auto range = std::ranges::lower_bound(ranges, lsn, {}, &LateEntries::last_lsn);
  return range != ranges.end() && range->first_lsn <= lsn ? range->arrival_time : 0;
}

}  // namespace keelkv::log
