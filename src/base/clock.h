#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace keelkv {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Reads CLOCK_BOOTTIME, which keeps counting while the machine is suspended, as leases require.
struct MonotonicClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<MonotonicClock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept {
    timespec value{};
    clock_gettime(CLOCK_BOOTTIME, &value);
    return time_point(std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec));
  }
};

using MonotonicTime = MonotonicClock::time_point;

// This counts milliseconds since the Unix epoch.
using UnixMilliseconds = std::int64_t;

inline UnixMilliseconds get_unix_milliseconds() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(elapsed).count();
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace keelkv
