// Derives a shard's time from the wall clocks of this machine and of the log's members, so that no
// single machine's clock decides it. Performs no I/O and reads no clock. See journal/shard-time.md.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/clock.h"
#include "base/types.h"
#include "log/client/wall_clock_errors.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

// A member read `unix_time` between `request_time` and `response_time` of the local clock.
struct WallClockSample {
  MachineId machine_id = 0;
  UnixMilliseconds unix_time = 0;
  MonotonicTime request_time;
  MonotonicTime response_time;
  Duration lease_duration{};     // The member grants no longer lease than this.
  MonotonicTime elapsed_time{};  // The member read this from its own clock, with `unix_time`.
  UnixMilliseconds local_unix_time = 0;  // The local wall clock showed this at `response_time`.

  // These bound what that member's clock shows at `now`.
  UnixMilliseconds get_lower_bound(MonotonicTime now) const;
  UnixMilliseconds get_upper_bound(MonotonicTime now) const;
  // Returns the least amount by which that clock is ahead of `time`; negative if it is behind.
  std::int64_t compute_offset(MonotonicTime now, UnixMilliseconds time) const;
};

struct ShardTime {
  // This is the local wall clock if the other machines agree with it, and otherwise their median.
  UnixMilliseconds now_ms = 0;
  // Two machines have reported this time or a later one. It is never extrapolated.
  UnixMilliseconds confirmed_ms = 0;
  // For a request that arrived before this, `now_ms` is not too early even if the local clocks
  // have stopped. It is MonotonicTime::max() if the shard has only this machine.
  MonotonicTime sample_request_time = MonotonicTime::min();
  // It is false while the samples are too old, or too few to settle a disagreement.
  bool is_known = false;
  // The local elapsed-time clock has not advanced since a sample was requested, so neither does
  // `now_ms`.
  bool is_local_clock_stopped = false;
  // A machine whose clocks stop believes in an earlier time until its next sample. A primary that
  // is further behind than this has lost its lease and been replaced, and cannot reply.
  std::int64_t max_primary_lag_ms = 1000;
};

class ShardClock {
 public:
  // An older sample has no vote.
  static constexpr Duration kMaxSampleAge = 1s;
  // Two clocks that disagree wait this long for a third, before the later of them counts.
  // If they differ by over kMaxAgreedOffsetMs, and no known error of one explains that, the time
  // stays unknown.
  static constexpr Duration kThirdClockTimeout = 200ms;

  // Describes how far each clock is ahead of the shard's time, in milliseconds.
  struct Offsets {
    std::int64_t local_ms = 0;
    std::array<std::optional<std::int64_t>, kMemberCount> members_ms;
  };

  explicit ShardClock(MachineId local_machine_id) : local_machine_id_(local_machine_id) {}

  void record_sample(std::size_t member_index, const WallClockSample& sample);

  // `wall_time` is a reading of the local wall clock.
  ShardTime compute_time(MonotonicTime now, UnixMilliseconds wall_time) const;
  // While `time`, a result of compute_time(), is unknown because two clocks disagree, it follows
  // the earlier one. This returns the later one, or nothing if there is no such disagreement.
  std::optional<UnixMilliseconds> find_disputing_time(const ShardTime& time, MonotonicTime now,
                                                      UnixMilliseconds wall_time) const;
  // Returns whether `time` is unknown, and this machine's clock or the samples, however old, show a
  // later one.
  bool may_be_early(const ShardTime& time, MonotonicTime now, UnixMilliseconds wall_time) const;
  // Returns whether both local clocks have fallen behind `time` since a recent previous call.
  bool detect_suspension(const ShardTime& time, MonotonicTime now, UnixMilliseconds wall_time);
  // Returns nothing with fewer than three clocks, which cannot tell which one is wrong.
  std::optional<Offsets> compute_offsets(MonotonicTime now, UnixMilliseconds wall_time) const;

 private:
  using Votes = boost::container::static_vector<const WallClockSample*, kMemberCount>;

  struct Reading {
    UnixMilliseconds shard_time = 0;
    MonotonicTime elapsed_time;
    UnixMilliseconds wall_time = 0;
  };

  Votes collect_votes(MonotonicTime min_request_time) const;
  void update_errors(std::size_t member_index);
  std::size_t get_member_index(const WallClockSample& vote) const;
  // If `vote` and `wall_time` disagree because of a known error of one, subtracts that error.
  void correct_wrong_clock(const WallClockSample*& vote, WallClockSample& storage,
                           MonotonicTime now, UnixMilliseconds& wall_time) const;
  bool is_only_machine() const;
  bool has_recent_quorum(MonotonicTime now) const;

  const MachineId local_machine_id_;
  std::array<std::optional<WallClockSample>, kMemberCount> samples_;
  WallClockErrors errors_;
  std::optional<Reading> previous_reading_;
  MonotonicTime third_clock_deadline_ = MonotonicTime::min();
};

}  // namespace keelkv::log
