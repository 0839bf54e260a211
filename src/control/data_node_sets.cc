#include "control/data_node_sets.h"

#include <algorithm>

#include "base/codec.h"
#include "io/endpoint.h"

namespace keelkv::control {
namespace {

constexpr std::string_view kEarlierSetsKey = "earlier-data-nodes";

struct DataNodeLocation {
  std::string site;
  std::string host;
  std::uint16_t peer_port = 0;
};

// The key is the node's name.
using DataNodeSet = std::map<std::string, DataNodeLocation>;

DataNodeSet make_current_set(const ClusterMap& map) {
  DataNodeSet nodes;
  for (const auto& [name, node] : map.nodes) {
    if (node.role == config::NodeRole::kData) nodes[name] = {node.site, node.host, node.peer_port};
  }
  return nodes;
}

std::vector<DataNodeSet> read_earlier_sets(const ClusterMap& map) {
  const auto entry = map.settings.find(kEarlierSetsKey);
  if (entry == map.settings.end()) return {};
  return decode<std::vector<DataNodeSet>>(entry->second).value();
}

void write_earlier_sets(MapEditor& editor, const std::vector<DataNodeSet>& sets) {
  editor.apply_change(SharedEntry{SharedTableId::kSettings, std::string(kEarlierSetsKey),
                                  sets.empty() ? std::nullopt : std::optional(encode(sets))});
}

bool is_majority(const DataNodeSet& nodes, const NodeNames& names) {
  std::size_t count = 0;
  std::set<std::string_view> sites;
  for (const auto& [name, location] : nodes) {
    if (!names.contains(name)) continue;
    ++count;
    sites.insert(location.site);
  }
  return 2 * count > nodes.size() && sites.size() >= log::kQuorumSize;
}

// Returns the nodes of an earlier set that have been removed. A node with another address is
// another process, which does not answer for the earlier one.
NodeNames list_removed_nodes(const ClusterMap& map, const DataNodeSet& nodes) {
  NodeNames names;
  for (const auto& [name, location] : nodes) {
    const NodeRecord* const node = map.find_node(name);
    if (node == nullptr || node->host != location.host || node->peer_port != location.peer_port)
      names.insert(name);
  }
  return names;
}

// A removed node may still run, and counts as outdated until the operator has said otherwise.
bool has_outdated_majority(const ClusterMap& map, const DataNodeSet& nodes,
                           NodeNames outdated_nodes) {
  outdated_nodes.merge(list_removed_nodes(map, nodes));
  return is_majority(nodes, outdated_nodes);
}

}  // namespace

NodeNames list_data_nodes(const ClusterMap& map) {
  NodeNames names;
  for (const auto& [name, location] : make_current_set(map)) names.insert(name);
  return names;
}

bool is_data_node_majority(const ClusterMap& map, const NodeNames& names) {
  return is_majority(make_current_set(map), names);
}

bool may_confirm_outdated_map(const ClusterMap& map, const NodeNames& outdated_nodes) {
  return is_data_node_majority(map, outdated_nodes) ||
         std::ranges::any_of(read_earlier_sets(map), [&](const DataNodeSet& nodes) {
           return has_outdated_majority(map, nodes, outdated_nodes);
         });
}

void keep_data_node_set(MapEditor& editor) {
  std::vector<DataNodeSet> sets = read_earlier_sets(editor.get_map());
  sets.push_back(make_current_set(editor.get_map()));
  write_earlier_sets(editor, sets);
}

std::set<std::string> list_unconfirmed_removals(const ClusterMap& map) {
  std::set<std::string> descriptions;
  for (const DataNodeSet& nodes : read_earlier_sets(map)) {
    if (!has_outdated_majority(map, nodes, {})) continue;
    for (const std::string& name : list_removed_nodes(map, nodes)) {
      descriptions.insert(fmt::format(
          "{} at {}", name, io::format_endpoint({nodes.at(name).host, nodes.at(name).peer_port})));
    }
  }
  return descriptions;
}

void confirm_removals(MapEditor& editor) {
  std::vector<DataNodeSet> sets = read_earlier_sets(editor.get_map());
  const auto is_stopped = [&editor](const DataNodeSet& nodes) {
    return has_outdated_majority(editor.get_map(), nodes, {});
  };
  if (std::erase_if(sets, is_stopped) > 0) write_earlier_sets(editor, sets);
}

void plan_data_node_set_cleanup(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  std::vector<DataNodeSet> sets = read_earlier_sets(map);
  if (sets.empty()) return;
  NodeNames outdated_nodes = list_data_nodes(map);
  std::erase_if(outdated_nodes, [&view](const std::string& name) {
    return !view.is_copy_outdated(name, kSystemShardId);
  });
  const auto is_unused = [&](const DataNodeSet& nodes) {
    return !has_outdated_majority(map, nodes, outdated_nodes);
  };
  if (std::erase_if(sets, is_unused) > 0) write_earlier_sets(editor, sets);
}

}  // namespace keelkv::control
