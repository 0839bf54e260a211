#include "log/protocol/epoch_history.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/injection.h"

namespace keelkv::log {

bool EpochHistory::contains(Position position) const {
  if (starts.empty()) return false;
  const auto next = std::ranges::upper_bound(starts, position.lsn, {}, &EpochStart::first_lsn);
  return position.epoch == (next == starts.begin() ? next->epoch : next[-1].epoch);
}

bool EpochHistory::contradicts(Position position) const {
  if (starts.empty() || contains(position)) return false;
  return position.epoch > starts.front().epoch || position.lsn >= starts.front().first_lsn;
}

Lsn EpochHistory::find_common_lsn(const EpochHistory& other, Lsn other_end_lsn) const {
  Lsn last_lsn = other_end_lsn;
  for (const EpochStart& start : std::views::reverse(other.starts)) {
    const auto shared = std::ranges::find(starts, start.epoch, &EpochStart::epoch);
    // After a machine was reverted, two leaders can have used one epoch. Only the oldest entry of a
    // history may begin later than its epoch did.
    if (shared != starts.end() &&
        (shared->first_lsn == start.first_lsn || shared == starts.begin() ||
         &start == &other.starts.front() || reach_injection_point("bug_match_reused_epoch"))) {
      return shared + 1 == starts.end() ? last_lsn : std::min(last_lsn, shared[1].first_lsn - 1);
    }
    last_lsn = start.first_lsn - 1;
  }
  return 0;
}

Position EpochHistory::get_previous_end() const {
  if (starts.size() < 2) return {};
  return {starts.end()[-2].epoch, starts.back().first_lsn - 1};
}

void EpochHistory::append_epoch(EpochStart start) {
  KEELKV_CHECK(starts.empty() ||
                   (start.epoch > starts.back().epoch && start.first_lsn > starts.back().first_lsn),
               "epoch {} at lsn {} cannot follow epoch {} at lsn {}", start.epoch, start.first_lsn,
               starts.back().epoch, starts.back().first_lsn);
  if (starts.size() == kMaxHistoryEpochCount) starts.erase(starts.begin());
  starts.push_back(start);
}

void EpochHistory::extend_backwards(const EpochHistory& other) {
  if (starts.empty()) return;
  const auto shared = std::ranges::find(other.starts, starts.front().epoch, &EpochStart::epoch);
  if (shared == other.starts.end() || shared->first_lsn > starts.front().first_lsn) return;
  starts.front() = *shared;
  const std::ptrdiff_t free_count = std::ptrdiff_t{kMaxHistoryEpochCount} - std::ssize(starts);
  const std::ptrdiff_t count = std::min(shared - other.starts.begin(), free_count);
  if (count > 0) starts.insert(starts.begin(), shared - count, shared);
}

}  // namespace keelkv::log
