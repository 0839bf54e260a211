#include <gtest/gtest.h>

#include "control/planning/upgrading.h"

namespace keelkv::control {
namespace {

TEST(LogNodeVersionTest, TrailsRequirementUntilAllHaveClusterId) {
  ClusterMap map;
  map.apply_change(NodeRecord{.name = "data-a1", .role = config::NodeRole::kData});
  for (const char* name : {"log-a1", "log-b1"})
    map.apply_change(NodeRecord{.name = name, .role = config::NodeRole::kLog});
  map.apply_change(make_version_entry(kVersionKey, ClusterVersion::k2));
  map.apply_change(make_version_entry(kRequiredVersionKey, ClusterVersion::k3));
  ClusterView view;
  view.nodes["log-a1"].cluster_id = "id";
  EXPECT_EQ(choose_log_node_version(map, view), ClusterVersion::k2);
  view.nodes["log-b1"].cluster_id = "id";
  EXPECT_EQ(choose_log_node_version(map, view), ClusterVersion::k3);

  view.nodes["log-b1"].cluster_id.clear();
  view.nodes["log-a1"].stored_version = ClusterVersion::k3;
  EXPECT_EQ(choose_log_node_version(map, view), ClusterVersion::k3);
}

}  // namespace
}  // namespace keelkv::control
