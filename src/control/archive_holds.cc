#include "control/archive_holds.h"

#include <algorithm>

#include "log/protocol/membership.h"

namespace keelkv::control {
namespace {

constexpr Lsn kNoLsn = ~Lsn{0};

Lsn get_unarchived_lsn(const NodeView& node, ShardId shard_id) {
  const auto item = node.unarchived_lsns.find(shard_id);
  return node.is_reachable && item != node.unarchived_lsns.end() ? item->second : kNoLsn;
}

// Returns whether the node's member of the log begins after an entry that an archive needs.
bool lacks_unarchived_entry(const NodeView& node, ShardId shard_id) {
  return node.is_reachable &&
         std::ranges::any_of(node.archive_holds, [shard_id](const log::ArchiveHold& hold) {
           return hold.archived_lsns.contains(shard_id);
         });
}

}  // namespace

std::vector<log::ArchiveHold> list_archive_holds(const ClusterView& view) {
  std::vector<log::ArchiveHold> records;
  for (const auto& [name, node] : view.nodes) {
    if (node.is_reachable) std::ranges::copy(node.archive_holds, std::back_inserter(records));
  }
  return log::find_active_holds(std::move(records));
}

bool is_trim_held(const ClusterView& view, ShardId shard_id) {
  return std::ranges::any_of(view.nodes, [shard_id](const auto& item) {
    return get_unarchived_lsn(item.second, shard_id) != kNoLsn;
  });
}

bool is_last_holder(const ClusterView& view, const LogRecord& log, const std::string& node) {
  const NodeView& holder = view.get_node(node);
  return std::ranges::all_of(log.nodes, [&](const std::string& member) {
    if (member == node) return true;
    const NodeView& other = view.get_node(member);
    // A new controller has no earlier status of an unreachable node.
    if (!holder.is_reachable) return lacks_unarchived_entry(other, log.id);
    return get_unarchived_lsn(other, log.id) > get_unarchived_lsn(holder, log.id);
  });
}

std::optional<ShardId> find_needed_removed_log(const ClusterMap& map, const ClusterView& view,
                                               const std::string& node) {
  std::map<ShardId, std::set<std::string_view>> other_sites;
  for (const auto& [name, record] : map.nodes) {
    const NodeView& other = view.get_node(name);
    if (!other.is_reachable) continue;
    for (const ShardId id : other.held_logs) {
      if (map.logs.contains(id)) continue;
      std::set<std::string_view>& sites = other_sites[id];
      if (name != node) sites.insert(record.site);
    }
  }
  const NodeView& holder = view.get_node(node);
  const NodeRecord& record = map.nodes.at(node);
  for (const auto& [id, sites] : other_sites) {
    const bool may_have_log = holder.is_reachable ? std::ranges::count(holder.held_logs, id) > 0
                                                  : record.role == config::NodeRole::kLog;
    if (may_have_log && !sites.contains(record.site) && sites.size() < log::kQuorumSize) return id;
  }
  return std::nullopt;
}

}  // namespace keelkv::control
