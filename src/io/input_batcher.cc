#include "io/input_batcher.h"

namespace keelkv::io {
namespace {

// The inputs of one period decide whether the polls of the next are delayed.
constexpr Duration kPeriod = 20ms;
// A smaller batch saves less than its timer costs.
constexpr int kMinBatchInputCount = 3;

// All loops of a process poll at the same times, so their messages share a peer's wake-up and sync.
MonotonicTime round_up_time(MonotonicTime time, Duration interval) {
  static const Duration phase = MonotonicClock::now().time_since_epoch();
  return time + interval - ((time.time_since_epoch() + phase) % interval);
}

}  // namespace

void InputBatcher::finish_poll(MonotonicTime poll_time) {
  if (const Duration period = poll_time - period_start_; period >= kPeriod) {
    is_batching_ = input_count_ * interval_ >= kMinBatchInputCount * period &&
                   2 * prompt_input_count_ <= input_count_;
    period_start_ = poll_time;
    input_count_ = prompt_input_count_ = 0;
  }
  const bool should_delay = is_batching_ && has_new_input_ && !has_large_transfer_;
  next_poll_time_ =
      should_delay ? round_up_time(poll_time + (interval_ / 4), interval_) : MonotonicTime();
  has_new_input_ = has_large_transfer_ = false;
}

}  // namespace keelkv::io
