// The time of a transaction, and the deadlines that it derives from that time.
#include "base/injection.h"
#include "store/database_state.h"
#include "store/transaction.h"

namespace keelkv::store {

void Transaction::reset_time(UnixMilliseconds now_ms, const TimeBounds* bounds) {
  const UnixMilliseconds watermark = state_.expiry_watermark;
  options_.now_ms = std::max(now_ms, watermark);
  time_ = bounds != nullptr ? *bounds : TimeBounds{now_ms, now_ms};
  // Only the log tells a replica that the primary has not extended a deadline.
  time_.passed_before_ms = is_read_only() ? watermark : std::max(time_.passed_before_ms, watermark);
  time_.future_from_ms = std::max(time_.future_from_ms, time_.passed_before_ms);
  is_migrating_ = state_.migrating_slots.has_served_slot();
  if (is_migrating_ && !reach_injection_point("bug_expire_during_migration")) [[unlikely]] {
    time_ = {};
  }
  inline_deletion_count_ = 0;
  has_provisional_lifetime_ = false;
  wait_reason_ = WaitReason::kNone;
}

UnixMilliseconds Transaction::get_lifetime_start(std::int64_t lifetime_ms) {
  if (lifetime_ms <= 0 && time_.passed_before_ms > 0) return time_.passed_before_ms;
  if (lifetime_ms < time_.min_lifetime_ms) wait_reason_ = WaitReason::kTime;
  has_provisional_lifetime_ = time_.min_lifetime_ms > 0 && !must_wait();
  return get_now_ms();
}

void Transaction::track_deadline(const Key& key, std::optional<std::string_view> field,
                                 UnixMilliseconds deadline) {
  if (deadline == kNoDeadline) return;
  state_.provisional_deadlines.add_deadline(key.location_, field, deadline, time_.clock_offset_ms);
}

void Transaction::track_inherited_deadline(const Key& key) {
  if (is_replaying_ || key.get_deadline() == kNoDeadline) return;
  state_.provisional_deadlines.add_deadline(key.location_, std::nullopt, key.get_deadline(),
                                            ProvisionalDeadlines::kInherited);
}

bool Transaction::has_reached(UnixMilliseconds deadline) {
  if (deadline <= time_.passed_before_ms) return true;
  if (deadline <= time_.future_from_ms) wait_reason_ = WaitReason::kTime;
  return false;
}

void Transaction::count_expirations(std::size_t key_count, std::size_t field_count) {
  state_.expired_key_count += key_count;
  state_.expired_field_count += field_count;
}

}  // namespace keelkv::store
