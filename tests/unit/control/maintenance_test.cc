// Tests drained nodes, a site that returns, and the limit of the site ports.
#include <gmock/gmock.h>

#include "control/planning/draining.h"
#include "control/site_views.h"
#include "control/topology_builder.h"
#include "unit/control/model_cluster.h"

namespace keelkv::control {
namespace {

using testing::HasSubstr;

class DrainTest : public testing::Test {
 protected:
  void set_drained(const std::string& name, bool is_drained = true) {
    ASSERT_TRUE(cluster_.submit_request(SetDrained{name, name.size() == 1, is_drained}));
    cluster_.run_for(10s);
  }

  Topology build_topology_of(const std::string& node) const {
    return build_topology("name", cluster_.map, cluster_.view, cluster_.map.nodes.at(node), {});
  }

  ModelCluster cluster_{12, 2};
};

TEST_F(DrainTest, SiteHasNoPrimariesOrGatewaysUntilItIsUndrained) {
  set_drained("b");
  EXPECT_FALSE(cluster_.submit_request(SetPreferredNodes{{{0, "data-b1"}}}));
  ASSERT_TRUE(cluster_.submit_request(StartRebalancing{}));
  cluster_.run_for(10s);
  EXPECT_FALSE(cluster_.map.cluster.is_rebalancing);
  EXPECT_EQ(cluster_.count_primaries("data-b1") + cluster_.count_primaries("data-b2"), 0);
  const Topology topology = build_topology_of("data-b1");
  for (const SiteView& view : topology.site_views) {
    for (const ShardRoute& route : view.shards) EXPECT_NE(route.get_primary().site, "b");
  }
  // The third copy campaigns before this one.
  for (const CopyAssignment& copy : topology.local_copies) EXPECT_GT(copy.election_rank, 0);

  set_drained("b", false);
  EXPECT_EQ(cluster_.count_primaries("data-b1"), 2);
  EXPECT_EQ(build_topology_of("data-a1").site_views[1].find_gateway(0)->site, "b");
}

TEST_F(DrainTest, NodeIsNeitherReplacedNorAReplacement) {
  for (const char* node : {"data-a1", "log-a1", "data-b1", "log-b1"}) set_drained(node);
  for (const char* node : {"data-a1", "log-a1", "data-b2", "log-b2"}) {
    cluster_.set_reachable(node, false);
  }
  cluster_.run_for(60s);
  for (const std::string suffix : {"a1", "a2", "b1", "b2"}) {
    EXPECT_EQ(cluster_.count_copies("data-" + suffix), 6) << suffix;
    EXPECT_EQ(cluster_.count_log_members("log-" + suffix), 6) << suffix;
  }
  set_drained("data-a1", false);
  EXPECT_EQ(cluster_.count_copies("data-a2"), 12);
}

TEST_F(DrainTest, RemovalEndsIt) {
  set_drained("data-a1");
  ASSERT_TRUE(cluster_.submit_request(RemoveNode{"data-a1"}));
  ASSERT_TRUE(cluster_.run_until_idle());
  EXPECT_EQ(cluster_.map.find_node("data-a1"), nullptr);
  EXPECT_FALSE(is_drained(cluster_.map, "data-a1"));
}

TEST_F(DrainTest, RefusesUnknownNamesTheLastCopyAndAnOldClusterVersion) {
  const auto get_error = [this](const std::string& site) {
    return cluster_.submit_request(SetDrained{site, true, true}).error().message;
  };
  EXPECT_THAT(get_error("d"), HasSubstr("no site \"d\""));
  set_drained("a");
  set_drained("b");
  EXPECT_THAT(get_error("c"), HasSubstr("every copy of shard 0"));
  cluster_.map.apply_change(make_version_entry(kVersionKey, ClusterVersion::k3));
  EXPECT_THAT(get_error("a"), HasSubstr("finalize-upgrade"));
}

TEST(ReturningSite, FirstNodeWaitsForTheOthers) {
  ModelCluster cluster(8, 2);
  for (const char* node : {"data-b1", "data-b2", "log-b1", "log-b2"}) {
    cluster.set_reachable(node, false);
  }
  cluster.run_for(60s);
  for (const char* node : {"data-b1", "log-b1"}) cluster.set_reachable(node, true);
  cluster.run_for(cluster.settings.replace_node_after - 1s);
  EXPECT_EQ(cluster.count_copies("data-b1"), 4);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 4);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_copies("data-b1"), 8);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 8);
}

TEST(ArchiveHold, UnreachableLastHolderMovesOnlyOnceItHasFailed) {
  ModelCluster cluster(2, 2);
  const std::vector<std::string> members = cluster.map.logs.at(0).nodes;
  const auto has_member = [&](const std::string& node) {
    return std::ranges::count(cluster.map.logs.at(0).nodes, node) > 0;
  };
  for (const std::string& node : {members[0], members[1]})
    cluster.view.nodes[node].archive_holds = {{.archive_id = 1, .archived_lsns = {{0, 5}}}};
  cluster.set_reachable(members[2], false);
  ASSERT_TRUE(cluster.submit_request(RemoveNode{members[2]}));
  cluster.run_for(cluster.settings.replace_node_after - 1s);
  EXPECT_TRUE(has_member(members[2]));
  cluster.run_for(10s);
  EXPECT_FALSE(has_member(members[2]));
}

TEST(ArchiveHold, RemovalsLeaveTwoSitesWithTheLogOfARemovedShard) {
  ModelCluster cluster(2, 2);
  for (const char* node : {"log-a1", "log-b1", "log-c1"}) {
    cluster.view.nodes[node].held_logs = {7};
    ASSERT_TRUE(cluster.submit_request(RemoveNode{node}));
  }
  const std::size_t node_count = cluster.map.nodes.size();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.map.nodes.size(), node_count - 1);
  for (auto& [name, node] : cluster.view.nodes) node.held_logs.clear();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.map.nodes.size(), node_count - 3);
}

TEST(SitePorts, ReshardingClosesThemOnlyOnRequest) {
  ModelCluster cluster(2, 1);
  EXPECT_THAT(cluster.submit_request(SetShardCount{129}).error().message,
              HasSubstr("would close the site addresses of data-a1, data-b1, data-c1"));
  EXPECT_TRUE(cluster.submit_request(SetShardCount{128}));
  EXPECT_TRUE(cluster.submit_request(SetShardCount{129, /*may_close_site_ports=*/true}));
  EXPECT_EQ(list_nodes_without_site_ports(cluster.map).size(), 3);
  EXPECT_TRUE(cluster.submit_request(SetShardCount{130}));
}

}  // namespace
}  // namespace keelkv::control
