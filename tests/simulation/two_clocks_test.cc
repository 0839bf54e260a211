// Each site is one machine. One site fails, and the clocks of another jump and stop, before and
// after that. The copies' time is compared with the clock of the third machine, which is right.
#include <gtest/gtest.h>

#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

// A sample is uncertain by its round trip, which this covers.
constexpr std::int64_t kSampleErrorMs = 20;
constexpr int kFaultCount = 8;

class TwoClocksRun {
 public:
  explicit TwoClocksRun(std::uint64_t seed)
      : cluster_(seed, {.shared_machine_sites = {"a", "b", "c"},
                        .client = {.read_mode = ReadMode::kQuorum}}) {
    cluster_.start(application_);
    scheduler_.run_until(2s);
  }
  ~TwoClocksRun() { cluster_.stop(); }

  RunResult run() {
    const bool has_only_steps = scheduler_.draw_chance(0.5);
    const std::size_t failure_index = scheduler_.draw_index(kFaultCount);
    for (std::size_t index = 0; index < kFaultCount && violation_.empty(); ++index) {
      inject_clock_fault(has_only_steps ? 0 : scheduler_.draw_index(4));
      if (index == failure_index) {
        cluster_.get_log_node(get_site(kFailed)).kill();
        cluster_.get_data_node(get_site(kFailed)).kill();
      }
      check_times_for(scheduler_.draw_duration(1500ms, 2500ms));
      if (has_only_steps && !(get_time(kFaulty).is_known && get_time(kCorrect).is_known))
        violation_ = "the time is unknown after steps of one wall clock";
    }
    return {violation_};
  }

 private:
  enum Role : std::uint8_t { kCorrect, kFaulty, kFailed };

  std::size_t get_site(Role role) const { return (first_site_ + role) % log::kMemberCount; }
  Clock& get_clock(Role role) { return cluster_.get_data_node(get_site(role)).get_clock(); }

  log::ShardTime get_time(Role role) {
    log::LogSession& session =
        cluster_.get_data_node(get_site(role)).get_application().get_session(kShardId);
    return session.get_clock().compute_time(get_clock(role).get_time(),
                                            get_clock(role).get_unix_time());
  }

  void inject_clock_fault(std::size_t kind) {
    const Duration duration = scheduler_.draw_duration(200ms, 900ms);
    const std::int64_t sign = scheduler_.draw_chance(0.5) ? 1 : -1;
    const MachineId machine_id = cluster_.get_data_node(get_site(kFaulty)).get_machine_id();
    for (Clock* clock : cluster_.list_clocks(machine_id)) {
      if (kind == 0) clock->shift_unix_time(sign * (duration / 1ms));
      if (kind == 1 || kind == 2) clock->jump_by(duration);
      if (kind == 2) clock->shift_unix_time(duration / 1ms);
      if (kind != 3) continue;
      clock->stop_for(duration);
      clock->stop_unix_time_for(duration);
    }
    // The faulty machine extrapolates older samples with its wrong clocks.
    settled_time_ = scheduler_.get_time() + (kind == 0 ? 0s : duration + 1s);
  }

  void check_times_for(Duration duration) {
    const auto has_violation = [this] {
      for (const Role role : {kCorrect, kFaulty}) check_time(role);
      return !violation_.empty();
    };
    scheduler_.run_until(duration, has_violation, 10ms);
  }

  void check_time(Role role) {
    const log::ShardTime time = get_time(role);
    const UnixMilliseconds true_ms = get_clock(kCorrect).get_unix_time();
    if (time.confirmed_ms > true_ms)
      violation_ = fmt::format("keys expire {} ms early", time.confirmed_ms - true_ms);
    if (!time.is_known || (role == kFaulty && scheduler_.get_time() < settled_time_)) return;
    if (time.now_ms < true_ms - kSampleErrorMs ||
        time.now_ms > true_ms + log::kMaxAgreedOffsetMs + kSampleErrorMs) {
      violation_ = fmt::format("lifetimes are too long by {} ms", time.now_ms - true_ms);
    }
  }

  Cluster cluster_;
  Scheduler& scheduler_ = cluster_.get_scheduler();
  RecordApplication application_{cluster_, {.mean_write_interval = 50ms}};
  const std::size_t first_site_ = scheduler_.draw_index(log::kMemberCount);
  Duration settled_time_{};
  std::string violation_;
};

RunResult run_with_two_clocks(std::uint64_t seed) { return TwoClocksRun(seed).run(); }

TEST(TwoClocks, OneWrongMachineMovesNoDeadline) {
  expect_seeds_pass({.first = 0, .count = 60}, run_with_two_clocks);
}

class TwoClocksBug : public testing::TestWithParam<const char*> {};

TEST_P(TwoClocksBug, IsFound) { expect_bug_is_found(GetParam(), 500, run_with_two_clocks); }

INSTANTIATE_TEST_SUITE_P(, TwoClocksBug,
                         testing::Values("bug_follow_later_of_two_clocks",
                                         "bug_outvote_clock_with_old_sample",
                                         "bug_trust_local_clock_without_step"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace keelkv::simulation
