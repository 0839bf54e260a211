#include "control/isolation_detector.h"

namespace keelkv::control {
namespace {

constexpr Duration kUrgentInterval = 20ms;
constexpr Duration kIsolatedInterval = 100ms;
constexpr Duration kIdleInterval = 500ms;
// The timeout is this plus the shortest query so far, or the second before any answer.
constexpr Duration kTimeoutMargin = 80ms;
constexpr Duration kInitialTimeout = 1s;

}  // namespace

IsolationDetector::IsolationDetector(io::EventLoop& loop, Query query)
    : loop_(loop),
      query_(std::move(query)),
      timeout_timer_(loop, [this] { is_isolated_ = true; }) {}

bool IsolationDetector::poll_isolation(bool is_urgent) {
  const bool is_isolated = is_isolated_;
  const Duration interval = is_isolated ? kIsolatedInterval
                            : is_urgent ? kUrgentInterval
                                        : kIdleInterval;
  const MonotonicTime now = MonotonicClock::now();
  if (MonotonicTime time = query_time_;
      now - time >= interval && query_time_.compare_exchange_strong(time, now)) {
    loop_.post([this] { start_query(); });
  }
  return is_isolated;
}

void IsolationDetector::start_query() {
  if (!timeout_timer_.is_running()) {
    timeout_timer_.start_after(min_round_trip_time_ ? *min_round_trip_time_ + kTimeoutMargin
                                                    : kInitialTimeout);
  }
  query_([this, start_time = MonotonicClock::now()](bool has_quorum) {
    if (!has_quorum) return;
    const Duration duration = MonotonicClock::now() - start_time;
    min_round_trip_time_ = std::min(min_round_trip_time_.value_or(duration), duration);
    timeout_timer_.cancel();
    is_isolated_ = false;
  });
}

}  // namespace keelkv::control
