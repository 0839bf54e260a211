#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "control/data_node_sets.h"
#include "control/planning/map_requests.h"
#include "control/planning/placement.h"
#include "control/planning/resharding.h"
#include "control/planning/slot_repair.h"
#include "control/shard_ids.h"
#include "unit/control/model_cluster.h"

namespace keelkv::control {
namespace {

using testing::HasSubstr;

// Holds at every step, also in the middle of repairs and moves.
void expect_valid_map(const ClusterMap& map) {
  std::set<std::pair<std::string, std::uint16_t>> ports;
  SlotSet slots;
  std::size_t slot_count = 0;
  for (const auto& [id, shard] : map.shards) {
    std::multiset<std::string> sites;
    std::set<std::string> nodes;
    for (const CopyRecord& copy : shard.copies) {
      ASSERT_TRUE(map.nodes.contains(copy.node));
      EXPECT_TRUE(ports.emplace(copy.node, copy.port_index).second);
      EXPECT_TRUE(nodes.insert(copy.node).second);
      if (!copy.is_leaving) sites.insert(map.nodes.at(copy.node).site);
    }
    EXPECT_THAT(sites, testing::ElementsAre("a", "b", "c"));
    ASSERT_NE(shard.find_copy(shard.preferred_node), nullptr);
    EXPECT_FALSE(shard.find_copy(shard.preferred_node)->is_leaving);
    EXPECT_GE(list_log_addresses(map, map.logs.at(id)).size(), log::kMemberCount);
    slots |= make_slot_set(shard.slots);
    slot_count += count_slots(shard.slots);
  }
  EXPECT_TRUE(slots.all());
  EXPECT_EQ(slot_count, kSlotCount);
}

void expect_converged(ModelCluster& cluster) {
  ASSERT_TRUE(cluster.run_until_idle());
  expect_valid_map(cluster.map);
  EXPECT_FALSE(is_resharding(cluster.map));
  EXPECT_FALSE(cluster.map.cluster.is_rebalancing);
  for (const auto& [id, shard] : cluster.map.shards) {
    EXPECT_EQ(shard.copies.size(), config::kSiteCount);
    EXPECT_EQ(cluster.get_primary(id), shard.preferred_node);
    EXPECT_EQ(cluster.get_owned_slots(id), make_slot_set(shard.slots));
  }
}

std::string get_error(ModelCluster& cluster, const MapRequest& request) {
  const ClusterMap before = cluster.map;
  const Status status = cluster.submit_request(request);
  EXPECT_EQ(cluster.map, before);
  return status ? "no error" : status.error().message;
}

TEST(Planner, InitialPlacementIsEven) {
  ModelCluster cluster(72, 3);
  expect_converged(cluster);
  EXPECT_EQ(cluster.get_primary(0), "data-a1");
  EXPECT_EQ(cluster.map.shards.at(0).find_copy("data-a1")->port_index, 0);
  for (const auto& [name, node] : cluster.map.nodes) {
    const bool is_data_node = node.role == config::NodeRole::kData;
    EXPECT_EQ(is_data_node ? cluster.count_copies(name) : cluster.count_log_members(name), 24U);
    EXPECT_EQ(cluster.count_primaries(name), is_data_node ? 8U : 0U) << name;
  }
}

// Reshards from two shards to three, and lets each test roll one log back.
class LostSlotMoves : public testing::Test {
 protected:
  LostSlotMoves() {
    EXPECT_TRUE(cluster_.submit_request(SetShardCount{3}));
    while (cluster_.map.slot_moves.empty()) cluster_.run_step();
    early_map_ = cluster_.map;
    expect_converged(cluster_);
    final_map_ = cluster_.map;
    cluster_.has_lost_moves = true;
  }

  void roll_back_shard(ShardId id) {
    cluster_.set_owned_slots(id, make_slot_set(early_map_.shards.at(id).slots), 0);
  }

