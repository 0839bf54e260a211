#include "log/client/clock_reading.h"

#include "base/injection.h"

namespace keelkv::log {

bool has_local_clock_missed_time(const ClockReading& previous, const ClockReading& current,
                                 bool has_reconnected, MonotonicTime now) {
  if (previous.incarnation == 0) return false;
  const Duration max_duration = now - previous.request_time + kMaxMissedTime;
  const bool is_elapsed_time_ahead = current.incarnation == previous.incarnation &&
                                     current.node_time - previous.node_time > max_duration;
  const bool is_wall_clock_ahead =
      has_reconnected && current.unix_time - previous.unix_time > max_duration / 1ms;
  return (is_elapsed_time_ahead || is_wall_clock_ahead) &&
         !reach_injection_point("bug_observe_with_local_clock");
}

}  // namespace keelkv::log
