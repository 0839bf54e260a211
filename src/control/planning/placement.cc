#include "control/planning/placement.h"

#include <algorithm>

#include "control/planning/draining.h"
#include "control/shard_ids.h"

namespace keelkv::control {
namespace {

using config::NodeRole;

// A bulk load grows a shard for about this long, and faster than snapshots trim its log.
constexpr std::uint64_t kLogGrowthSeconds = 600;

// Returns the node of `site` that passes `is_candidate` and has the lowest `get_cost`, or nullptr.
const NodeRecord* find_cheapest_node(const ClusterMap& map, const std::string& site,
                                     const auto& is_candidate, const auto& get_cost) {
  const NodeRecord* cheapest = nullptr;
  for (const auto& [name, node] : map.nodes) {
    if (node.site != site || node.is_leaving || !is_candidate(node)) continue;
    if (cheapest == nullptr || get_cost(node) < get_cost(*cheapest)) cheapest = &node;
  }
  return cheapest;
}

std::uint64_t get_largest_size(const ClusterView& view, ShardId shard_id,
                               std::uint64_t CopyStatus::* size) {
  std::uint64_t largest = 0;
  for (const LocatedCopy& copy : view.list_copies(shard_id)) {
    largest = std::max(largest, copy.status->*size);
  }
  return largest;
}

std::uint64_t estimate_copy_bytes(const ClusterView& view, ShardId shard_id) {
  std::uint64_t largest = 0;
  for (const LocatedCopy& copy : view.list_copies(shard_id)) {
    largest = std::max(largest, view.estimate_copy_bytes(*copy.status));
  }
  return largest;
}

}  // namespace

Placement::Placement(MapEditor& editor, const ClusterView& view)
    : editor_(editor), map_(editor.get_map()), view_(view) {
  for (const auto& [id, shard] : map_.shards) {
    for (const CopyRecord& copy : shard.copies) count_copy(shard, copy);
  }
  for (const auto& [id, log] : map_.logs) {
    // The system log is small, and would skew the counts.
    if (id != kSystemShardId) {
      for (const std::string& node : log.nodes) count_log_member(id, node);
    }
    if (log.incoming_node.empty()) continue;
    count_log_member(id, log.incoming_node);
    ++totals_[log.incoming_node].incoming_count;
  }
  // A disk does not yet show the members that are arriving or being refilled.
  for (const auto& [name, node] : map_.nodes) {
    const NodeView& status = view.get_node(name);
    std::uint64_t& size_bytes = totals_[name].size_bytes;
    size_bytes = status.disk_used_bytes + size_bytes - std::min(size_bytes, status.stored_bytes);
  }
}

Status Placement::add_shard(const ShardLayout& layout,
                            const std::vector<SlotRange>& initial_slots) {
  ShardRecord shard{.initial_slots = initial_slots, .slots = initial_slots};
  shard.preferred_node = layout.nodes.at(layout.primary_site);
  for (const auto& [site, node] : layout.nodes) {
    shard.copies.push_back(make_copy(map_.nodes.at(node)));
  }
  KEELKV_RETURN_IF_ERROR(insert_shard(shard));
  for (const CopyRecord& copy : shard.copies) count_copy(shard, copy);
  return {};
}

Status Placement::replace_uncreated_shard(ShardId shard_id) {
  ShardRecord shard = map_.shards.at(shard_id);
  KEELKV_RETURN_IF_ERROR(insert_shard(shard));
  for (const std::string& node : map_.logs.at(shard_id).nodes) --totals_[node].item_count;
  editor_.apply_change(EraseShard{shard_id});
  return {};
}

Status Placement::insert_shard(ShardRecord& shard) {
  KEELKV_RETURN_IF_ERROR(skip_lost_shard_ids(editor_));
  ClusterRecord cluster = map_.cluster;
  shard.id = cluster.next_shard_id++;
  LogRecord log{.id = shard.id};
  for (const std::string& site : list_sites(map_, NodeRole::kLog)) {
    KEELKV_RETURN_IF_ERROR(place_log_member(log, site));
  }
  for (const std::string& node : log.nodes) ++totals_[node].item_count;
  editor_.apply_change(cluster);
  editor_.apply_change(shard);
  editor_.apply_change(log);
  return {};
}

bool Placement::can_receive_copy(const NodeRecord& node, const ShardRecord& shard) const {
  return shard.find_copy(node.name) == nullptr && has_free_port(node) &&
         can_receive(node, NodeRole::kData, estimate_copy_bytes(view_, shard.id));
}

bool Placement::can_receive_log(const NodeRecord& node, ShardId shard_id) const {
  return std::ranges::count(map_.logs.at(shard_id).nodes, node.name) == 0 &&
         can_receive(node, NodeRole::kLog, estimate_required_bytes(node, shard_id));
}

bool Placement::can_sustain_log(const NodeRecord& node, ShardId shard_id) const {
  const std::uint64_t growth_bytes =
      kLogGrowthSeconds *
      (totals_.at(node.name).log_bytes_per_second + get_log_bytes_per_second(shard_id));
  return can_receive(node, NodeRole::kLog, estimate_required_bytes(node, shard_id) + growth_bytes);
}

const NodeRecord* Placement::find_copy_destination(const std::string& site,
                                                   const ShardRecord& shard) const {
  return find_cheapest_node(
      map_, site, [&](const NodeRecord& node) { return can_receive_copy(node, shard); },
      [this](const NodeRecord& node) { return totals_.at(node.name).item_count; });
}

const NodeRecord* Placement::find_log_destination(const std::string& site, ShardId shard_id) const {
  return find_cheapest_node(
      map_, site, [&](const NodeRecord& node) { return can_receive_log(node, shard_id); },
      [this](const NodeRecord& node) { return get_log_node_cost(node); });
}

bool Placement::has_incoming_transfer(const std::string& site, NodeRole role) const {
  return std::ranges::any_of(map_.nodes, [&](const auto& entry) {
    const auto& [name, node] = entry;
    return node.site == site && node.role == role && !node.is_leaving && view_.is_available(name) &&
           totals_.at(name).incoming_count > 0;
  });
}

void Placement::move_copy(ShardId shard_id, const std::string& source_node,
                          const NodeRecord& destination) {
  ShardRecord shard = map_.shards.at(shard_id);
  std::ranges::find(shard.copies, source_node, &CopyRecord::node)->is_leaving = true;
  if (shard.preferred_node == source_node) shard.preferred_node = destination.name;
  shard.copies.push_back(make_copy(destination));
  count_copy(shard, shard.copies.back());
  editor_.apply_change(shard);
}

void Placement::move_log_member(ShardId shard_id, const NodeRecord& destination) {
  LogRecord log = map_.logs.at(shard_id);
  log.incoming_node = destination.name;
  count_log_member(shard_id, destination.name);
  ++totals_[destination.name].incoming_count;
  editor_.apply_change(log);
}

std::uint64_t Placement::get_memory_bytes(ShardId shard_id) const {
  return get_largest_size(view_, shard_id, &CopyStatus::memory_bytes);
}

std::uint64_t Placement::estimate_member_bytes(ShardId shard_id) const {
  return get_largest_size(view_, shard_id, &CopyStatus::log_bytes) + get_memory_bytes(shard_id);
}

std::uint64_t Placement::estimate_required_bytes(const NodeRecord& node, ShardId shard_id) const {
  return estimate_member_bytes(shard_id) +
         std::max(totals_.at(node.name).max_snapshot_bytes, get_memory_bytes(shard_id));
}

std::uint64_t Placement::get_log_bytes_per_second(ShardId shard_id) const {
  const auto rate = view_.log_bytes_per_second.find(shard_id);
  return rate == view_.log_bytes_per_second.end() ? 0 : rate->second;
}

void Placement::count_log_member(ShardId shard_id, const std::string& node) {
  NodeTotals& totals = totals_[node];
  ++totals.item_count;
  totals.size_bytes += estimate_member_bytes(shard_id);
  totals.max_snapshot_bytes = std::max(totals.max_snapshot_bytes, get_memory_bytes(shard_id));
  totals.log_bytes_per_second += get_log_bytes_per_second(shard_id);
}

void Placement::count_copy(const ShardRecord& shard, const CopyRecord& copy) {
  NodeTotals& totals = totals_[copy.node];
  totals.port_indexes.insert(copy.port_index);
  totals.size_bytes += estimate_copy_bytes(view_, shard.id);
  if (copy.is_leaving) return;
  ++totals.item_count;
  if (shard.state == ShardState::kCreating) return;
  const CopyStatus* status = view_.find_copy(copy.node, shard.id);
  if (status == nullptr || status->role == CopyRole::kLoading) ++totals.incoming_count;
}

bool Placement::can_receive(const NodeRecord& node, NodeRole role, std::uint64_t size_bytes) const {
  const NodeTotals& totals = totals_.at(node.name);
  const double limit_bytes = kMaxFillRatio * view_.get_node(node.name).capacity_bytes;
  return node.role == role && !node.is_leaving && view_.is_available(node.name) &&
         !is_drained(map_, node.name) && totals.incoming_count < kMaxIncomingTransfersPerNode &&
         totals.size_bytes + size_bytes <= limit_bytes;
}

std::pair<bool, std::size_t> Placement::get_log_node_cost(const NodeRecord& node) const {
  return {!view_.get_node(node.name).keeps_up() || is_drained(map_, node.name),
          totals_.at(node.name).item_count};
}

bool Placement::has_free_port(const NodeRecord& node) const {
  return totals_.at(node.name).port_indexes.size() < node.client_port_count;
}

CopyRecord Placement::make_copy(const NodeRecord& node) const {
  CopyRecord copy{.node = node.name};
  for (const std::uint16_t used_index : totals_.at(node.name).port_indexes) {
    if (used_index == copy.port_index) ++copy.port_index;
  }
  return copy;
}

Status Placement::place_log_member(LogRecord& log, const std::string& site) const {
  const NodeRecord* node = find_cheapest_node(
      map_, site,
      [this](const NodeRecord& candidate) {
        return candidate.role == NodeRole::kLog && view_.is_available(candidate.name);
      },
      [this](const NodeRecord& candidate) { return get_log_node_cost(candidate); });
  if (node == nullptr) {
    return make_error(ErrorCode::kUnavailable,
                      "a new shard needs a reachable log node in every site, and site {} has none",
                      site);
  }
  log.nodes.push_back(node->name);
  return {};
}

std::set<std::string> list_sites(const ClusterMap& map, NodeRole role) {
  std::set<std::string> sites;
  for (const auto& [name, node] : map.nodes) {
    if (node.role == role) sites.insert(node.site);
  }
  return sites;
}

}  // namespace keelkv::control
