// Raises the cluster version in two steps. First the map requires the version, and every node that
// learns this refuses older ones. The version takes effect once each log node has stored the
// requirement, because no older node can then read or write a log.
#pragma once

#include "control/cluster_view.h"
#include "control/planning/map_editor.h"

namespace keelkv::control {

// Gives a new cluster the newest version that all its reachable nodes support.
void set_initial_version(MapEditor& editor, const ClusterView& view);

// Takes the first step, unless a node is unreachable or a process runs an older release.
Status begin_finalization(MapEditor& editor, const ClusterView& view);

// A log node knows only the backup processes that have connected since it started. Fails with a
// message that starts with kBackupCheckProgress until one has been reachable for a whole interval.
inline constexpr std::string_view kBackupCheckProgress = "waiting for backup processes to connect";
Status check_backups_are_known(const ClusterMap& map, const ClusterView& view, MonotonicTime now);

// Returns the version that the log nodes are to store. It trails the requirement until each has
// stored the cluster's ID, because version 3 makes them refuse a directory without one.
ClusterVersion choose_log_node_version(const ClusterMap& map, const ClusterView& view);

// Returns a reachable node of an older release, if no finalization to kOldestClusterVersion has
// begun. This build must not run beside it.
std::optional<std::string> find_unsupported_node(const ClusterMap& map, const ClusterView& view);

std::vector<std::string> list_unreachable_log_nodes(const ClusterMap& map, const ClusterView& view);

// Takes the second step when it is due. Below kOldestClusterVersion, it also takes the first step
// to that version, once all log nodes are reachable and no node of an older release is.
void plan_finalization(MapEditor& editor, const ClusterView& view);

}  // namespace keelkv::control
