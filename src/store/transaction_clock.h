#pragma once

#include <cstdint>

#include "base/clock.h"
#include "store/time_bounds.h"

namespace keelkv::store {

struct DatabaseState;

// Answers a Transaction's questions about time, as far as its time bounds allow.
class TransactionClock {
 public:
  // These methods, lookups and scans set must_wait() if the time bounds cannot answer them. The
  // command may then continue with unreliable results, because Transaction::finish() undoes it.
  bool must_wait() const { return wait_reason_ != WaitReason::kNone; }

  // Returns the same time throughout the transaction, and none below the expiry watermark.
  UnixMilliseconds get_now_ms() const {
    if (!time_.is_known) wait_reason_ = WaitReason::kTime;
    return now_ms_;
  }
  // Returns the time to which `lifetime_ms` is added to give a deadline. The deadline of a lifetime
  // that is not positive has been reached.
  UnixMilliseconds get_lifetime_start(std::int64_t lifetime_ms);
  // A clock sample may extend the deadlines that are set between get_lifetime_start() and this
  // call.
  void end_provisional_lifetime() { has_provisional_lifetime_ = false; }
  bool has_reached(UnixMilliseconds deadline);
  bool has_observed_passed_deadline() const { return latest_passed_deadline_ != 0; }

  // Returns whether a served slot was in a live migration or a whole restore when the transaction
  // began. In a live migration, no deadline has passed.
  bool is_migrating() const { return is_migrating_; }

 protected:
  // `bounds` is null if `now_ms` is exact.
  void reset_time(const DatabaseState& state, bool is_replica, UnixMilliseconds now_ms,
                  const TimeBounds* bounds);
  void record_passed_deadline(UnixMilliseconds deadline);

  UnixMilliseconds now_ms_ = 0;
  TimeBounds time_;
  // This upper bound of the request's arrival time stays the same in its later attempts.
  UnixMilliseconds arrival_ms_ = 0;
  // This is the latest deadline that the transaction has treated as passed, or 0.
  UnixMilliseconds latest_passed_deadline_ = 0;
  mutable WaitReason wait_reason_ = WaitReason::kNone;
  bool is_migrating_ = false;
  bool has_provisional_lifetime_ = false;
};

}  // namespace keelkv::store