  ModelCluster cluster_{2, 1};
  ClusterMap early_map_;
  ClusterMap final_map_;
};

TEST_F(LostSlotMoves, SourceGivesUpTheSlotsAgain) {
  roll_back_shard(0);
  expect_converged(cluster_);
  EXPECT_EQ(cluster_.map, final_map_);
}

TEST_F(LostSlotMoves, TargetTakesTheSlotsAgain) {
  roll_back_shard(2);
  expect_converged(cluster_);
  EXPECT_EQ(cluster_.map, final_map_);
}

TEST_F(LostSlotMoves, MapFollowsTheShards) {
  cluster_.map = early_map_;
  expect_converged(cluster_);
  EXPECT_EQ(cluster_.map.shards, final_map_.shards);
  EXPECT_GE(cluster_.map.cluster.next_move_id, final_map_.cluster.next_move_id);
}

TEST_F(LostSlotMoves, TargetKeepsTheSlotsIfTheMapAndTheSourceAreRolledBack) {
  cluster_.map = early_map_;
  roll_back_shard(0);
  expect_converged(cluster_);
  EXPECT_EQ(cluster_.map.shards, final_map_.shards);
}

TEST_F(LostSlotMoves, SlotsOfAForgottenShardStayWithoutOwner) {
  cluster_.map = early_map_;
  cluster_.map.slot_moves.clear();
  cluster_.map.apply_change(EraseShard{2});
  cluster_.map.cluster.next_shard_id = cluster_.map.cluster.target_shard_count = 2;
  cluster_.view.nodes.at("log-a1").stored_logs = {0, 1, 2};
  ASSERT_TRUE(cluster_.run_until_idle());
  EXPECT_EQ(cluster_.get_owned_slots(0), make_slot_set(final_map_.shards.at(0).slots));
  EXPECT_THAT(get_error(cluster_, SetShardCount{3}), HasSubstr("reuse log 2"));
}

TEST_F(LostSlotMoves, RecoveredMapWaitsForShardWithoutSlots) {
  ClusterMap map = early_map_;
  map.slot_moves.clear();
  map.cluster.next_move_id = final_map_.cluster.next_move_id;
  map.apply_change(make_unverified_slots_entry());
  for (auto& [name, node] : cluster_.view.nodes) node.copies.erase(2);
  for (const ShardState state : {ShardState::kCreating, ShardState::kActive}) {
    map.shards.at(2).state = state;
    map.cluster.target_shard_count = state == ShardState::kCreating ? 3 : 2;
    for (const MapChange& change :
         plan_map_changes(map, {cluster_.view, cluster_.settings, cluster_.now}))
      map.apply_change(change);
    ASSERT_TRUE(map.shards.contains(2));
    EXPECT_TRUE(list_unverified_slots(map, cluster_.view).all());
  }
}

TEST(Planner, RecoveredMapReplacesNoUncreatedShard) {
  ModelCluster cluster(1, 2);
  ASSERT_TRUE(cluster.submit_request(SetShardCount{2}));
  ClusterMap map = cluster.map;
  map.shards.at(1).state = ShardState::kCreating;
  map.apply_change(make_unverified_slots_entry());
  for (const std::string& node : map.logs.at(1).nodes) cluster.set_reachable(node, false);
  for (const MapChange& change :
       plan_map_changes(map, {cluster.view, cluster.settings, cluster.now + 1h}))
    EXPECT_FALSE(std::holds_alternative<EraseShard>(change));
}

TEST(Planner, RecoveredMapAddsNoShardBeforeEveryLogNodeHasReported) {
  ModelCluster cluster(1, 2);
  cluster.set_reachable("log-a2", false);
  cluster.map.apply_change(make_unverified_slots_entry());
  cluster.run_for(3s);
  ASSERT_FALSE(has_unverified_slots(cluster.map));
  EXPECT_THAT(get_error(cluster, SetShardCount{2}), HasSubstr("log node log-a2"));
  cluster.set_reachable("log-a2", true);
  cluster.run_for(1s);
  cluster.set_reachable("log-a2", false);
  EXPECT_TRUE(cluster.submit_request(SetShardCount{2}));
}

constexpr std::uint64_t kForcedEpoch = std::uint64_t{1} << 50;

void record_recovery(ModelCluster& cluster, Epoch epoch) {
  for (const MapChange& change : plan_recovery_record(cluster.map, epoch))
    cluster.map.apply_change(change);
  EXPECT_TRUE(has_unverified_slots(cluster.map));
  EXPECT_TRUE(plan_recovery_record(cluster.map, epoch + 1).empty());
  cluster.run_for(3s);
}

TEST(Planner, RecoveredMapKeepsLogsOfSkippedIdsUntilTheyAreAbandoned) {
  ModelCluster lost_branch(1, 1);
  record_recovery(lost_branch, kForcedEpoch);
  ASSERT_TRUE(lost_branch.submit_request(SetShardCount{2}));
  const ShardId lost_id = lost_branch.map.shards.rbegin()->first;

  // The new ID is below `lost_id` for some epochs, and above it for others.
  for (std::uint64_t offset = 1; offset < 10; ++offset) {
    ModelCluster cluster(1, 1);
    record_recovery(cluster, kForcedEpoch + offset);
    ASSERT_TRUE(cluster.submit_request(SetShardCount{2}));
    cluster.view.nodes.at("log-a1").stored_logs = {0, 1, lost_id};
    EXPECT_EQ(list_unknown_logs(cluster.map, cluster.view), (std::set<ShardId>{1, lost_id}));
    MapEditor editor(cluster.map);
    ASSERT_TRUE(abandon_shard(editor, cluster.view, 1));
    ASSERT_TRUE(abandon_shard(editor, cluster.view, lost_id));
    EXPECT_TRUE(list_unknown_logs(editor.get_map(), cluster.view).empty());
    EXPECT_LT(editor.get_changes().size(), 10);
  }
}

TEST(Planner, RecoveredMapFollowsMovedLog) {
  ModelCluster cluster(1, 2);
  ClusterMap& map = cluster.map;
  map.apply_change(make_unverified_slots_entry());
  map.logs.at(0).nodes = {"log-a1", "log-b1", "log-c1"};
  for (auto& [name, node] : cluster.view.nodes) {
    node.stored_logs.assign(name == "log-a2" ? 1 : 0, 0);
    if (node.copies.contains(0)) node.copies[0] = {};
  }
  EXPECT_FALSE(is_log_deleted(map, cluster.view, 0));
  for (const MapChange& change :
       plan_map_changes(map, {cluster.view, cluster.settings, cluster.now}))
    map.apply_change(change);
  EXPECT_EQ(map.logs.at(0).nodes.front(), "log-a2");
}

TEST(Planner, OldMapIsRaisedOnlyWithAllLogNodesAndWithoutOldNodes) {
  ModelCluster cluster(1, 1);
  ClusterMap& map = cluster.map;
  for (const std::string_view key : {kVersionKey, kRequiredVersionKey})
    map.apply_change(make_version_entry(key, ClusterVersion::k2));
  const auto apply_plan = [&] {
    for (const MapChange& change :
         plan_map_changes(map, {cluster.view, cluster.settings, cluster.now}))
      map.apply_change(change);
    return std::pair(map.get_required_version(), map.get_version());
  };
  EXPECT_THAT(get_error(cluster, SetShardCount{2}), HasSubstr("start every log node"));
  cluster.set_reachable("log-c1", false);
  EXPECT_EQ(apply_plan(), std::pair(ClusterVersion::k2, ClusterVersion::k2));
  cluster.set_reachable("log-c1", true);
  cluster.view.nodes.at("data-c1").supported_version = ClusterVersion::k3;
  EXPECT_EQ(apply_plan(), std::pair(ClusterVersion::k2, ClusterVersion::k2));
  cluster.set_reachable("data-c1", false);
  EXPECT_EQ(apply_plan(), std::pair(ClusterVersion::k3, ClusterVersion::k2));
  for (const char* name : {"log-a1", "log-b1", "log-c1"})
    cluster.view.nodes.at(name).stored_version = ClusterVersion::k3;
  EXPECT_EQ(apply_plan(), std::pair(ClusterVersion::k3, ClusterVersion::k3));
}

TEST(Planner, NodesThatMissedAChangeOfTheDataNodesRemainAMajority) {
  ModelCluster cluster(1, 1);
  for (const char* node : {"data-a1", "data-b1"}) cluster.set_reachable(node, false);
  for (const char* node : {"data-a2", "data-b2"}) {
    cluster.set_reachable(node, true);
    ASSERT_TRUE(cluster.submit_request(AddNode{ModelCluster::make_node(node)}));
  }
  cluster.run_until_idle();
  EXPECT_TRUE(may_confirm_outdated_map(cluster.map, {"data-a1", "data-b1"}));
  EXPECT_FALSE(may_confirm_outdated_map(cluster.map, {"data-a1"}));

  ASSERT_TRUE(cluster.submit_request(RemoveNode{"data-a1"}));
  cluster.run_until_idle();
  ASSERT_FALSE(cluster.map.nodes.contains("data-a1"));
  EXPECT_TRUE(may_confirm_outdated_map(cluster.map, {"data-b1"}));

  cluster.set_reachable("data-b1", true);
  expect_converged(cluster);
  EXPECT_FALSE(may_confirm_outdated_map(cluster.map, {"data-b1"}));
}

TEST(Planner, RemovedMajorityCountsAsRunningUntilTheOperatorConfirmsItsStop) {
  ModelCluster cluster(1, 1);
  for (const char* node : {"data-a1", "data-b1"}) cluster.set_reachable(node, false);
  for (const char* node : {"data-a2", "data-b2"}) {
    cluster.set_reachable(node, true);
    ASSERT_TRUE(cluster.submit_request(AddNode{ModelCluster::make_node(node)}));
  }
  // A confirmation before the removal says nothing about these nodes.
  ASSERT_TRUE(cluster.submit_request(ConfirmRemovals{}));
  for (const char* node : {"data-a1", "data-b1"})
    ASSERT_TRUE(cluster.submit_request(RemoveNode{node}));
  cluster.run_until_idle();
  EXPECT_TRUE(may_confirm_outdated_map(cluster.map, {}));
  EXPECT_EQ(list_unconfirmed_removals(cluster.map).size(), 2U);

  ASSERT_TRUE(cluster.submit_request(ConfirmRemovals{}));
  EXPECT_FALSE(may_confirm_outdated_map(cluster.map, {}));
}

TEST(Planner, ShortOutageMovesNothing) {
  ModelCluster cluster(12, 2);
  const ClusterMap before = cluster.map;
  for (const char* node : {"data-a1", "log-a1"}) cluster.set_reachable(node, false);
  cluster.run_for(4s);
  for (const char* node : {"data-a1", "log-a1"}) cluster.set_reachable(node, true);
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.count_primaries("data-a1"), 0U) << "spread_primaries_after has not passed";
  expect_converged(cluster);
  EXPECT_EQ(cluster.map, before);
}

TEST(Planner, NewControllerDoesNotCountEarlierSilence) {
  ModelCluster cluster(6, 2);
  cluster.set_reachable("data-a1", false);
  const MonotonicTime later = cluster.now + 1h;
  EXPECT_TRUE(
      plan_map_changes(cluster.map, {cluster.view, cluster.settings, later, later}).empty());
  EXPECT_FALSE(plan_map_changes(cluster.map, {cluster.view, cluster.settings, later}).empty());
}

TEST(Planner, DeadNodesAreReplacedInTheirSiteAndRefilledLater) {
  ModelCluster cluster(24, 2);
  for (const char* node : {"data-a1", "log-b1"}) cluster.set_reachable(node, false);
  cluster.run_for(cluster.settings.replace_node_after);
  EXPECT_EQ(cluster.count_copies("data-a2"), 12 + kMaxIncomingTransfersPerNode);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.count_copies("data-a1"), 0U);
  EXPECT_EQ(cluster.count_copies("data-a2"), 24U);
  EXPECT_EQ(cluster.count_log_members("log-b2"), 24U);
  EXPECT_EQ(cluster.map.logs.at(kSystemShardId).nodes[1], "log-b2");

