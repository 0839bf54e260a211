// Tests the detection of slow data nodes and slow log disks, and what follows from it.
#include <gmock/gmock.h>

#include "control/slow_node_monitor.h"
#include "control/topology_builder.h"
#include "unit/control/model_cluster.h"

namespace keelkv::control {
namespace {

class SlowNodeTest : public testing::Test {
 protected:
  SlowNodeTest() {
    for (const char* node : {"data-a1", "data-b1", "data-c1"}) set_delays(node, 1ms, 1ms);
  }

  // `local_delay` is that of the log node in site a.
  void set_delays(const std::string& node, Duration local_delay, Duration other_delay) {
    std::vector<log::PathDelay>& paths = cluster_.view.nodes.at(node).path_delays;
    paths.clear();
    for (const std::string site : {"a", "b", "c"}) {
      const Duration delay = site == "a" ? local_delay : other_delay;
      paths.push_back({"log-" + site + "1", site, delay, delay, delay, delay});
    }
  }

  bool is_slow_after(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 250ms) {
      monitor_.check_delays(cluster_.map, cluster_.view, now_);
    }
    return monitor_.is_slow(now_);
  }

  std::string get_gateway_of_site_a() {
    const Topology topology =
        build_topology("name", cluster_.map, cluster_.view, cluster_.map.nodes.at("data-c1"), {});
    return topology.site_views.front().find_gateway(0)->node_name;
  }

  ModelCluster cluster_{1, 1};
  SlowNodeMonitor monitor_{"data-a1"};
  MonotonicTime now_{1h};
};

TEST_F(SlowNodeTest, RecoveryTakesLongerAfterEachRecurrence) {
  for (const Duration recovery_duration : {10s, 40s, 160s}) {
    set_delays("data-a1", 80ms, 80ms);
    EXPECT_TRUE(is_slow_after(500ms));
    set_delays("data-a1", 10ms, 10ms);
    EXPECT_TRUE(is_slow_after(recovery_duration + 1s));
    set_delays("data-a1", 1ms, 1ms);
    EXPECT_TRUE(is_slow_after(recovery_duration - 1s));
    EXPECT_FALSE(is_slow_after(2s));
  }
}

TEST_F(SlowNodeTest, IgnoresASlowLogNodeAndSlowLinksBetweenSites) {
  set_delays("data-a1", 80ms, 2ms);
  EXPECT_FALSE(is_slow_after(5s));
  set_delays("data-a1", 1ms, 80ms);
  EXPECT_FALSE(is_slow_after(5s));
  std::erase_if(cluster_.view.nodes.at("data-a1").path_delays,
                [](const log::PathDelay& path) { return path.site == "a"; });
  EXPECT_FALSE(is_slow_after(5s));
}

TEST_F(SlowNodeTest, RefreshesTheOtherNodesDelaysAndIgnoresCommonNoise) {
  set_delays("data-a1", 80ms, 80ms);
  for (const std::string& node : monitor_.check_delays(cluster_.map, cluster_.view, now_)) {
    set_delays(node, 30ms, 30ms);
  }
  EXPECT_FALSE(is_slow_after(5s));
}

TEST_F(SlowNodeTest, SlowCopyIsTheGatewayOnlyAsALastResortOrBesideRelease04) {
  EXPECT_EQ(get_gateway_of_site_a(), "data-a1");
  cluster_.view.nodes.at("data-a1").responds_slowly = true;
  EXPECT_NE(get_gateway_of_site_a(), "data-a1");
  cluster_.map.apply_change(make_version_entry(kVersionKey, ClusterVersion::k3));
  EXPECT_EQ(get_gateway_of_site_a(), "data-a1");
  cluster_.map.apply_change(make_version_entry(kVersionKey, ClusterVersion::k4));
  cluster_.set_reachable("data-b1", false);
  cluster_.view.nodes.at("data-c1").is_shutting_down = true;
  EXPECT_EQ(get_gateway_of_site_a(), "data-a1");
}

TEST(SlowDisk, MembersLeaveSlowDisksUnlessAllAreSlow) {
  ModelCluster cluster(2, 2);
  for (auto& [name, node] : cluster.view.nodes) node.sync_latency = 100ms;
  const std::map<ShardId, LogRecord> logs = cluster.map.logs;
  cluster.run_for(60s);
  EXPECT_EQ(cluster.map.logs, logs);

  for (auto& [name, node] : cluster.view.nodes) {
    if (name != "log-a1" && name != "log-b1") node.sync_latency = 1ms;
  }
  cluster.run_for(5s);
  EXPECT_EQ(cluster.map.logs, logs);
  cluster.run_for(55s);
  EXPECT_EQ(cluster.count_log_members("log-a1"), 0);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 0);
  EXPECT_GT(cluster.count_log_members("log-c1"), 0);
}

}  // namespace
}  // namespace keelkv::control
