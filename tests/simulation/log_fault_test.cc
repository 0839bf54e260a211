// This file tests the log protocol under random faults. scripts/simulate runs many more seeds.
#include <gtest/gtest.h>

#include "simulation/record_application.h"
#include "simulation/runner.h"

namespace keelkv::simulation {
namespace {

std::unique_ptr<Application> make_record_application(Cluster& cluster) {
  Scheduler& scheduler = cluster.get_scheduler();
  const RecordWorkload workload{
      .mean_write_interval = scheduler.draw_log_uniform_duration(4ms, 100ms),
      .mean_snapshot_interval = scheduler.draw_chance(0.6) ? 1500ms : 0ms,
      .pauses_feeds = scheduler.draw_chance(0.3)};
  return std::make_unique<RecordApplication>(cluster, workload);
}

RunResult run_record_application(std::uint64_t seed) {
  return run_with_faults(seed, make_record_application);
}

TEST(LogFaults, CopiesConvergeAfterForcedRecovery) {
  expect_seeds_pass({.first = 0, .count = 30}, [](std::uint64_t seed) {
    return run_with_faults(seed, make_record_application, DoubleFault::kTwoWipedDisks);
  });
}

// Stands for a machine that resumes its process and advances its elapsed-time clock.
RunResult run_with_reverted_machine(std::uint64_t seed) {
  InjectionScope::get_current().enable_bug("bug_trust_unobserved_restart");
  return run_with_faults(seed, make_record_application, DoubleFault::kRevertedMachine);
}

TEST(LogFaults, RevertedCommitsAreKeptOrQuarantined) {
  expect_seeds_pass({.first = 0, .count = 30}, run_with_reverted_machine);
}

TEST(LogFaults, ShardRecoversAfterRestartOnRevertedMachine) {
  expect_seeds_pass({.first = 30, .count = 15}, [](std::uint64_t seed) {
    return run_with_faults(seed, make_record_application, DoubleFault::kRevertedMachine);
  });
}

TEST(LogFaults, DeletionOfConflictingLogIsFound) {
  expect_bug_is_found("bug_delete_conflicting_log", 500, run_with_reverted_machine);
}

TEST(LogFaults, HistoryIsConsistentAndRecovers) {
  expect_seeds_pass({.first = 0, .count = 100}, run_record_application);
}

// Evidence of later commits would hide most mistakes in the quorum rules.
TEST(LogFaults, QuorumRulesSufficeWithoutCommitEvidence) {
  expect_seeds_pass({.first = 100, .count = 50}, [](std::uint64_t seed) {
    InjectionScope::get_current().enable_bug("bug_ignore_commit_evidence");
    return run_record_application(seed);
  });
}

class LogBugs : public testing::TestWithParam<const char*> {};

TEST_P(LogBugs, IsFoundByRandomFaults) {
  expect_bug_is_found(GetParam(), 2000, run_record_application);
}

INSTANTIATE_TEST_SUITE_P(, LogBugs,
                         testing::Values("bug_commit_on_one_site", "bug_acknowledge_before_sync",
                                         "bug_skip_lease_check", "bug_serve_before_epoch_commit",
                                         "bug_use_lease_reads_with_faulty_clock",
                                         "bug_trust_primary_clock", "bug_trust_confirmer_clock"),
                         [](const auto& info) { return std::string(info.param); });

TEST(LogFaults, SameSeedGivesSameRun) {
  const InjectionScope scope;
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    EXPECT_EQ(run_record_application(seed).event_count, run_record_application(seed).event_count);
  }
}

}  // namespace
}  // namespace keelkv::simulation