  for (const char* node : {"data-a1", "log-b1"}) cluster.set_reachable(node, true);
  expect_converged(cluster);
  EXPECT_EQ(cluster.count_copies("data-a1"), 12U);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 12U);
  EXPECT_EQ(cluster.count_primaries("data-a1"), 4U);
}

TEST(Planner, ReplacementNeverOverfillsANode) {
  ModelCluster cluster(4, 2);
  for (ShardId id = 0; id < 4; ++id) cluster.memory_bytes[id] = ModelCluster::kCapacityBytes / 4;
  cluster.set_reachable("data-a1", false);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.count_copies("data-a2"), 3U);
}

TEST(Planner, RemovedNodeKeepsItsCopyUntilTheReplacementServes) {
  ModelCluster cluster(12, 2);
  for (const char* node : {"data-a1", "log-a1"})
    ASSERT_TRUE(cluster.submit_request(RemoveNode{node}));
  for (int step = 0; step < 100; ++step) {
    cluster.run_step();
    for (const auto& [id, shard] : cluster.map.shards) {
      const auto is_serving = [&](const CopyRecord& copy) {
        const CopyStatus* status = cluster.view.find_copy(copy.node, shard.id);
        return status != nullptr && status->role != CopyRole::kLoading;
      };
      ASSERT_GE(std::ranges::count_if(shard.copies, is_serving), 3);
      ASSERT_NE(shard.find_copy(cluster.get_primary(id)), nullptr);
    }
  }
  EXPECT_FALSE(cluster.map.nodes.contains("data-a1"));
  EXPECT_FALSE(cluster.map.nodes.contains("log-a1"));
  expect_converged(cluster);
}

