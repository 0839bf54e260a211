// This file tests which log nodes an election asks as non-members after the cluster map has
// changed.
#include "control/removed_log_nodes.h"
#include "simulation/cluster_maps.h"
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

class NonMembers : public MutatedLogScenario {
 protected:
  // Has each data node apply maps with these numbers of log nodes per site, as a ControlNode does.
  void apply_maps(std::initializer_list<int> node_counts) {
    config::Configuration configuration;
    for (const auto& node : cluster_->get_log_nodes()) {
      const log::NodeAddress& address = node->get_address();
      configuration.nodes.push_back(
          {.name = address.name, .role = config::NodeRole::kLog, .site = address.site});
    }
    std::set<std::string> mapped_node_names;
    for (const int node_count : node_counts) {
      const control::ClusterMap map = make_cluster_map(/*shard_count=*/1, node_count);
      control::forget_removed_log_nodes(map, mapped_node_names, configuration);
      std::vector<log::NodeAddress> addresses = control::list_known_log_nodes(map, configuration);
      for (log::NodeAddress& address : addresses)
        address = cluster_->find_log_node(address.name).get_address();
      for (const auto& node : cluster_->get_data_nodes()) {
        node->log_nodes = addresses;
        node->get_log_client().set_log_nodes(addresses);
      }
    }
  }
};

TEST_P(NonMembers, ElectionDoesNotWaitForRetiredNodes) {
  start_with_bug("bug_keep_retired_non_member", {.log_nodes_per_site = 2});
  apply_maps({2, 1});
  for (const auto& node : cluster_->get_log_nodes()) node->lose_power();
  get_log_node(kSiteA).wipe_disk();
  run_for(2s);
  for (const std::size_t index : {kSiteA, kSiteB, kSiteC}) get_log_node(index).start();
  require(commits_within(5s), "the members elect a leader");
}

TEST_P(NonMembers, ElectionAsksNodesThatRolledBackMapLacks) {
  scope_.enable_bug("bug_elect_without_silent_node");
  start_with_bug("bug_forget_unmapped_non_member", {.log_nodes_per_site = 2});
  restore_first_membership(/*wipes_third_member=*/true);
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, true);
  restart_data_nodes();
  apply_maps({1});
  require(!commits_within(5s), "the former members elect nobody");
  for (const char* name : {"log-b2", "log-c2"}) set_paths_cut(name, false);
}

INSTANTIATE_TEST_SUITE_P(, NonMembers, testing::Bool(), NonMembers::get_run_name);

}  // namespace
}  // namespace keelkv::simulation
