// A commit takes one round trip and one sync, whatever the third member does.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

constexpr Duration kSyncDuration = 100us;
// This allows for one round trip with its jitter, a sync that waits for the previous one, and the
// iterations.
constexpr double kMaxWriteMs = 2.45;
// This allows for two round trips inside the site, because one confirmation request is in flight at
// a time.
constexpr double kMaxReadMs = 0.55;

class CommitLatency : public LogScenario {
 protected:
  void start_load(Duration mean_write_interval) {
    start({}, {.mean_write_interval = mean_write_interval});
    for (const auto& node : cluster_->get_log_nodes()) {
      node->min_sync_duration = node->max_sync_duration = kSyncDuration;
    }
    start_measurement();
  }

  void start_measurement() {
    run_for(200ms);
    get_history().longest_write_latency = get_history().longest_read_latency = {};
  }

  double get_longest_write_ms() { return to_milliseconds(get_history().longest_write_latency); }
  double get_longest_read_ms() { return to_milliseconds(get_history().longest_read_latency); }
};

TEST_F(CommitLatency, DistantMemberDelaysNothing) {
  start_load(100us);
  for (const auto& [near_site, far_site] : {std::pair(kSiteB, kSiteC), std::pair(kSiteC, kSiteB)}) {
    cluster_->get_network().extra_site_delays = {
        {get_log_node(far_site).get_address().site, 500us}};
    start_measurement();
    run_for(500ms);
    EXPECT_LT(get_longest_write_ms(), kMaxWriteMs);
    EXPECT_LT(get_longest_read_ms(), kMaxReadMs);
  }
}

TEST_F(CommitLatency, StalledMemberDelaysNoWrite) {
  start_load(100us);
  for (const std::size_t site : {kSiteA, kSiteB, kSiteC}) {
    start_measurement();
    get_log_node(site).stall_disk_for(50ms);
    run_for(15ms);
    EXPECT_LT(get_longest_write_ms(), kMaxWriteMs) << site;
    get_history().longest_write_latency = {};
    run_for(100ms);
    EXPECT_LT(get_longest_write_ms(), kMaxWriteMs) << site;
  }
}

TEST_F(CommitLatency, NoMemberFallsBehindTheCommitPosition) {
  start_load(100us);
  for (int sample_index = 0; sample_index < 500; ++sample_index) {
    const Lsn commit_lsn = get_session(kSiteA).get_commit_lsn();
    run_for(500us);
    for (const std::size_t site : {kSiteA, kSiteB, kSiteC}) {
      ASSERT_GE(get_log_node(site).find_log(kShardId)->get_end().lsn, commit_lsn) << site;
    }
  }
}

}  // namespace
}  // namespace keelkv::simulation
