// Shards and their clients under random faults. scripts/simulate runs many more seeds.
#include <gtest/gtest.h>

#include "base/codec.h"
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

// Leaves the only snapshot on a former member, which a restarted copy reaches first and which then
// stops. Returns false if the application has taken another snapshot meanwhile.
bool lose_snapshot_during_load(Cluster& cluster) {
  Scheduler& scheduler = cluster.get_scheduler();
  scheduler.run_until(3s, [&] { return cluster.find_leader(0) != nullptr; }, 1ms);
  SimulatedDataNode& data_node = *cluster.find_leader(0);
  SimulatedLogNode& former_member = cluster.find_log_node("log-b1");
  const log::Position position = data_node.get_application().get_session(0).get_commit_position();
  former_member.kill();
  data_node.get_application().get_session(0).replace_member(
      cluster.find_log_node("log-b2").get_address());
  scheduler.run_until(3s, [&] { return cluster.are_all_members_voting(); });
  if (cluster.download_snapshot(data_node, 0)) return false;

  cluster.stop();
  former_member.start();
  // The first record is empty, so its snapshot has no section.
  cluster.publish_snapshot(data_node, 0, {{position.epoch, 1}, encode(std::vector<std::string>{})});
  data_node.start(cluster.get_application());
  const log::SessionStatus& status = data_node.get_application().get_session(0).get_status();
  const bool knows_snapshot =
      scheduler.run_until(1s, [&] { return status.snapshot.lsn > 0; }, 10us);
  scheduler.run_until(500us);
  former_member.kill();
  return knows_snapshot;
}

TEST(ShardFaults, CopyRecoversWhenItsSnapshotVanishes) {
  const InjectionScope scope;
  int loss_count = 0;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Cluster cluster(seed, {.log_nodes_per_site = 2});
    ShardApplication application(cluster);
    cluster.start(application);
    loss_count += lose_snapshot_during_load(cluster) ? 1 : 0;
    for (const char* name : {"log-a1", "log-b2", "log-c1"}) cluster.find_log_node(name).start();
    for (const auto& node : cluster.get_data_nodes()) node->start(application);
    check_recovery(cluster);
    EXPECT_EQ(cluster.get_scheduler().get_violation(), "") << "seed " << seed;
    cluster.stop();
  }
  EXPECT_GT(loss_count, 0);
}

TEST(ShardFaults, SameSeedGivesSameRun) {
  const InjectionScope scope;
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    EXPECT_EQ(run_shard_application(seed).event_count, run_shard_application(seed).event_count);
  }
}

RunResult run_with_one_wrong_clock(std::uint64_t seed) {
  return run_with_faults(seed, [](Cluster& cluster) {
    auto application = std::make_unique<ShardApplication>(cluster);
    application->enable_deadline_checks();
    return application;
  });
}

TEST(ShardFaults, OneWrongClockMovesNoDeadline) {
  expect_seeds_pass({.first = 0, .count = 60}, run_with_one_wrong_clock);
}

RunResult run_with_crashes_after_expiry(std::uint64_t seed) {
  return run_with_faults(seed, [](Cluster& cluster) {
    auto application = std::make_unique<ShardApplication>(cluster);
    application->enable_crashes_after_expiry();
    return application;
  });
}

TEST(ShardFaults, ExpiredFieldsStayHiddenWhenTimeMovesBackwards) {
  expect_seeds_pass({.first = 0, .count = 20}, run_with_crashes_after_expiry);
}

TEST(ExpiryBugs, MissingWatermarkIsFoundThroughClientReplies) {
  expect_bug_is_found("bug_hide_without_watermark", 1000, run_with_crashes_after_expiry);
}

class ClockBugs : public testing::TestWithParam<const char*> {};

TEST_P(ClockBugs, IsFoundThroughClientReplies) {
  expect_bug_is_found(GetParam(), 1000, run_with_one_wrong_clock);
}

INSTANTIATE_TEST_SUITE_P(Deliberate, ClockBugs,
                         testing::Values("bug_trust_own_wall_clock",
                                         "bug_expire_by_extrapolated_time",
                                         "bug_skip_fresh_clock_sample",
                                         "bug_ignore_later_clock_sample",
                                         "bug_replica_ignores_deadlines"),
                         [](const auto& test) { return test.param; });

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
