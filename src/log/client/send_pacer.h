// Limits how often one worker sends appends and requests to log nodes. A packet costs both ends far
// more than its contents do. See journal/append-pacing.md.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace keelkv::log {

// Rounds up to a multiple of `period`, so that the timers of all sessions expire together.
inline MonotonicTime get_next_tick(MonotonicTime now, Duration period) {
  return MonotonicTime((now.time_since_epoch() / period + 1) * period);
}

// Divides time into periods, and permits one send pass in each. A pass is one call of
// LogClient::poll(), and is identified by its `now`. A message that follows a pause never waits.
class SendPacer {
 public:
  static constexpr Duration kMaxPeriod = 300us;

  explicit SendPacer(Duration min_append_interval) : min_append_interval_(min_append_interval) {}

  // Chooses the period. It is a small fraction of the time that the worker needs to serve each of
  // `client_count` clients once, so clients that wait for their replies lose no throughput.
  void set_active_client_count(std::size_t client_count);
  Duration get_period() const { return period_; }
  MonotonicTime get_last_pass_time() const { return last_pass_time_; }

  // Returns `now` if the caller may send in this pass, and otherwise the time to ask again.
  MonotonicTime reserve_send_time(MonotonicTime now);
  // Like reserve_send_time(), but also observes `min_append_interval`.
  MonotonicTime reserve_append_time(MonotonicTime now);

 private:
  const Duration min_append_interval_;
  Duration period_{};
  MonotonicTime last_pass_time_;
  MonotonicTime last_append_time_;
};

}  // namespace keelkv::log
