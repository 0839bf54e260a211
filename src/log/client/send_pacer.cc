#include "log/client/send_pacer.h"

#include "base/injection.h"

namespace keelkv::log {
namespace {

// Receiving a request and sending its reply takes about ten times as long.
constexpr Duration kPeriodPerClient = 1us;
// A shorter wait would cost more for its timer than it saves.
constexpr Duration kMinPeriod = 75us;

}  // namespace

void SendPacer::set_active_client_count(std::size_t client_count) {
  // Halving keeps the passes of a node's workers aligned, so that they share a log node's sync.
  period_ = kMaxPeriod;
  while (period_ > kPeriodPerClient * static_cast<std::int64_t>(client_count)) period_ /= 2;
  if (period_ < kMinPeriod) period_ = {};
}

MonotonicTime SendPacer::reserve_send_time(MonotonicTime now) {
  if (period_ > Duration::zero() && now > last_pass_time_) {
    const MonotonicTime next_pass_time = get_next_tick(last_pass_time_, period_);
    if (now < next_pass_time) {
      reach_injection_point("log_send_paced");
      return next_pass_time;
    }
  }
  last_pass_time_ = now;
  return now;
}

MonotonicTime SendPacer::reserve_append_time(MonotonicTime now) {
  const MonotonicTime next_append_time = last_append_time_ + min_append_interval_;
  if (now > last_append_time_ && now < next_append_time) return next_append_time;
  const MonotonicTime send_time = reserve_send_time(now);
  if (send_time == now) last_append_time_ = now;
  return send_time;
}

}  // namespace keelkv::log
