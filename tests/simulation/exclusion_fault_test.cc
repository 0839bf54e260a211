// This file tests random faults while one site is always unreachable. The general faults rarely
// need a sole source.
#include <gtest/gtest.h>

#include "log/client/election.h"
#include "simulation/record_application.h"
#include "simulation/runner.h"

namespace keelkv::simulation {
namespace {

constexpr ShardId kShardId = 0;
constexpr int kFaultCount = 40;
constexpr int kBypassCount = 5;

class UnreachableSiteFaults {
 public:
  explicit UnreachableSiteFaults(Cluster& cluster)
      : cluster_(cluster), scheduler_(cluster.get_scheduler()) {
    for (const auto& node : cluster.get_log_nodes()) disk_images_.push_back(node->copy_disk());
    set_site_unreachable(true);
  }

  void inject_fault() {
    using Self = UnreachableSiteFaults;
    constexpr std::array kFaults{&Self::change_unreachable_site,
                                 &Self::reboot_member,
                                 &Self::lose_disk,
                                 &Self::copy_disk,
                                 &Self::restart_data_node,
                                 &Self::pause_node,
                                 &Self::move_member,
                                 &Self::bypass_member};
    (this->*kFaults[scheduler_.draw_index(kFaults.size())])();
  }

  void set_site_unreachable(bool is_unreachable) {
    cluster_.set_site_isolated(cluster_.get_log_node(unreachable_index_).get_address().site,
                               is_unreachable);
  }

 private:
  std::size_t draw_other_site() {
    return (unreachable_index_ + 1 + scheduler_.draw_index(2)) % log::kMemberCount;
  }

  // Returns the index of a log node outside the unreachable site.
  std::size_t draw_log_node() {
    return draw_other_site() +
           log::kMemberCount * scheduler_.draw_index(cluster_.get_options().log_nodes_per_site);
  }

  void change_unreachable_site() {
    set_site_unreachable(false);
    unreachable_index_ = draw_other_site();
    scheduler_.run_until(scheduler_.draw_log_uniform_duration(100us, 2s));
    // A node that closes its connections is excluded sooner than a silent one.
    if (scheduler_.draw_chance(0.7)) cluster_.get_log_node(unreachable_index_).kill();
    scheduler_.run_until(5ms);
    set_site_unreachable(true);
    cluster_.get_log_node(unreachable_index_).start();
  }

  // The unreachable site returns briefly while another fails, and then the third one loses its
  // disk.
  void bypass_member() {
    const std::size_t excluded_index = unreachable_index_;
    set_site_unreachable(false);
    unreachable_index_ = draw_other_site();
    const std::size_t third_index = log::kMemberCount - excluded_index - unreachable_index_;
    set_site_unreachable(true);
    scheduler_.run_until(scheduler_.draw_duration(200ms, 2s));
    if (scheduler_.draw_chance(0.5)) restart_data_node_of_site(third_index);
    set_site_unreachable(false);
    unreachable_index_ = excluded_index;
    set_site_unreachable(true);
    lose_disk_of_node(third_index);
  }

  void reboot_member() { reboot_node(cluster_.get_log_node(draw_log_node())); }

  static void reboot_node(SimulatedLogNode& node) {
    node.lose_power();
    node.start();
  }

  void lose_disk() { lose_disk_of_node(draw_log_node()); }

  void lose_disk_of_node(std::size_t index) {
    if (!cluster_.are_all_members_voting() || scheduler_.get_time() < move_visibility_time_) return;
    SimulatedLogNode& node = cluster_.get_log_node(index);
    scheduler_.draw_chance(0.5) ? node.wipe_disk() : node.restore_disk(disk_images_[index]);
    reboot_node(node);
  }

  void copy_disk() {
    const std::size_t index = draw_log_node();
    disk_images_[index] = cluster_.get_log_node(index).copy_disk();
  }

  void restart_data_node() { restart_data_node_of_site(scheduler_.draw_index(log::kMemberCount)); }

  void restart_data_node_of_site(std::size_t index) {
    SimulatedDataNode& node = cluster_.get_data_node(index);
    node.kill();
    node.start(cluster_.get_application());
  }

  void pause_node() {
    const Duration duration = scheduler_.draw_log_uniform_duration(10ms, 2s);
    scheduler_.draw_chance(0.5) ? cluster_.get_data_node(draw_other_site()).pause_for(duration)
                                : cluster_.get_log_node(draw_log_node()).pause_for(duration);
  }

  void move_member() {
    SimulatedDataNode* leader = cluster_.find_leader(kShardId);
    if (leader == nullptr || leader->get_worker().is_paused() || !cluster_.are_all_members_voting())
      return;
    const log::NodeAddress& destination =
        cluster_.get_log_node(scheduler_.draw_index(disk_images_.size())).get_address();
    leader->get_application().get_session(kShardId).replace_member(destination);
    move_visibility_time_ = scheduler_.get_time() + 500ms;
  }

