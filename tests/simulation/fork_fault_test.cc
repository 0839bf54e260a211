// Shards under random faults, with a fifth of the requests executing on forks.
#include <gtest/gtest.h>

#include "simulation/runner.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

RunResult run_with_forks(std::uint64_t seed) {
  return run_with_faults(seed, [](Cluster& cluster) {
    return std::make_unique<ShardApplication>(cluster, /*fork_probability=*/0.2);
  });
}

TEST(ForkFaults, RepliesAreLinearizableAndCopiesConverge) {
  expect_seeds_pass({.first = 0, .count = 60}, run_with_forks);
}

class ForkBugs : public testing::TestWithParam<const char*> {};

TEST_P(ForkBugs, IsFound) { expect_bug_is_found(GetParam(), 1000, run_with_forks); }

INSTANTIATE_TEST_SUITE_P(Deliberate, ForkBugs,
                         testing::Values("bug_skip_destination_lock", "bug_fork_write_during_move",
                                         "bug_snapshot_inside_group"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace keelkv::simulation
