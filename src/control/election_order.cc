#include "control/election_order.h"

#include <algorithm>
#include <set>

namespace keelkv::control {
namespace {

using NodeOrder = std::vector<std::string>;

// Above this many primaries on a node, one more matters little and is not worth a quadratic search.
constexpr std::size_t kMaxOptimizedPrimaryCount = 8;

// Assigns the shards of one failed site to successors: a bipartite matching with minimal loads.
class SuccessorAssignment {
 public:
  explicit SuccessorAssignment(std::map<std::string, std::size_t> primary_counts)
      : primary_counts_(std::move(primary_counts)) {}

  // `order` holds the preferred node and then two alternative successors. This call and later ones
  // may swap those two.
  void add_shard(NodeOrder& order) {
    if (primary_counts_[order[2]] < primary_counts_[order[1]]) std::swap(order[1], order[2]);
    const std::size_t limit = primary_counts_[order[1]];
    std::set<std::string> visited_nodes;
    if (limit <= kMaxOptimizedPrimaryCount && !reassign_primary(order[1], limit, visited_nodes) &&
        primary_counts_[order[2]] == limit && reassign_primary(order[2], limit, visited_nodes)) {
      std::swap(order[1], order[2]);
    }
    assign_shard(order);
  }

 private:
  void assign_shard(NodeOrder& order) {
    ++primary_counts_[order[1]];
    shards_by_successor_[order[1]].push_back(&order);
  }

  // Reassigns one shard of `node`, along a path that ends at a node with fewer than `limit`
  // primaries. Returns false if there is no such path.
  bool reassign_primary(const std::string& node, std::size_t limit,
                        std::set<std::string>& visited_nodes) {
    if (!visited_nodes.insert(node).second) return false;
    std::vector<NodeOrder*>& shards = shards_by_successor_[node];
    const auto movable = std::ranges::find_if(shards, [&](const NodeOrder* order) {
      const std::string& alternative = (*order)[2];
      return primary_counts_[alternative] < limit ||
             reassign_primary(alternative, limit, visited_nodes);
    });
    if (movable == shards.end()) return false;
    NodeOrder& order = **movable;
    shards.erase(movable);
    --primary_counts_[order[1]];
    std::swap(order[1], order[2]);
    assign_shard(order);
    return true;
  }

  std::map<std::string, std::size_t> primary_counts_;
  std::map<std::string, std::vector<NodeOrder*>> shards_by_successor_;
};

}  // namespace

std::map<ShardId, std::vector<std::string>> compute_election_orders(const ClusterMap& map) {
  std::map<std::string, std::size_t> preferred_counts;
  for (const auto& [id, shard] : map.shards) ++preferred_counts[shard.preferred_node];

  std::map<ShardId, NodeOrder> orders;
  std::map<std::string, SuccessorAssignment> assignments;  // The key is the failed site.
  for (const auto& [id, shard] : map.shards) {
    std::vector<CopyRecord> copies = shard.copies;
    std::ranges::stable_sort(copies, {}, [&shard](const CopyRecord& copy) {
      return std::pair(copy.node != shard.preferred_node, copy.is_leaving);
    });
    NodeOrder& order = orders[id];
    for (CopyRecord& copy : copies) order.push_back(std::move(copy.node));
    if (order.size() < config::kSiteCount) continue;
    assignments.try_emplace(map.nodes.at(shard.preferred_node).site, preferred_counts)
        .first->second.add_shard(order);
  }
  return orders;
}

bool may_be_controller(const ClusterMap& map, const ClusterView& view, const NodeRecord& self) {
  if (!view.is_available(self.name)) return false;
  if (!map.is_initialized() || map.has_node_at_address(self)) return true;
  // Only a node with the recorded address runs copies of data shards.
  const auto has_other_copy = [&](const auto& entry) {
    return std::ranges::any_of(view.list_copies(entry.first), [&](const LocatedCopy& copy) {
      return copy.node != self.name && view.is_available(copy.node);
    });
  };
  return map.find_node(self.name) != nullptr && std::ranges::none_of(map.shards, has_other_copy);
}

}  // namespace keelkv::control