  Cluster& cluster_;
  Scheduler& scheduler_;
  std::size_t unreachable_index_ = scheduler_.draw_index(log::kMemberCount);
  std::vector<log::SimulatedFileSystem> disk_images_;
  // A move uses up the redundancy, although every member still votes until its proposal arrives.
  Duration move_visibility_time_{};
};

RunResult run_unreachable_site_faults(std::uint64_t seed, bool uses_early_replies) {
  // Evidence of later commits would hide most mistakes in the quorum rules.
  InjectionScope::get_current().enable_bug("bug_ignore_commit_evidence");
  ClusterOptions options{.log_nodes_per_site = seed % 4 == 0 ? 2U : 1U};
  options.client.lease_duration = 100ms;
  Cluster cluster(seed, options);
  Scheduler& scheduler = cluster.get_scheduler();
  RecordApplication application(cluster, {.mean_write_interval = 20ms,
                                          .mean_snapshot_interval = 2s,
                                          .uses_early_replies = uses_early_replies});
  cluster.start(application);
  scheduler.run_until(200ms);
  NetworkConditions& conditions = cluster.get_network().conditions;
  conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  conditions.loss_probability = conditions.reordering_probability = seed % 3 == 0 ? 0.03 : 0;

  UnreachableSiteFaults faults(cluster);
  for (int count = 0; count < kFaultCount; ++count) {
    scheduler.run_until(scheduler.draw_chance(0.4) ? scheduler.draw_log_uniform_duration(1ms, 200ms)
                                                   : scheduler.draw_duration(200ms, 1500ms));
    faults.inject_fault();
  }
  faults.set_site_unreachable(false);
  conditions = {};
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

RunResult run_with_unreachable_site(std::uint64_t seed) {
  return run_unreachable_site_faults(seed, /*uses_early_replies=*/false);
}

TEST(UnreachableSiteFaults, ReleasedRecordsCommit) {
  expect_seeds_pass({.first = 40, .count = 20}, [](std::uint64_t seed) {
    return run_unreachable_site_faults(seed, /*uses_early_replies=*/true);
  });
}

TEST(UnreachableSiteFaults, HistoryIsConsistentAndRecovers) {
  expect_seeds_pass({.first = 0, .count = 40}, run_with_unreachable_site);
}

// Two members bypass a stopped sole source, which returns when one is down and the other empty.
RunResult run_with_bypasses(std::uint64_t seed) {
  InjectionScope::get_current().enable_bug("bug_ignore_commit_evidence");
  Cluster cluster(seed, {.client = {.lease_duration = 100ms}});
  Scheduler& scheduler = cluster.get_scheduler();
  RecordApplication application(cluster, {.mean_write_interval = 20ms});
  cluster.start(application);
  cluster.get_network().conditions.max_jitter = scheduler.draw_log_uniform_duration(50us, 8ms);
  const auto run_for_random_time = [&] { scheduler.run_until(scheduler.draw_duration(1ms, 2s)); };
  for (int count = 0; count < kBypassCount; ++count) {
    if (!scheduler.run_until(10s, [&] { return cluster.are_all_members_voting(); })) break;
    const std::size_t index = scheduler.draw_index(log::kMemberCount);
    SimulatedLogNode& excluded = cluster.get_log_node((index + 1) % log::kMemberCount);
    SimulatedLogNode& source = cluster.get_log_node((index + 2) % log::kMemberCount);
    excluded.kill();
    run_for_random_time();
    source.kill();
    excluded.start();
    run_for_random_time();
    if (scheduler.draw_chance(0.5)) {
      cluster.get_data_node(index).kill();
      cluster.get_data_node(index).start(application);
    }
    excluded.kill();
    cluster.get_log_node(index).wipe_disk();
    run_for_random_time();
    source.start();
    cluster.get_log_node(index).start();
    run_for_random_time();
    excluded.start();
    run_for_random_time();
  }
  check_recovery(cluster);
  cluster.stop();
  return {scheduler.get_violation(), scheduler.get_event_count()};
}

TEST(BypassFaults, HistoryIsConsistentAndRecovers) {
  expect_seeds_pass({.first = 0, .count = 20}, run_with_bypasses);
}

// UnreachableSiteFaults exposes this bug in less than one of 1,000 seeds.
TEST(BypassFaults, TrustInRestartedTieBreakerIsFound) {
  expect_bug_is_found("bug_trust_restarted_tie_breaker", 1000, run_with_bypasses);
}

class QuorumBugs : public testing::TestWithParam<const char*> {};

TEST_P(QuorumBugs, IsFoundByRandomFaults) {
  expect_bug_is_found(GetParam(), 1000, run_with_unreachable_site);
}

INSTANTIATE_TEST_SUITE_P(, QuorumBugs,
                         testing::Values("bug_bypass_without_tie_breaker", "bug_forget_bypass",
                                         "bug_trust_rebooted_member"),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace keelkv::simulation
