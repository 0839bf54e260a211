#include "control/planning/upgrading.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/release.h"

namespace keelkv::control {

void set_initial_version(MapEditor& editor, const ClusterView& view) {
  ClusterVersion version = kNewestClusterVersion;
  for (const auto& [name, node] : view.nodes) {
    if (node.is_reachable) version = std::min(version, node.supported_version);
  }
  editor.apply_change(make_version_entry(kRequiredVersionKey, version));
  editor.apply_change(make_version_entry(kVersionKey, version));
}

Status begin_finalization(MapEditor& editor, const ClusterView& view) {
  if (editor.get_map().get_required_version() >= kNewestClusterVersion) return {};
  std::set<std::string> outdated_names;
  for (const auto& [name, record] : editor.get_map().nodes) {
    const NodeView& node = view.get_node(name);
    if (!node.is_reachable) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node {} is unreachable; start or remove it before finalizing", name);
    }
    if (node.supported_version < kNewestClusterVersion) outdated_names.insert(name);
    // A node's own report is more recent than its handshakes.
    for (const std::string& peer : node.outdated_peers) {
      if (!editor.get_map().nodes.contains(peer)) outdated_names.insert(peer);
    }
  }
  if (!outdated_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "upgrade these processes to release {} before finalizing: {}", get_release(),
                      fmt::join(outdated_names, ", "));
  }
  editor.apply_change(make_version_entry(kRequiredVersionKey, kNewestClusterVersion));
  return {};
}

Status check_backups_are_known(const ClusterMap& map, const ClusterView& view, MonotonicTime now) {
  constexpr Duration kDetectionTime = 35s;  // A backup connects at least every 30 s.
  const auto has_detected_backups = [&](const auto& entry) {
    const NodeView& node = view.get_node(entry.first);
    return entry.second.role == config::NodeRole::kLog && node.is_reachable &&
           now - node.change_time >= kDetectionTime;
  };
  if (std::ranges::any_of(map.nodes, has_detected_backups)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}, for up to {} s after a restart; --without-backup skips this",
                    kBackupCheckProgress, kDetectionTime / 1s);
}

ClusterVersion choose_log_node_version(const ClusterMap& map, const ClusterView& view) {
  const ClusterVersion version = map.get_required_version();
  bool have_cluster_id = true;
  for (const auto& [name, record] : map.nodes) {
    if (record.role != config::NodeRole::kLog) continue;
    const NodeView& node = view.get_node(name);
    if (node.stored_version >= version) return version;
    have_cluster_id &= !node.cluster_id.empty();
  }
  return have_cluster_id ? version : map.get_version();
}

std::optional<std::string> find_unsupported_node(const ClusterMap& map, const ClusterView& view) {
  if (map.get_required_version() >= kOldestClusterVersion) return std::nullopt;
  std::optional<std::string> old_name;
  for (const auto& [name, node] : view.nodes) {
    if (node.stored_version >= kOldestClusterVersion) return std::nullopt;
    if (node.is_reachable && node.supported_version < kNewestClusterVersion) old_name = name;
  }
  return old_name;
}

std::vector<std::string> list_unreachable_log_nodes(const ClusterMap& map,
                                                    const ClusterView& view) {
  std::vector<std::string> names;
  for (const auto& [name, record] : map.nodes) {
    if (record.role == config::NodeRole::kLog && !view.get_node(name).is_reachable)
      names.push_back(name);
  }
  return names;
}

void plan_finalization(MapEditor& editor, const ClusterView& view) {
  const ClusterMap& map = editor.get_map();
  // A forced recovery of the system shard can lose the requirement that the log nodes have stored.
  for (const auto& [name, node] : view.nodes) {
    if (node.stored_version > map.get_required_version()) {
      editor.apply_change(make_version_entry(kRequiredVersionKey, node.stored_version));
    }
  }
  if (map.get_required_version() < kOldestClusterVersion &&
      list_unreachable_log_nodes(map, view).empty() && !find_unsupported_node(map, view)) {
    editor.apply_change(make_version_entry(kRequiredVersionKey, kOldestClusterVersion));
  }
  const ClusterVersion version = map.get_required_version();
  const auto has_stored_version = [&](const auto& entry) {
    return entry.second.role != config::NodeRole::kLog ||
           view.get_node(entry.first).stored_version >= version;
  };
  if (version > map.get_version() && std::ranges::all_of(map.nodes, has_stored_version)) {
    if (version >= ClusterVersion::k4 && map.get_version() < ClusterVersion::k4)
      editor.apply_change(make_version_entry(kPreviousVersionKey, map.get_version()));
    editor.apply_change(make_version_entry(kVersionKey, version));
  }
}

}  // namespace keelkv::control
