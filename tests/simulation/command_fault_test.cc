// The command executor and its clients under random faults.
#include <gtest/gtest.h>

#include "simulation/runner.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

RunResult run_command_workload(std::uint64_t seed) {
  return run_with_faults(seed, [](Cluster& cluster) {
    auto application = std::make_unique<ShardApplication>(cluster);
    application->enable_command_workload();
    return application;
  });
}

TEST(CommandFaults, TransactionsScriptsTokensAndBlockingKeepTheirPromises) {
  expect_seeds_pass({.first = 0, .count = 30}, run_command_workload);
}

TEST(CommandFaults, SameSeedGivesSameRun) {
  const InjectionScope scope;
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    EXPECT_EQ(run_command_workload(seed).event_count, run_command_workload(seed).event_count);
  }
}

class CommandBugs : public testing::TestWithParam<const char*> {};

TEST_P(CommandBugs, IsFoundThroughClientReplies) {
  expect_bug_is_found(GetParam(), 1000, run_command_workload);
}

INSTANTIATE_TEST_SUITE_P(Deliberate, CommandBugs,
                         testing::Values("bug_skip_watch_invalidation", "bug_skip_unblocking",
                                         "bug_keep_writes_of_stopped_request", "bug_forget_token"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace keelkv::simulation