TEST(Planner, MemberOnARemovedNodeMovesBack) {
  ModelCluster cluster(1, 1);
  cluster.set_reachable("log-a2", true);
  cluster.execute_command({"data-a1", 0, ReplaceLogMember{{"log-a2", "a"}}});
  ASSERT_EQ(cluster.count_log_members("log-a1"), 0U);
  expect_converged(cluster);
  EXPECT_EQ(cluster.count_log_members("log-a1"), 1U);
  EXPECT_EQ(cluster.map.logs.at(0).incoming_node, "");
}

TEST(Planner, LaggingMembersLeaveASlowNodeUntilItRestarts) {
  ModelCluster cluster(12, 2);
  cluster.log_node_speeds["log-b1"] = ModelCluster::kRecordsPerStep / 2;
  cluster.run_for(cluster.settings.replace_lagging_member_after);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 6U);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 0U);

  ASSERT_TRUE(cluster.submit_request(StartRebalancing{}));
  expect_converged(cluster);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 0U);

  cluster.log_node_speeds.clear();
  for (const bool is_reachable : {false, true}) {
    cluster.set_reachable("log-b1", is_reachable);
    cluster.run_for(MemberLagMonitor::kSampleInterval);
  }
  ASSERT_TRUE(cluster.submit_request(StartRebalancing{}));
  expect_converged(cluster);
  EXPECT_EQ(cluster.count_log_members("log-b1"), 6U);
}

