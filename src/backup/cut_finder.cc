#include "backup/cut_finder.h"

#include <algorithm>

#include "base/injection.h"
#include "log/protocol/entry_time.h"

namespace keelkv::backup {

void CutFinder::add_entry(Lsn last_lsn, UnixMilliseconds timestamp, TimeRange window) {
  const Lsn previous_lsn = std::exchange(last_lsn_, last_lsn);
  const UnixMilliseconds earliest_time = std::max(window.earliest, base_time_);
  const std::int64_t bucket = timestamp / kClockToleranceMs;
  if (!reach_injection_point("bug_trust_entry_timestamps") &&
      (timestamp < earliest_time - kClockToleranceMs ||
       timestamp > window.latest + kClockToleranceMs ||
       !discard_later_groups(bucket, earliest_time))) {
    return;
  }
  if (groups_.empty() || groups_.back().bucket != bucket) groups_.push_back({.bucket = bucket});
  Group& group = groups_.back();
  if (group.lsn_before_late_entry) return;
  if (timestamp >= time_) {
    group.lsn_before_late_entry = previous_lsn;
  } else if (bucket >= min_certain_bucket_) {
    group.early_lsn = last_lsn;
    group.early_timestamp = timestamp;
  }
}

void CutFinder::add_disputed_entry(Lsn last_lsn, UnixMilliseconds min_time) {
  if (min_time >= time_ && !lsn_before_late_disputed_entry_)
    lsn_before_late_disputed_entry_ = last_lsn_;
  last_lsn_ = last_lsn;
}

void CutFinder::add_entry(const log::EntryView& entry, TimeRange window) {
  if (log::is_time_disputed(entry))
    return add_disputed_entry(entry.get_last_lsn(), log::get_entry_time(entry.header));
  add_entry(entry.get_last_lsn(), entry.header.timestamp, window);
}

bool CutFinder::discard_later_groups(std::int64_t bucket, UnixMilliseconds earliest_time) {
  const auto first_later = std::ranges::upper_bound(groups_, bucket, {}, &Group::bucket);
  const std::int64_t previous_bucket = first_later == groups_.begin()
                                           ? earliest_time / kClockToleranceMs
                                           : std::prev(first_later)->bucket;
  // If the later groups were ahead, they were really written from previous_bucket to `bucket`. A
  // shifted clock divides that time into at most one more bucket.
  if (groups_.end() - first_later > bucket - previous_bucket + 2) return false;
  // Adjacent buckets can be within kClockToleranceMs of each other.
  if (first_later != groups_.end())
    min_certain_bucket_ = std::max(min_certain_bucket_, groups_.back().bucket - 1);
  groups_.erase(first_later, groups_.end());
  return true;
}

CutFinder::Cut CutFinder::get_cut() const {
  Cut cut{.lsn = last_lsn_, .certain_lsn = base_lsn_, .certain_until = base_time_};
  for (const Group& group : groups_) {
    if (group.early_lsn != 0) {
      cut.certain_lsn = group.early_lsn;
      cut.certain_until = group.early_timestamp + 1;
    }
    if (group.lsn_before_late_entry) {
      cut.lsn = *group.lsn_before_late_entry;
      break;
    }
  }
  if (lsn_before_late_disputed_entry_)
    cut.lsn = std::clamp(*lsn_before_late_disputed_entry_, cut.certain_lsn, cut.lsn);
  // No time remains in which the following entries could have been acknowledged.
  if (cut.certain_lsn != base_lsn_ && cut.certain_until == time_) cut.lsn = cut.certain_lsn;
  return cut;
}

}  // namespace keelkv::backup
