#include "control/planning/shard_layout.h"

#include <algorithm>
#include <tuple>

#include "control/election_order.h"
#include "control/planning/draining.h"
#include "control/site_ports.h"

namespace keelkv::control {
namespace {

struct DataNode {
  const NodeRecord* record = nullptr;
  bool is_available = false;
  std::size_t copy_count = 0;
  std::size_t copy_share = 0;  // An equal share of its site's copies, rounded up.
  std::size_t primary_count = 0;
  std::map<std::string, std::size_t> takeover_counts;  // The key is the failed site.
};

class LayoutPlanner {
 public:
  LayoutPlanner(const ClusterMap& map, const ClusterView& view, std::size_t new_shard_count)
      : layouts_(new_shard_count) {
    std::map<std::string, std::size_t> node_counts;
    for (const auto& [name, node] : map.nodes) {
      if (node.role != config::NodeRole::kData) continue;
      nodes_[name] = {.record = &node,
                      .is_available = view.is_available(name) && !is_drained(map, name)};
      node_counts[node.site] += node.is_leaving ? 0 : 1;
      site_primary_counts_[node.site] = 0;
    }
    for (auto& [name, node] : nodes_) {
      const std::size_t node_count = std::max<std::size_t>(node_counts[node.record->site], 1);
      node.copy_share = (map.shards.size() + new_shard_count + node_count - 1) / node_count;
    }
    for (const auto& [id, order] : compute_election_orders(map)) {
      for (const std::string& name : order) ++nodes_.at(name).copy_count;
      DataNode& primary = nodes_.at(order.at(0));
      ++primary.primary_count;
      ++site_primary_counts_[primary.record->site];
      if (order.size() > 1) ++nodes_.at(order[1]).takeover_counts[primary.record->site];
    }
  }

  // Places all primaries, then all successors, and then the remaining copies, so that each pass
  // evens out what the earlier ones have left.
  Result<std::vector<ShardLayout>> plan() {
    for (ShardLayout& layout : layouts_) KEELKV_RETURN_IF_ERROR(place_primary(layout));
    for (ShardLayout& layout : layouts_) KEELKV_RETURN_IF_ERROR(place_successor(layout));
    for (ShardLayout& layout : layouts_) {
      while (layout.nodes.size() < site_primary_counts_.size()) {
        KEELKV_RETURN_IF_ERROR(place_copy(layout, [](const DataNode&) { return 0; }));
      }
    }
    return std::move(layouts_);
  }

 private:
  Status place_primary(ShardLayout& layout) {
    auto& [site, primary_count] = *std::ranges::min_element(
        site_primary_counts_, {}, [](const auto& entry) { return entry.second; });
    ++primary_count;
    layout.primary_site = site;
    KEELKV_ASSIGN_OR_RETURN(DataNode * node, place_copy(layout, [](const DataNode& other) {
                              return other.primary_count;
                            }));
    ++node->primary_count;
    return {};
  }

  Status place_successor(ShardLayout& layout) {
    if (site_primary_counts_.size() == 1) return {};
    const auto get_load_after_failure = [&layout](DataNode& node) {
      return node.primary_count + node.takeover_counts[layout.primary_site];
    };
    KEELKV_ASSIGN_OR_RETURN(DataNode * node, place_copy(layout, get_load_after_failure));
    ++node->takeover_counts[layout.primary_site];
    return {};
  }

  // The first copy goes to the primary's site, and each later one to any site without a copy.
  static bool needs_copy(const ShardLayout& layout, const std::string& site) {
    return layout.nodes.empty() ? site == layout.primary_site : !layout.nodes.contains(site);
  }

  // Prefers an available node with free site ports and below its share of copies, and among those
  // the lowest `get_load`.
  Result<DataNode*> place_copy(ShardLayout& layout, const auto& get_load) {
    const auto get_cost = [&get_load](DataNode& node) {
      const std::size_t excess = std::max(node.copy_count + 1, node.copy_share) - node.copy_share;
      const bool is_full = node.copy_count >= get_port_block_size(node.record->client_port_count);
      return std::tuple(!node.is_available, is_full, excess, get_load(node), node.copy_count);
    };
    DataNode* cheapest = nullptr;
    for (auto& [name, node] : nodes_) {
      const NodeRecord& record = *node.record;
      if (record.is_leaving || node.copy_count >= record.client_port_count ||
          !needs_copy(layout, record.site)) {
        continue;
      }
      if (cheapest == nullptr || get_cost(node) < get_cost(*cheapest)) cheapest = &node;
    }
    if (cheapest == nullptr) return describe_missing_port(layout);
    ++cheapest->copy_count;
    layout.nodes[cheapest->record->site] = cheapest->record->name;
    return cheapest;
  }

  std::unexpected<Error> describe_missing_port(const ShardLayout& layout) const {
    const auto full_site = std::ranges::find_if(
        site_primary_counts_, [&](const auto& entry) { return needs_copy(layout, entry.first); });
    return make_error(ErrorCode::kNoSpace,
                      "no data node in site {} has a free client port; raise client_port_count or "
                      "add a data node",
                      full_site->first);
  }

  std::map<std::string, DataNode> nodes_;
  std::map<std::string, std::size_t> site_primary_counts_;
  std::vector<ShardLayout> layouts_;
};

}  // namespace

Result<std::vector<ShardLayout>> plan_shard_layouts(const ClusterMap& map, const ClusterView& view,
                                                    std::size_t shard_count) {
  return LayoutPlanner(map, view, shard_count).plan();
}

}  // namespace keelkv::control