// Returns whether the member of a slow log node moves to the other node of its site.
bool does_lagging_member_move(ModelCluster& cluster) {
  cluster.log_node_speeds["log-b1"] = 0;
  cluster.run_for(60s);
  return cluster.count_log_members("log-b1") == 0;
}

TEST(Planner, LaggingMemberStaysOnDrainedNode) {
  ModelCluster cluster(2, 2);
  ASSERT_TRUE(cluster.submit_request(SetDrained{"log-b1", false, true}));
  EXPECT_FALSE(does_lagging_member_move(cluster));
  ASSERT_TRUE(cluster.submit_request(SetDrained{"log-b1", false, false}));
  EXPECT_TRUE(does_lagging_member_move(cluster));
}

TEST(Planner, LaggingMemberMovesOnlyWhereItsSnapshotsFit) {
  ModelCluster cluster(2, 2);
  cluster.memory_bytes = {{0, 35 * kGiB}, {1, 35 * kGiB}};
  EXPECT_FALSE(does_lagging_member_move(cluster));
  cluster.memory_bytes = {{0, 25 * kGiB}, {1, 25 * kGiB}};
  EXPECT_TRUE(does_lagging_member_move(cluster));
}

TEST(Planner, LaggingMemberMovesOnlyWhereItsGrowthFits) {
  ModelCluster cluster(2, 2);
  cluster.record_bytes = 64 * kKiB;
  EXPECT_FALSE(does_lagging_member_move(cluster));
  cluster.record_bytes = kKiB;
  EXPECT_TRUE(does_lagging_member_move(cluster));
}

