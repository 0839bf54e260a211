// Remembers which wall clocks are known to be wrong, and by how much. With that, the time on which
// the clocks last agreed continues while only two machines answer. Performs no I/O and reads no
// clock. See journal/two-clocks-far-apart.md.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/clock.h"
#include "base/types.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

// Clocks that differ by at most this agree. It bounds the time by which a wrong clock extends a
// lifetime.
inline constexpr std::int64_t kMaxAgreedOffsetMs = 50;

// A clock's index is that of its log member, or kLocalIndex.
class WallClockErrors {
 public:
  static constexpr std::size_t kLocalIndex = kMemberCount;

  // Bounds what a clock shows at one instant, from a reading that was requested at `request_time`.
  struct Estimate {
    std::size_t index = 0;
    UnixMilliseconds min_time = 0;
    UnixMilliseconds max_time = 0;
    MonotonicTime request_time;

    // Returns the least amount by which this clock is ahead of `other`; negative if it is behind.
    std::int64_t compute_offset(const Estimate& other) const;
  };

  // Takes simultaneous readings of a machine's two clocks. A step of one against the other counts
  // as an error of the wall clock.
  void record_reading(std::size_t index, UnixMilliseconds unix_time, MonotonicTime elapsed_time);
  // Takes one estimate for each machine. A clock that agrees with another has no error. One that
  // two others outvote has its offset from them.
  void compare_clocks(std::span<const Estimate> estimates, MonotonicTime now);
  void forget_clock(std::size_t index) { clocks_[index] = {}; }

  // Returns how far the wall clock was ahead at its last reading, or 0.
  std::int64_t get_error_ms(std::size_t index) const { return clocks_[index].error_ms; }
  // Returns whether these readings show the same difference of the two clocks as the last ones.
  bool is_unchanged(std::size_t index, UnixMilliseconds unix_time,
                    MonotonicTime elapsed_time) const;

 private:
  struct Clock {
    // Returns how far the wall clock has gained on the elapsed-time clock since the last reading.
    std::int64_t compute_step_ms(UnixMilliseconds unix_time, MonotonicTime elapsed_time) const;

    std::optional<MonotonicTime> last_elapsed_time;
    UnixMilliseconds last_unix_time = 0;
    std::int64_t error_ms = 0;
    std::optional<MonotonicTime> outvoted_since;
  };

  std::array<Clock, kMemberCount + 1> clocks_;
};

}  // namespace keelkv::log
