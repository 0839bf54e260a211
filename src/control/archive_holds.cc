#include "control/archive_holds.h"

#include <algorithm>

namespace keelkv::control {
namespace {

constexpr Lsn kNoLsn = ~Lsn{0};

Lsn get_unarchived_lsn(const NodeView& node, ShardId shard_id) {
  const auto item = node.unarchived_lsns.find(shard_id);
  return node.is_reachable && item != node.unarchived_lsns.end() ? item->second : kNoLsn;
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
  const Lsn lsn = get_unarchived_lsn(view.get_node(node), log.id);
  return std::ranges::all_of(log.nodes, [&](const std::string& member) {
    return member == node || get_unarchived_lsn(view.get_node(member), log.id) > lsn;
  });
}

}  // namespace keelkv::control