TEST(Planner, EvacuationCountsMembersThatTheDiskDoesNotShowYet) {
  ModelCluster cluster(6, 2);
  for (const auto& [id, shard] : cluster.map.shards) cluster.memory_bytes[id] = 16 * kGiB;
  cluster.set_reachable("log-b1", false);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.count_log_members("log-b2"), 4U);
}

TEST(Planner, NodeThatHasPausedGetsNoShardBack) {
  ModelCluster cluster(1, 1);
  cluster.view.nodes["data-b1"].has_paused = true;
  cluster.map.shards.at(0).preferred_node = "data-b1";
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_primary(0), "data-a1");
  cluster.view.nodes["data-b1"].has_paused = false;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_primary(0), "data-b1");
}

TEST(Planner, MemberThatCatchesUpStays) {
  ModelCluster cluster(12, 2);
  const ClusterMap before = cluster.map;
  cluster.log_node_speeds["log-b1"] = 0;
  cluster.run_for(6s);
  cluster.log_node_speeds["log-b1"] = ModelCluster::kRecordsPerStep * 3;
  cluster.run_for(60s);
  EXPECT_EQ(cluster.map, before);
}

TEST(Planner, NoMemberMovesWithinASlowSite) {
  ModelCluster cluster(12, 2);
  const ClusterMap before = cluster.map;
  cluster.log_node_speeds = {{"log-b1", 0}, {"log-b2", ModelCluster::kRecordsPerStep / 2}};
  cluster.run_for(60s);
  EXPECT_EQ(cluster.map, before);
  EXPECT_EQ(cluster.view.get_node("log-b2").lagging_logs.size(), 6U);
}

TEST(Planner, RebalancesCopiesByMemory) {
  ModelCluster cluster(6, 1);
  cluster.memory_bytes = {{0, 50 * kGiB}, {1, kGiB}, {2, kGiB}, {3, kGiB}, {4, kGiB}, {5, kGiB}};
  ASSERT_TRUE(cluster.submit_request(AddNode{ModelCluster::make_node("data-a2")}));
  cluster.set_reachable("data-a2", true);
  expect_converged(cluster);
  const bool stays = cluster.map.shards.at(0).find_copy("data-a1") != nullptr;
  EXPECT_EQ(cluster.count_copies(stays ? "data-a1" : "data-a2"), 1U);
}

TEST(Planner, RebalancesPrimariesByCommandRate) {
  ModelCluster cluster(9, 1);
  cluster.commands_per_second[0] = 200'000;
  ASSERT_TRUE(cluster.submit_request(StartRebalancing{}));
  expect_converged(cluster);
  EXPECT_EQ(cluster.count_primaries(cluster.get_primary(0)), 1U);
}

TEST(Planner, OperatorsChoiceOfPrimaryStays) {
  ModelCluster cluster(3, 1);
  ASSERT_TRUE(cluster.submit_request(SetPreferredNodes{{{0, "data-b1"}, {2, "data-b1"}}}));
  expect_converged(cluster);
  EXPECT_EQ(cluster.count_primaries("data-b1"), 3U);
}

TEST(Planner, OperatorsChoiceOfPrimaryLetsAWaitingRebalancingMoveTheRest) {
  ModelCluster cluster(6, 1);
  for (const char* node : {"data-a2", "log-a2"}) {
    ASSERT_TRUE(cluster.submit_request(AddNode{ModelCluster::make_node(node)}));
  }
  SetPreferredNodes request;
  for (const auto& [id, shard] : cluster.map.shards) request.node_by_shard[id] = "data-b1";
  ASSERT_TRUE(cluster.submit_request(request));
  for (const char* node : {"data-a2", "log-a2"}) cluster.set_reachable(node, true);
  expect_converged(cluster);
  EXPECT_EQ(cluster.count_copies("data-a2"), 3U);
  EXPECT_EQ(cluster.count_log_members("log-a2"), 3U);
  EXPECT_EQ(cluster.count_primaries("data-b1"), 6U);
}

TEST(Planner, RequestedRebalancingEndsWithItsHandovers) {
  ModelCluster cluster(6, 1);
  cluster.settings.spread_primaries = false;
  cluster.set_reachable("data-a1", false);
  cluster.run_step();
  cluster.set_reachable("data-a1", true);
  ASSERT_TRUE(cluster.run_until_idle());
  ASSERT_EQ(cluster.count_primaries("data-a1"), 0U);
  ASSERT_TRUE(cluster.submit_request(StartRebalancing{}));
  for (int step = 0; step < 100 && cluster.map.cluster.is_rebalancing; ++step) cluster.run_step();
  EXPECT_FALSE(cluster.map.cluster.is_rebalancing);
  EXPECT_EQ(cluster.count_primaries("data-a1"), 2U);
}

