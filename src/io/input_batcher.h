// Decides when an event loop reads its ordinary streams. Like a network card's interrupt
// coalescing, it lets frequent small inputs accumulate, so that they share one wake-up and one
// message to each peer. Performs no I/O. See journal/input-batching.md.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace keelkv::io {

class InputBatcher {
 public:
  // A `interval` of zero never delays a poll.
  explicit InputBatcher(Duration interval) : interval_(interval) {}

  // `reaction_time` is the time since the stream's last output, or Duration::max() if it has had
  // none since its previous input.
  void record_input(Duration reaction_time) {
    has_new_input_ = true;
    ++input_count_;
    if (reaction_time < kPromptIntervalCount * interval_) ++prompt_input_count_;
  }

  // A large transfer continues with each poll, so the next one is not delayed.
  void record_large_transfer() {
    has_large_transfer_ = true;
    next_poll_time_ = {};
  }

  // Call this after the inputs that a poll at `poll_time` has found.
  void finish_poll(MonotonicTime poll_time);

  // A loop that is awake shortly before get_next_poll_time() polls early, which saves a wake-up.
  bool should_delay_poll(MonotonicTime now) const {
    return now + (interval_ / 4) < next_poll_time_;
  }
  MonotonicTime get_next_poll_time() const { return next_poll_time_; }
  // This ends the delay even if the clock has stopped. After an early poll, `deadline` is obsolete.
  void handle_timer_expiry(MonotonicTime deadline) {
    if (deadline == next_poll_time_) next_poll_time_ = {};
  }

 private:
  // A client that sends this soon after a reply has probably waited for that reply. A delay would
  // then lower its throughput instead of enlarging the batches.
  static constexpr int kPromptIntervalCount = 2;

  Duration interval_;
  MonotonicTime next_poll_time_;
  bool is_batching_ = false;
  bool has_new_input_ = false;
  bool has_large_transfer_ = false;
  MonotonicTime period_start_;
  std::int64_t input_count_ = 0;
  std::int64_t prompt_input_count_ = 0;
};

}  // namespace keelkv::io
