#include "log/client/clock_reading.h"

#include "base/injection.h"

namespace keelkv::log {

bool has_local_clock_missed_time(const ClockReading& previous, const ClockReading& current,
                                 bool uses_wall_clock, MonotonicTime now) {
  if (previous.incarnation == 0) return false;
  const Duration max_duration = now - previous.request_time + kMaxMissedTime;
  const bool is_elapsed_time_ahead = current.incarnation == previous.incarnation &&
                                     current.node_time - previous.node_time > max_duration;
  const bool is_wall_clock_ahead =
      uses_wall_clock && current.unix_time - previous.unix_time > max_duration / 1ms;
  return (is_elapsed_time_ahead || is_wall_clock_ahead) &&
         !reach_injection_point("bug_observe_with_local_clock");
}

bool has_node_clock_missed_time(const ClockReading& previous, const ClockReading& current,
                                Duration local_duration) {
  // A clock that has not advanced at all has stopped, which no revert causes.
  const Duration node_duration = current.node_time - previous.node_time;
  return current.incarnation == previous.incarnation && node_duration != Duration::zero() &&
         node_duration + kMaxMissedTime < local_duration - local_duration / 10 &&
         !reach_injection_point("bug_ignore_rewound_clock");
}

}  // namespace keelkv::log
