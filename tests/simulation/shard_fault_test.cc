// Shards and their clients under random faults. scripts/simulate runs many more seeds.
#include <gtest/gtest.h>

#include "simulation/runner.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

RunResult run_shard_application(std::uint64_t seed) {
  return run_with_faults(
      seed, [](Cluster& cluster) { return std::make_unique<ShardApplication>(cluster); });
}

TEST(ShardFaults, RepliesAreLinearizableAndCopiesConverge) {
  expect_seeds_pass({.first = 0, .count = 100}, run_shard_application);
}

// The only snapshot is on a former member, which the restarted copies reach first.
TEST(ShardFaults, CopyRecoversWhenItsSnapshotVanishes) {
  expect_seeds_pass({.first = 46632, .count = 1}, run_shard_application);
}

TEST(ShardFaults, SameSeedGivesSameRun) {
  const InjectionScope scope;
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    EXPECT_EQ(run_shard_application(seed).event_count, run_shard_application(seed).event_count);
  }
}

class ShardBugs : public testing::TestWithParam<const char*> {};

TEST_P(ShardBugs, IsFoundThroughClientReplies) {
  expect_bug_is_found(GetParam(), 1000, run_shard_application);
}

INSTANTIATE_TEST_SUITE_P(Deliberate, ShardBugs,
                         testing::Values("bug_commit_on_one_site", "bug_acknowledge_before_sync",
                                         "bug_skip_dirty_check", "bug_skip_lease_check",
                                         "bug_serve_before_epoch_commit",
                                         "bug_skip_record_on_replica"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace keelkv::simulation
