// A leader outlasts full disks, and commits what it admits for as long as there is any space.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class FullDiskScenario : public MutatedLogScenario {
 protected:
  void SetUp() override { start_with_bug("bug_ignore_space_level"); }

  void TearDown() override {
    limit_disks(std::nullopt);
    MutatedLogScenario::TearDown();
  }

  void limit_disks(std::optional<std::uint64_t> free_bytes) {
    for (const auto& node : cluster_->get_log_nodes()) node->limit_disk(free_bytes);
  }

  bool wait_for_space_level(SpaceLevel level) {
    return cluster_->get_scheduler().run_until(
        20s, [&] { return get_session(kSiteA).get_status().space_level == level; }, 1ms);
  }
};

TEST_P(FullDiskScenario, DeletionsCommitInTheSpaceOfTheNextSnapshot) {
  limit_disks(256 * kKiB);
  require(wait_for_space_level(SpaceLevel::kCritical), "the leader learns of the critical space");
  require(commits_within(50ms), "records commit");
}

TEST_P(FullDiskScenario, ExhaustedDisksCauseNoElection) {
  const Epoch epoch = get_session(kSiteA).get_epoch();
  limit_disks(0);
  run_for(20s);
  require(get_leader_name() == "data-a1" && get_session(kSiteA).get_epoch() == epoch,
          "the leader keeps its epoch");
  require(wait_for_space_level(SpaceLevel::kExhausted), "the space is exhausted");
  require(get_session(kSiteA).get_backlog_bytes() == 0, "every admitted record has committed");
  require(get_history().longest_read_latency < 100ms, "reads go on");
  limit_disks(std::nullopt);
  require(commits_within(1s), "writes resume");
}

TEST_P(FullDiskScenario, OneFullDiskCountsOnlyOnceTheQuorumNeedsIt) {
  get_log_node(kSiteB).limit_disk(0);
  run_for(5s);
  require(get_session(kSiteA).get_status().space_level == SpaceLevel::kAvailable &&
              commits_within(50ms),
          "two members with space suffice");
  get_log_node(kSiteC).kill();
  run_for(2s);
  require(get_session(kSiteA).get_status().space_level >= SpaceLevel::kCritical,
          "the full disk counts");
  get_log_node(kSiteC).start();
}

INSTANTIATE_TEST_SUITE_P(, FullDiskScenario, testing::Bool(), MutatedLogScenario::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