TEST(Planner, MoveWithinANodeCountsTheSecondCopyOfItsSlots) {
  ModelCluster cluster(1, 1);
  cluster.memory_bytes[0] = ModelCluster::kCapacityBytes * 9 / 10;
  ASSERT_TRUE(cluster.submit_request(SetShardCount{2}));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(list_nodes_blocking_moves(cluster.map, cluster.view), testing::SizeIs(3));
  cluster.memory_bytes[0] -= 60 * kMiB;
  cluster.run_step();
  EXPECT_EQ(count_slots(cluster.map.slot_moves.at(1).slots), 1U);
  for (int step = 0; step < 10 && !cluster.map.slot_moves.contains(2); ++step) cluster.run_step();
  EXPECT_EQ(count_slots(cluster.map.slot_moves.at(2).slots), 10U);
}

TEST(Planner, DivergedPrimaryIsReplaced) {
  ModelCluster cluster(1, 1);
  cluster.view.nodes["data-c1"].copies.at(0).has_primary_diverged = true;
  const auto commands = plan_copy_commands(cluster.map, {cluster.view, cluster.settings});
  ASSERT_EQ(commands.size(), 1U);
  EXPECT_EQ(std::get<HandOver>(commands[0].operation).successor_node, "data-c1");
}

TEST(Planner, NoHandoverToAStalledOrLaggingCopy) {
  ModelCluster cluster(1, 1);
  ASSERT_TRUE(cluster.submit_request(SetPreferredNodes{{{0, "data-b1"}}}));
  const auto count_commands = [&cluster] {
    return plan_copy_commands(cluster.map, {cluster.view, cluster.settings}).size();
  };
  EXPECT_EQ(count_commands(), 1U);
  cluster.view.nodes["data-b1"].copies.at(0).is_stalled = true;
  EXPECT_EQ(count_commands(), 0U);
  cluster.view.nodes["data-b1"].copies.at(0).is_stalled = false;
  cluster.view.nodes["data-a1"].copies.at(0).commit_lsn = 200'000;
  EXPECT_EQ(count_commands(), 0U);
}

TEST(Planner, ReshardingEndsWithEqualShares) {
  ModelCluster cluster(3, 1);
  for (const std::uint32_t shard_count : {7, 2, 5}) {
    ASSERT_TRUE(cluster.submit_request(SetShardCount{shard_count}));
    expect_converged(cluster);
    ASSERT_EQ(cluster.map.shards.size(), shard_count);
    for (const auto& [id, shard] : cluster.map.shards) {
      EXPECT_NEAR(count_slots(shard.slots), double{kSlotCount} / shard_count, 1);
    }
  }
  EXPECT_EQ(cluster.map.shards.rbegin()->first, 9U) << "ids are not reused";
}

TEST(Planner, ReshardingWaitsForMemoryOnTheTargetsNodes) {
  ModelCluster cluster(2, 2);
  cluster.memory_bytes = {{0, ModelCluster::kCapacityBytes * 9 / 10}, {1, 64 * kGiB}};
  ASSERT_TRUE(cluster.submit_request(SetShardCount{1}));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_misplaced_slots(cluster.map), kSlotCount / 2);
  EXPECT_THAT(list_nodes_blocking_moves(cluster.map, cluster.view), testing::SizeIs(3));

  cluster.memory_bytes[0] = 0;
  cluster.run_step();
  EXPECT_NEAR(count_slots(cluster.map.slot_moves.at(1).slots), 128, 1) << "1 GiB";
  cluster.memory_bytes[1] = 0;
  expect_converged(cluster);
}

