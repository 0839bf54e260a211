// Decides which member a leader excludes, and with which tie-breakers.
#pragma once

#include <optional>

#include "log/client/quorum_rules.h"

namespace keelkv::log {

class ExclusionPolicy {
 public:
  // Returns the exclusion that the leader's epoch should have instead of `current`.
  std::optional<Exclusion> choose_exclusion(const std::optional<Exclusion>& current,
                                            const Membership& membership,
                                            const MemberReports& reports, MonotonicTime now);

  // Returns when the choice next changes by itself, or MonotonicTime::max().
  MonotonicTime get_next_change_time(MonotonicTime now) const {
    return now < exclusion_time_ ? exclusion_time_ : MonotonicTime::max();
  }

 private:
  // At this time, the only unreachable member will have been so for long enough.
  MonotonicTime exclusion_time_ = MonotonicTime::max();
};

}  // namespace keelkv::log
