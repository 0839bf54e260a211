#include <gtest/gtest.h>

#include "simulation/cluster_maps.h"
#include "simulation/status_cluster.h"

namespace keelkv::simulation {
namespace {

// The idle check runs four times per timeout.
constexpr Duration kMaxDetectionTime = control::StatusTransport::kLinkTimeout * 5 / 4 + 50ms;
constexpr Duration kCheckInterval = 50ms;

// Every size has about eight copies per data node, as 402 nodes have with 512 shards.
control::ClusterMap make_scaled_map(int nodes_per_site) {
  return make_cluster_map(std::min(8 * nodes_per_site, 512), nodes_per_site);
}

bool is_reachability_correct(const StatusCluster& cluster) {
  return std::ranges::all_of(cluster.list_data_nodes(), [&](const std::string& viewer) {
    const bool is_isolated = cluster.isolated_nodes.contains(viewer);
    return std::ranges::all_of(cluster.get_view(viewer).nodes, [&](const auto& entry) {
      return entry.second.is_reachable ==
             (cluster.isolated_nodes.contains(entry.first) == is_isolated);
    });
  });
}

std::ptrdiff_t count_nodes_that_reach(const StatusCluster& cluster, const std::string& node) {
  return std::ranges::count_if(cluster.list_data_nodes(), [&](const std::string& viewer) {
    return viewer != node && cluster.get_view(viewer).get_node(node).is_reachable;
  });
}

std::ptrdiff_t count_outdated_routes(const StatusCluster& cluster, ShardId shard_id,
                                     const std::string& expected_node) {
  return std::ranges::count_if(cluster.list_data_nodes(), [&](const std::string& viewer) {
    const auto primary = cluster.get_view(viewer).find_primary(shard_id);
    return !primary || primary->node != expected_node;
  });
}

Duration measure_until(StatusCluster& cluster, const std::function<bool()>& condition) {
  const Duration start_time = cluster.scheduler.get_time();
  EXPECT_TRUE(cluster.scheduler.run_until(5s, condition, kCheckInterval));
  return cluster.scheduler.get_time() - start_time;
}

Duration measure_convergence(StatusCluster& cluster, std::set<std::string> isolated_nodes) {
  cluster.isolated_nodes = std::move(isolated_nodes);
  return measure_until(cluster, [&] { return is_reachability_correct(cluster); });
}

// The model does not retransmit, so a partition lasts until the links that lost a message close.
void heal_partition(StatusCluster& cluster) {
  cluster.scheduler.run_until(2 * kMaxDetectionTime);
  EXPECT_TRUE(is_reachability_correct(cluster));
  EXPECT_LE(measure_convergence(cluster, {}), kMaxDetectionTime);
}

class StatusExchangeScale : public testing::TestWithParam<int> {};

TEST_P(StatusExchangeScale, TrafficAndDetectionTimeAreBounded) {
  StatusCluster cluster(make_scaled_map(GetParam()));
  constexpr int kSeconds = 4;
  cluster.scheduler.run_until(kSeconds * 1s);
  std::map<std::string, StatusCluster::Traffic> max_traffic;
  for (const auto& [name, traffic] : cluster.traffic) {
    std::string kind = "log node";
    if (name.starts_with("data"))
      kind = cluster.get_exchange(name).is_observer() ? "observer" : "data node";
    auto& [message_count, byte_count] = max_traffic[kind];
    message_count = std::max(message_count, traffic.message_count / kSeconds);
    byte_count = std::max(byte_count, traffic.byte_count / kSeconds);
  }
  EXPECT_LE(max_traffic["data node"].message_count, 24);
  EXPECT_LE(max_traffic["log node"].message_count, 24);
  EXPECT_LE(max_traffic["observer"].message_count, 6 * cluster.map.nodes.size());

  const std::string node = fmt::format("data-b{}", GetParam());
  cluster.isolated_nodes = {node};
  const Duration node_time =
      measure_until(cluster, [&] { return count_nodes_that_reach(cluster, node) == 0; });
  EXPECT_LE(node_time, kMaxDetectionTime);
  heal_partition(cluster);

  std::set<std::string> site_nodes;
  for (const auto& [name, record] : cluster.map.nodes) {
    if (record.site == "a") site_nodes.insert(name);
  }
  const Duration site_time = measure_convergence(cluster, site_nodes);
  EXPECT_LE(site_time, kMaxDetectionTime);
  heal_partition(cluster);

  fmt::print("{} nodes detect a node in {:.0f} ms and a site in {:.0f} ms\n",
             cluster.map.nodes.size(), to_milliseconds(node_time), to_milliseconds(site_time));
  for (const auto& [kind, traffic] : max_traffic) {
    fmt::print("  {}: {} messages/s, {} B/s\n", kind, traffic.message_count, traffic.byte_count);
  }
}

INSTANTIATE_TEST_SUITE_P(, StatusExchangeScale, testing::Values(1, 2, 8, 67),
                         [](const auto& test) { return fmt::format("{}Nodes", 6 * test.param); });

TEST(StatusExchange, RoutesNeedNoObserver) {
  StatusCluster cluster(make_scaled_map(4));
  cluster.isolated_nodes = {"data-a1", "data-b1", "data-c1"};
  const auto& [shard_id, copy] = *cluster.get_view("data-b3").get_node("data-b3").copies.begin();
  cluster.elect_primary(shard_id, "data-b3");
  cluster.scheduler.run_until(5ms);
  for (const std::string& viewer : cluster.list_data_nodes()) {
    EXPECT_EQ(cluster.get_view(viewer).find_primary(shard_id)->status->epoch,
              cluster.isolated_nodes.contains(viewer) ? 1 : 2);
  }
  heal_partition(cluster);
  EXPECT_EQ(count_outdated_routes(cluster, shard_id, "data-b3"), 0);
}

TEST(StatusExchange, NextNodeReplacesObserverUntilItReturns) {
  StatusCluster cluster(make_scaled_map(4));
  EXPECT_LE(measure_convergence(cluster, {"data-a1", "data-a2", "log-c3"}), 2 * kMaxDetectionTime);
  EXPECT_TRUE(cluster.get_exchange("data-a3").is_observer());
  EXPECT_FALSE(cluster.get_exchange("data-a4").is_observer());
  heal_partition(cluster);
  EXPECT_FALSE(cluster.get_exchange("data-a3").is_observer());
}

TEST(StatusExchange, EachNodeEndsUpJudgingItsOwnLinks) {
  StatusCluster cluster(make_scaled_map(3));
  cluster.cut_pairs = {{"data-a1", "data-b2"}, {"data-c2", "log-a3"}};
  cluster.scheduler.run_until(cluster.map.nodes.size() * 1s + kMaxDetectionTime);
  EXPECT_FALSE(cluster.get_view("data-a1").is_available("data-b2"));
  EXPECT_EQ(count_nodes_that_reach(cluster, "data-b2"), 7);
  EXPECT_FALSE(cluster.get_view("data-c2").is_available("log-a3"));
  EXPECT_EQ(count_nodes_that_reach(cluster, "log-a3"), 8);
}

TEST(StatusExchange, NewControllerGetsDetailsFirst) {
  StatusCluster cluster(make_scaled_map(3));
  const control::ClusterView& view = cluster.get_view("data-b2");
  const auto min_lsn = static_cast<Lsn>((cluster.scheduler.get_time() - 250ms).count());
  cluster.get_exchange("data-b2").set_controller(true);
  EXPECT_FALSE(view.has_current_details);
  cluster.scheduler.run_until(5ms);
  EXPECT_TRUE(view.has_current_details);
  EXPECT_EQ(view.find_primaries().size(), cluster.map.shards.size());
  for (const auto& [id, primary] : view.find_primaries()) EXPECT_GE(primary->applied_lsn, min_lsn);
}

TEST(StatusExchange, NodesThatShareShardKnowEachOthersFreeMemory) {
  StatusCluster cluster(make_scaled_map(8));
  for (const std::uint64_t resident_bytes : {10 * kGiB, 99 * kGiB, 98 * kGiB}) {
    cluster.set_resident_bytes("data-a5", resident_bytes);
    cluster.scheduler.run_until(260ms);
    for (const auto& [id, status] : cluster.get_view("data-a5").get_node("data-a5").copies) {
      for (const control::CopyRecord& copy : cluster.map.shards.at(id).copies) {
        EXPECT_EQ(cluster.get_view(copy.node).get_node("data-a5").resident_bytes, resident_bytes);
      }
    }
  }
}

}  // namespace
}  // namespace keelkv::simulation
