// Detects from a log node's clocks that the local elapsed-time clock has missed time, as it does in
// a virtual machine that is suspended or resumes from a memory image.
#pragma once

#include "log/protocol/messages.h"

namespace keelkv::log {

inline constexpr Duration kMaxMissedTime = 1s;

// A node's clocks, as it has answered a request that was sent at the local time `request_time`.
struct ClockReading {
  MonotonicTime request_time = MonotonicTime::min();
  Incarnation incarnation = 0;  // It is 0 if the node has never answered.
  MonotonicTime node_time;
  UnixMilliseconds unix_time = 0;
  MachineId machine_id = 0;
};

inline ClockReading make_clock_reading(const LeaseResult& result) {
  return {result.send_time, result.incarnation, result.reading.time, result.unix_time,
          result.machine_id};
}

// Returns true if the node's clock has advanced by over kMaxMissedTime more than the local one
// between `previous` and `current`, which has arrived at `now`. A revert also rewinds the node's
// elapsed-time clock, so its wall clock counts too if `uses_wall_clock`.
bool has_local_clock_missed_time(const ClockReading& previous, const ClockReading& current,
                                 bool uses_wall_clock, MonotonicTime now);

// Returns true if the node's elapsed-time clock, within one boot, has advanced by less than
// `local_duration` between `previous` and `current`, beyond kMaxMissedTime and a drift of 10%.
bool has_node_clock_missed_time(const ClockReading& previous, const ClockReading& current,
                                Duration local_duration);

}  // namespace keelkv::log