TEST(Planner, PlacesShardsInASingleDataSite) {
  const ModelCluster cluster(1, 1);
  InitializeCluster request{.cluster_id = "id", .shard_count = 2};
  for (const char* name : {"data-a1", "log-a1", "log-b1", "log-c1"}) {
    request.nodes.push_back(ModelCluster::make_node(name));
  }
  MapEditor editor({});
  ASSERT_TRUE(apply_map_request(editor, cluster.view, request));
  ASSERT_TRUE(apply_map_request(editor, cluster.view, SetShardCount{3}));
  EXPECT_EQ(editor.get_map().shards.at(2).copies.size(), 1U);
}

TEST(Planner, UncreatedShardsLeaveRemovedAndDeadNodes) {
  for (const bool is_removed : {false, true}) {
    ModelCluster cluster(8, 2);
    for (auto& [id, shard] : cluster.map.shards) shard.state = ShardState::kCreating;
    for (auto& [name, node] : cluster.view.nodes) node.copies.clear();
    for (const char* node : {"log-a2", "data-b2"}) {
      ASSERT_TRUE(!is_removed || cluster.submit_request(RemoveNode{node}));
      cluster.set_reachable(node, is_removed);
    }
    const ClusterMap initial_map = cluster.map;
    for (int step = 0; step < 2; ++step) {
      const PlanningInput input{cluster.view, cluster.settings, cluster.now + 1h, {}, {}};
      for (const MapChange& change : plan_map_changes(cluster.map, input)) {
        cluster.map.apply_change(change);
      }
      expect_valid_map(cluster.map);
    }
    EXPECT_EQ(cluster.map.shards.size(), 8U);
    EXPECT_EQ(cluster.count_copies("data-b2"), 0U);
    for (const auto& [id, shard] : cluster.map.shards) {
      const LogRecord& log = cluster.map.logs.at(id);
      EXPECT_THAT(log.nodes, testing::Not(testing::Contains("log-a2")));
      EXPECT_TRUE(!initial_map.logs.contains(id) || log == initial_map.logs.at(id));
    }
  }
}

TEST(Planner, InvalidRequestsChangeNothing) {
  ModelCluster cluster(2, 1);
  EXPECT_THAT(get_error(cluster, InitializeCluster{"other", {}, 1}), HasSubstr("already"));
  EXPECT_THAT(get_error(cluster, SetShardCount{0}), HasSubstr("not from 1"));
  EXPECT_THAT(get_error(cluster, SetShardCount{513}), HasSubstr("free client port"));
  EXPECT_THAT(get_error(cluster, RemoveNode{"log-a1"}), HasSubstr("last log node in site a"));
  EXPECT_THAT(get_error(cluster, RemoveNode{"x"}), HasSubstr("no node"));
  EXPECT_THAT(get_error(cluster, AddNode{ModelCluster::make_node("log-d1")}),
              HasSubstr("site \"d\""));
  EXPECT_THAT(get_error(cluster, SetPreferredNodes{{{0, "log-a1"}}}), HasSubstr("no copy"));
  cluster.set_reachable("log-c1", false);
  EXPECT_THAT(get_error(cluster, SetShardCount{3}), HasSubstr("site c has none"));
}

TEST(Planner, ConvergesAfterRandomFaultsAndRequests) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937 random(seed);
    ModelCluster cluster(1 + random() % 8, 2);
    const auto pick_node = [&random] {
      const char* role = random() % 2 == 0 ? "data" : "log";
      const char site = static_cast<char>('a' + random() % 3);
      return fmt::format("{}-{}{}", role, site, 1 + random() % 3);
    };
    for (int event = 0; event < 30; ++event) {
      const std::string node = pick_node();
      const std::array<MapRequest, 3> requests = {
          AddNode{ModelCluster::make_node(node)}, RemoveNode{node},
          SetShardCount{static_cast<std::uint32_t>(1 + random() % 8)}};
      // Refusals, such as that of removing a site's last node, are expected.
      if (random() % 2 == 0) std::ignore = cluster.submit_request(requests[random() % 3]);
      cluster.set_reachable(node, random() % 3 != 0);
      for (auto step_count = random() % 30; step_count > 0; --step_count) cluster.run_step();
      expect_valid_map(cluster.map);
    }
    for (const auto& [name, node] : cluster.map.nodes) cluster.set_reachable(name, true);
    expect_converged(cluster);
    ASSERT_FALSE(HasFailure());
  }
}

}  // namespace
}  // namespace keelkv::control
