#include "log/client/shard_clock.h"

#include <algorithm>
#include <cstdlib>
#include <span>
#include <utility>

#include "base/injection.h"
#include "log/protocol/entry_time.h"

namespace keelkv::log {
namespace {

using std::chrono::milliseconds;

// Differences up to this come from rounding to milliseconds.
constexpr std::int64_t kToleranceMs = 2;
// A primary has been replaced this long after its lease has ended.
constexpr Duration kMaxElectionDuration = 700ms;

// Finds the second of the added times in the order `Compare`, or the only one.
template <typename Compare, typename Time = UnixMilliseconds>
class SecondTime {
 public:
  void add_time(Time time) {
    if (!first_ || Compare()(time, *first_)) {
      second_ = std::exchange(first_, time);
    } else if (!second_ || Compare()(time, *second_)) {
      second_ = time;
    }
  }

  Time get_time() const { return second_.value_or(first_.value_or(Time())); }

 private:
  std::optional<Time> first_;
  std::optional<Time> second_;
};

using SecondEarliest = SecondTime<std::less<>>;
using SecondLatest = SecondTime<std::greater<>>;

// Returns the latest local time after which two machines have read their clocks and found no more
// than `now_ms`. One of them is right, so the true time had not passed `now_ms` by then.
MonotonicTime find_covered_request_time(std::span<const WallClockSample* const> votes,
                                        UnixMilliseconds wall_time, UnixMilliseconds now_ms) {
  SecondTime<std::greater<>, MonotonicTime> covered;
  SecondTime<std::greater<>, MonotonicTime> answered;
  if (wall_time <= now_ms + kToleranceMs) covered.add_time(MonotonicTime::max());
  covered.add_time(MonotonicTime::min());
  for (const WallClockSample* vote : votes) {
    answered.add_time(vote->request_time);
    if (vote->unix_time <= now_ms + kToleranceMs ||
        reach_injection_point("bug_ignore_later_clock_sample")) {
      covered.add_time(vote->request_time);
    }
  }
  // Older samples may have outvoted the local clock only because the elapsed-time clock jumped.
  const bool is_outvoted = std::abs(wall_time - now_ms) > kToleranceMs;
  return is_outvoted ? std::min(covered.get_time(), answered.get_time()) : covered.get_time();
}

}  // namespace

UnixMilliseconds WallClockSample::get_lower_bound(MonotonicTime now) const {
  return unix_time + std::chrono::floor<milliseconds>(now - response_time).count();
}

UnixMilliseconds WallClockSample::get_upper_bound(MonotonicTime now) const {
  return unix_time + std::chrono::ceil<milliseconds>(now - request_time).count();
}

std::int64_t WallClockSample::compute_offset(MonotonicTime now, UnixMilliseconds time) const {
  return std::clamp(time, get_lower_bound(now), get_upper_bound(now)) - time;
}

void ShardClock::record_sample(std::size_t member_index, const WallClockSample& sample) {
  const std::optional<WallClockSample>& previous = samples_[member_index];
  if (previous && sample.request_time < previous->request_time) return;
  if (collect_votes(sample.response_time - kMaxSampleAge).empty()) {
    third_clock_deadline_ = sample.response_time + kThirdClockTimeout;
  }
  if (previous && previous->machine_id != sample.machine_id) errors_.forget_clock(member_index);
  samples_[member_index] = sample;
  if (sample.machine_id != local_machine_id_) update_errors(member_index);
}

void ShardClock::update_errors(std::size_t member_index) {
  const WallClockSample& sample = *samples_[member_index];
  const MonotonicTime now = sample.response_time;
  errors_.record_reading(member_index, sample.unix_time, sample.elapsed_time);
  errors_.record_reading(WallClockErrors::kLocalIndex, sample.local_unix_time, now);
  boost::container::static_vector<WallClockErrors::Estimate, kMemberCount + 1> estimates{
      {WallClockErrors::kLocalIndex, sample.local_unix_time, sample.local_unix_time, now}};
  for (const WallClockSample* vote : collect_votes(now - kMaxSampleAge)) {
    estimates.push_back({get_member_index(*vote), vote->get_lower_bound(now),
                         vote->get_upper_bound(now), vote->request_time});
  }
  errors_.compare_clocks({estimates.data(), estimates.size()}, now);
}

std::size_t ShardClock::get_member_index(const WallClockSample& vote) const {
  const auto holds_vote = [&](const auto& sample) { return sample && &*sample == &vote; };
  return std::ranges::find_if(samples_, holds_vote) - samples_.begin();
}

// A machine with an error is the one faulty machine, so the other's clock is right. It is not
// trusted alone: the corrected clock must agree with it, and both still bound the time.
void ShardClock::correct_wrong_clock(const WallClockSample*& vote, WallClockSample& storage,
                                     MonotonicTime now, UnixMilliseconds& wall_time) const {
  const std::int64_t offset_ms = vote->compute_offset(now, wall_time);
  // A sample is extrapolated with the local elapsed-time clock, so it must follow a local step.
  if (std::abs(offset_ms) <= kMaxAgreedOffsetMs ||
      !errors_.is_unchanged(WallClockErrors::kLocalIndex, wall_time, now)) {
    return;
  }
  const std::int64_t local_error_ms = errors_.get_error_ms(WallClockErrors::kLocalIndex);
  std::int64_t member_error_ms = errors_.get_error_ms(get_member_index(*vote));
  if (local_error_ms == 0 && reach_injection_point("bug_trust_local_clock_without_step"))
    member_error_ms = offset_ms;
  storage = *vote;
  storage.unix_time -= member_error_ms;
  if ((local_error_ms == 0) == (member_error_ms == 0) ||
      std::abs(storage.compute_offset(now, wall_time - local_error_ms)) > kMaxAgreedOffsetMs) {
    return;
  }
  reach_injection_point("clock_error_corrected");
  vote = &storage;
  wall_time -= local_error_ms;
}

// Returns the newest sample of each other machine, unless it was requested too early.
ShardClock::Votes ShardClock::collect_votes(MonotonicTime min_request_time) const {
  Votes votes;
  for (const std::optional<WallClockSample>& sample : samples_) {
    if (!sample || sample->machine_id == local_machine_id_ ||
        sample->request_time < min_request_time) {
      continue;
    }
    const auto vote = std::ranges::find(votes, sample->machine_id, &WallClockSample::machine_id);
    if (vote == votes.end()) {
      votes.push_back(&*sample);
    } else if ((*vote)->request_time < sample->request_time) {
      *vote = &*sample;
    }
  }
  return votes;
}

// A machine that holds a majority of the log is trusted with everything else too.
bool ShardClock::is_only_machine() const {
  const auto is_local = [this](const std::optional<WallClockSample>& sample) {
    return sample && sample->machine_id == local_machine_id_;
  };
  return std::ranges::count_if(samples_, is_local) >= std::ptrdiff_t{kQuorumSize};
}

bool ShardClock::has_recent_quorum(MonotonicTime now) const {
  const auto is_recent = [now](const std::optional<WallClockSample>& sample) {
    return sample && sample->request_time >= now - kMaxSampleAge;
  };
  return std::ranges::count_if(samples_, is_recent) >= std::ptrdiff_t{kQuorumSize};
}

ShardTime ShardClock::compute_time(MonotonicTime now, UnixMilliseconds wall_time) const {
  Votes votes = collect_votes(now - kMaxSampleAge);
  if ((votes.empty() && is_only_machine()) || reach_injection_point("bug_trust_own_wall_clock")) {
    return {wall_time, wall_time, MonotonicTime::max(), true};
  }
  const bool has_recent_votes = !votes.empty();
  WallClockSample corrected_vote;
  if (votes.size() == 1) correct_wrong_clock(votes.front(), corrected_vote, now, wall_time);
  ShardTime time{.now_ms = wall_time, .is_known = has_recent_votes};
  // Old samples still keep the timestamp of an entry from being far ahead.
  if (!has_recent_votes) votes = collect_votes(MonotonicTime::min());
  if (votes.empty()) return time;

  SecondLatest reported;
  SecondLatest lower_bound;
  SecondLatest late_upper_bound;
  SecondEarliest upper_bound;
  reported.add_time(wall_time);
  for (const WallClockSample* vote : votes) {
    time.is_local_clock_stopped |= vote->request_time == now;
    time.max_primary_lag_ms =
        std::max(time.max_primary_lag_ms, (vote->lease_duration + kMaxElectionDuration) / 1ms);
    reported.add_time(vote->unix_time);
    lower_bound.add_time(vote->get_lower_bound(now));
    late_upper_bound.add_time(vote->get_upper_bound(now));
    upper_bound.add_time(vote->get_upper_bound(now));
  }
  const bool has_two_clocks = votes.size() == 1;
  if (has_two_clocks) {
    // Without a quorum, nothing commits until another member answers, and its clock may decide.
    const bool awaits_third_clock = now < third_clock_deadline_ || !has_recent_quorum(now);
    const std::int64_t tolerance_ms = awaits_third_clock ? kToleranceMs
                                      : reach_injection_point("bug_follow_later_of_two_clocks")
                                          ? 1000
                                          : kMaxAgreedOffsetMs;
    time.is_known &= wall_time >= lower_bound.get_time() - tolerance_ms &&
                     wall_time <= upper_bound.get_time() + tolerance_ms;
  }
  // A local clock that is outvoted is replaced by an upper bound, which shortens no lifetime.
  if (wall_time > upper_bound.get_time() && !(has_two_clocks && time.is_known)) {
    time.now_ms = upper_bound.get_time();
  } else if (wall_time < lower_bound.get_time() && time.is_known) {
    time.now_ms = late_upper_bound.get_time();
  }
  time.sample_request_time =
      find_covered_request_time({votes.data(), votes.size()}, wall_time, time.now_ms);
  if (has_recent_votes) time.confirmed_ms = std::min(reported.get_time(), time.now_ms);
  if (reach_injection_point("bug_expire_by_extrapolated_time")) time.confirmed_ms = time.now_ms;
  return time;
}

std::optional<UnixMilliseconds> ShardClock::find_disputing_time(const ShardTime& time,
                                                                MonotonicTime now,
                                                                UnixMilliseconds wall_time) const {
  if (time.is_known || !has_recent_quorum(now)) return std::nullopt;
  const Votes votes = collect_votes(now - kMaxSampleAge);
  if (votes.size() != 1) return std::nullopt;
  const UnixMilliseconds later_time = std::max(wall_time, votes.front()->get_lower_bound(now));
  return later_time > time.now_ms + kMaxUndisputedOffsetMs ? std::optional(later_time)
                                                           : std::nullopt;
}

bool ShardClock::may_be_early(const ShardTime& time, MonotonicTime now,
                              UnixMilliseconds wall_time) const {
  if (time.is_known) return false;
  if (find_disputing_time(time, now, wall_time)) return true;
  SecondLatest lower_bound;
  for (const WallClockSample* vote : collect_votes(MonotonicTime::min()))
    lower_bound.add_time(vote->get_lower_bound(now));
  return std::max(wall_time, lower_bound.get_time()) > time.now_ms + kMaxUndisputedOffsetMs;
}

bool ShardClock::detect_suspension(const ShardTime& time, MonotonicTime now,
                                   UnixMilliseconds wall_time) {
  // A primary that has written since its suspension logs a digest sooner than this.
  constexpr std::int64_t kMaxReadingAgeMs = 5000;
  const std::optional<Reading> previous =
      std::exchange(previous_reading_, Reading{time.now_ms, now, wall_time});
  if (!previous) return false;
  const std::int64_t local_ms =
      std::max((now - previous->elapsed_time) / 1ms, wall_time - previous->wall_time);
  return local_ms < kMaxReadingAgeMs &&
         time.now_ms - previous->shard_time > local_ms + kMaxUndisputedOffsetMs;
}

std::optional<ShardClock::Offsets> ShardClock::compute_offsets(MonotonicTime now,
                                                               UnixMilliseconds wall_time) const {
  if (collect_votes(now - kMaxSampleAge).size() < 2) return std::nullopt;
  const UnixMilliseconds now_ms = compute_time(now, wall_time).now_ms;
  Offsets offsets{.local_ms = wall_time - now_ms};
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const std::optional<WallClockSample>& sample = samples_[index];
    if (!sample || sample->request_time < now - kMaxSampleAge) continue;
    offsets.members_ms[index] = sample->compute_offset(now, now_ms);
  }
  return offsets;
}

}  // namespace keelkv::log
