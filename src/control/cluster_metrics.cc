#include "control/cluster_metrics.h"

#include <algorithm>
#include <map>

#include "control/planning/draining.h"
#include "control/planning/resharding.h"

namespace keelkv::control {
namespace {

using io::MetricSet;

void add_round_trip_metrics(const NodeView& node, const std::string& site, MetricSet& metrics) {
  std::map<std::string, std::vector<Duration>> delays_by_site;
  for (const log::PathDelay& path : node.path_delays)
    delays_by_site[path.site].push_back(path.typical);
  for (auto& [target_site, delays] : delays_by_site) {
    std::ranges::sort(delays);
    metrics.add_gauge(
        "keelkv_site_round_trip_seconds", "Median round trip to the log nodes of a site.",
        to_seconds(delays[delays.size() / 2]), {{"site", site}, {"target_site", target_site}});
  }
}

void add_site_metrics(const ClusterState& state, const std::string& reporting_site,
                      MetricSet& metrics) {
  struct NodeCounts {
    int total = 0;
    int reachable = 0;
    int drained = 0;
  };
  std::map<std::pair<std::string, config::NodeRole>, NodeCounts> groups;
  for (const NodeRecord& node : state.nodes) {
    NodeCounts& counts = groups[{node.site, node.role}];
    ++counts.total;
    counts.reachable += state.view.get_node(node.name).is_reachable;
    counts.drained += is_drained(state.map, node.name);
  }
  for (const auto& [group, counts] : groups) {
    const MetricSet::Labels labels = {{"site", group.first},
                                      {"role", std::string(config::get_role_name(group.second))},
                                      {"reporting_site", reporting_site}};
    metrics.add_gauge("keelkv_cluster_nodes", "Nodes in the cluster map.", counts.total, labels);
    metrics.add_gauge("keelkv_cluster_reachable_nodes", "Nodes that this node reaches.",
                      counts.reachable, labels);
    metrics.add_gauge("keelkv_cluster_drained_nodes", "Nodes that are drained.", counts.drained,
                      labels);
  }
}

void add_shard_metrics(const ClusterState& state, MetricSet& metrics) {
  int without_primary_count = 0;
  int without_spare_copy_count = 0;
  int without_spare_member_count = 0;
  int loading_copy_count = 0;
  for (const auto& [id, shard] : state.map.shards) {
    int serving_count = 0;
    for (const LocatedCopy& copy : state.view.list_copies(id)) {
      const bool is_loading = copy.status->role == CopyRole::kLoading;
      loading_copy_count += is_loading;
      serving_count += !is_loading && !copy.status->is_stalled;
    }
    const auto voting_count = std::ranges::count(
        list_log_members(state.view, id), log::MemberHealth::kVoting, &log::MemberStatus::health);
    without_primary_count += !state.view.find_primary(id);
    without_spare_copy_count += serving_count < 2;
    without_spare_member_count += std::cmp_less_equal(voting_count, log::kQuorumSize);
  }
  metrics.add_gauge("keelkv_cluster_shards_without_primary", "Shards that serve no writes.",
                    without_primary_count);
  metrics.add_gauge("keelkv_cluster_shards_without_spare_copy",
                    "Shards with fewer than two serving copies.", without_spare_copy_count);
  metrics.add_gauge("keelkv_cluster_shards_without_spare_log_member",
                    "Shards with fewer than three voting log members.", without_spare_member_count);
  metrics.add_gauge("keelkv_cluster_loading_copies", "Copies that are being rebuilt.",
                    loading_copy_count);
}

void add_problem_metrics(const ClusterState& state, MetricSet& metrics) {
  const std::vector<Problem> problems = find_problems(state);
  for (const Severity severity : {Severity::kWarning, Severity::kCritical}) {
    metrics.add_gauge("keelkv_cluster_problems", "Problems that `cluster status` shows.",
                      std::ranges::count(problems, severity, &Problem::severity),
                      {{"severity", std::string(get_severity_name(severity))}});
  }
}

void add_map_metrics(const ClusterState& state, MetricSet& metrics) {
  const ClusterMap& map = state.map;
  metrics.add_gauge("keelkv_cluster_has_controller", "1 if the system shard has a primary.",
                    state.view.find_primary(kSystemShardId).has_value());
  metrics.add_gauge("keelkv_cluster_version", "The cluster version.",
                    get_version_number(map.get_version()));
  metrics.add_gauge("keelkv_cluster_upgrade_pending",
                    "1 if this node supports a newer cluster version.",
                    map.get_version() < kNewestClusterVersion);
  metrics.add_gauge("keelkv_cluster_resharding", "1 during a resharding.", is_resharding(map));
  metrics.add_gauge("keelkv_cluster_slots_to_move", "Slots that have yet to move.",
                    count_misplaced_slots(map));
  metrics.add_gauge("keelkv_cluster_rebalancing", "1 during a rebalancing.",
                    map.cluster.is_rebalancing);
}

}  // namespace

MetricSet collect_cluster_metrics(const ClusterState& state, const std::string& reporting_site) {
  MetricSet metrics;
  add_round_trip_metrics(state.view.get_node(state.reporting_node), reporting_site, metrics);
  // The other nodes refuse a removed node, which would report an outage.
  const bool is_removed =
      state.map.is_initialized() && state.map.find_node(state.reporting_node) == nullptr;
  if (!state.view.has_current_details || is_removed) return metrics;
  add_site_metrics(state, reporting_site, metrics);
  add_problem_metrics(state, metrics);
  if (state.map.is_initialized()) {
    add_shard_metrics(state, metrics);
    add_map_metrics(state, metrics);
  }
  return metrics;
}

}  // namespace keelkv::control
