#include "control/removed_log_nodes.h"

#include "base/injection.h"

namespace keelkv::control {

void forget_removed_log_nodes(const ClusterMap& map, std::set<std::string>& mapped_node_names,
                              config::Configuration& configuration) {
  if (!map.is_initialized() || reach_injection_point("bug_keep_retired_non_member")) return;
  std::erase_if(configuration.nodes, [&](const config::NodeConfiguration& node) {
    return node.role == config::NodeRole::kLog && !map.nodes.contains(node.name) &&
           (mapped_node_names.contains(node.name) ||
            reach_injection_point("bug_forget_unmapped_non_member"));
  });
  for (const auto& [name, node] : map.nodes) mapped_node_names.insert(name);
}

}  // namespace keelkv::control
