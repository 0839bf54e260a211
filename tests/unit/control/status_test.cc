// Tests what a node derives from the map and its view: the Topology, problems and status changes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/copy_fit_monitor.h"
#include "control/diagnosis.h"
#include "control/election_order.h"
#include "control/local_status.h"
#include "control/topology_builder.h"
#include "unit/control/model_cluster.h"

namespace keelkv::control {
namespace {

using testing::Contains;
using testing::HasSubstr;

Topology build_for_node(const ModelCluster& cluster, const std::string& node,
                        const Topology& previous = {}) {
  return build_topology("name", cluster.map, cluster.view, cluster.map.nodes.at(node), previous);
}

ClusterState make_state(const ModelCluster& cluster) {
  static const config::Configuration kConfiguration;
  ClusterState state{kConfiguration, "data-c1", {}, cluster.map, cluster.view, cluster.now};
  for (const auto& [name, node] : cluster.map.nodes) state.nodes.push_back(node);
  return state;
}

std::vector<std::string> describe_problems(const ModelCluster& cluster) {
  std::vector<std::string> lines;
  for (const Problem& problem : find_problems(make_state(cluster))) {
    lines.push_back(problem.message + " => " + problem.advice);
  }
  return lines;
}

TEST(CopyFitMonitor, JudgesAReplicaByItsDataAndNotByWhatThePrimaryHasExpanded) {
  ModelCluster cluster(1, 1);
  const auto get_copy = [&](const std::string& node) -> CopyStatus& {
    return cluster.view.nodes.at(node).copies.at(0);
  };
  const auto is_unloaded = [&] {
    CopyFitMonitor monitor;
    monitor.check_copies("data-b1", cluster.view);
    return monitor.list_unloaded_shards().contains(0);
  };
  cluster.view.nodes.at("data-b1").capacity_bytes = 200 * kMiB;
  CopyStatus& primary = get_copy("data-a1");
  primary.commit_lsn = get_copy("data-b1").applied_lsn + 1;
  primary.memory_bytes = 500 * kMiB;
  for (const std::string node : {"data-b1", "data-c1"}) {
    get_copy(node).memory_bytes = 100 * kMiB;
    get_copy(node).saved_bytes = 400 * kMiB;
  }
  EXPECT_FALSE(is_unloaded());
  primary.memory_bytes = 700 * kMiB;
  EXPECT_TRUE(is_unloaded());

  get_copy("data-b1") = {.role = CopyRole::kLoading};
  EXPECT_TRUE(is_unloaded());
  primary.memory_bytes = 500 * kMiB;
  EXPECT_FALSE(is_unloaded());
}

TEST(Topology, RoutesEverySlotAndGivesEachCopyItsOwnId) {
  const ModelCluster cluster(5, 1);
  const Topology topology = build_for_node(cluster, "data-b1");
  EXPECT_EQ(topology.find_slot_owner(0)->get_primary().node_name, "data-a1");
  EXPECT_EQ(topology.find_slot_owner(kSlotCount - 1), topology.find_shard(4));
  EXPECT_EQ(std::ranges::count(topology.shard_index_by_slot, Topology::kNoShard), 0);
  EXPECT_EQ(topology.find_shard(5), nullptr);
  std::set<std::string> ids;
  for (const ShardRoute& shard : topology.shards) {
    for (const CopyAddress& copy : shard.copies) ids.insert(copy.cluster_node_id);
  }
  EXPECT_EQ(ids.size(), 15U);
  EXPECT_THAT(ids, testing::Each(testing::MatchesRegex("[0-9a-f]{40}")));
  EXPECT_EQ(topology.local_copies.at(1).preference_rank, 0U);
}

TEST(Topology, RoutesToTheTargetOfAMoveThatTheMapAndTheSourceHaveLost) {
  for (const bool is_move_in_map : {false, true}) {
    ModelCluster cluster(2, 1);
    const std::uint64_t move_id = cluster.map.cluster.next_move_id;
    cluster.set_owned_slots(1, SlotSet(cluster.get_owned_slots(1)).set(0), move_id);
    cluster.run_step();
    cluster.map.shards.at(0).slots = {{0, 8191}};
    cluster.map.shards.at(1).slots = {{8192, kSlotCount - 1}};
    cluster.map.cluster.next_move_id = move_id + (is_move_in_map ? 1 : 0);
    if (is_move_in_map) cluster.map.apply_change(SlotMove{move_id, 0, 1, {{0, 0}}});
    const Topology topology = build_for_node(cluster, "data-a1");
    EXPECT_EQ(topology.find_slot_owner(0)->id, 1U);
    EXPECT_EQ(topology.find_slot_owner(1)->id, 0U);
    EXPECT_FALSE(topology.moving_slots[0]);
  }
}

TEST(Topology, KeepsTheLastPrimaryAndIgnoresOlderEpochs) {
  ModelCluster cluster(1, 1);
  const ClusterView old_view = cluster.view;
  cluster.set_reachable("data-a1", false);
  cluster.run_step();
  const Topology after_failover = build_for_node(cluster, "data-c1");
  EXPECT_EQ(after_failover.shards[0].get_primary().node_name, "data-b1");

  cluster.view = old_view;
  const ShardRoute route = build_for_node(cluster, "data-c1", after_failover).shards[0];
  EXPECT_EQ(route.get_primary().node_name, "data-b1");
  EXPECT_FALSE(route.has_live_primary);
}

TEST(Topology, NoCopyWaitsForTheCurrentPrimaryToStand) {
  const ModelCluster cluster(1, 1);
  std::vector<std::uint32_t> ranks;
  for (const char* node : {"data-a1", "data-b1", "data-c1"}) {
    ranks.push_back(build_for_node(cluster, node).local_copies.at(0).election_rank);
  }
  EXPECT_THAT(ranks, testing::ElementsAre(2, 0, 1));
}

TEST(Topology, NodeWithAnotherPeerAddressRunsNoCopyAndLeadsOnlyIfNoOtherCan) {
  ModelCluster cluster(2, 1);
  const NodeRecord& recorded = cluster.map.nodes.at("data-a1");
  std::array<NodeRecord, 2> nodes = {recorded, recorded};
  nodes[0].host = "other";
  ++nodes[1].peer_port;
  for (const NodeRecord& node : nodes) {
    const Topology topology = build_topology("name", cluster.map, cluster.view, node, {});
    EXPECT_FALSE(topology.is_member);
    EXPECT_THAT(topology.local_copies, testing::IsEmpty());
    EXPECT_FALSE(may_be_controller(cluster.map, cluster.view, node));
  }
  EXPECT_TRUE(may_be_controller(cluster.map, cluster.view, recorded));
  cluster.set_reachable("data-b1", false);
  std::erase_if(cluster.view.nodes.at("data-c1").copies,
                [](const auto& entry) { return entry.first != kSystemShardId; });
  EXPECT_TRUE(may_be_controller(cluster.map, cluster.view, nodes[0]));
}

TEST(ElectionOrder, SpreadsAFailedSitesPrimariesOverTheOtherNodes) {
  for (const auto& [shard_count, nodes_per_site] :
       {std::pair{12U, 1}, {64U, 2}, {64U, 4}, {64U, 8}, {64U, 16}, {64U, 32}, {512U, 8}}) {
    const ModelCluster cluster(shard_count, nodes_per_site);
    for (const char* failed_site : {"a", "b", "c"}) {
      std::map<std::string, std::size_t> primary_counts;
      std::size_t max_count = 0;
      for (const auto& [id, order] : compute_election_orders(cluster.map)) {
        const bool has_failed = cluster.map.nodes.at(order[0]).site == failed_site;
        max_count = std::max(max_count, ++primary_counts[order[has_failed ? 1 : 0]]);
      }
      const std::size_t equal_share = shard_count / (2 * nodes_per_site);
      EXPECT_LE(max_count, equal_share + equal_share / 20)
          << shard_count << " shards, " << nodes_per_site << " nodes, site " << failed_site;
    }
  }
}

TEST(Diagnosis, NamesTheMissingLogNodes) {
  ModelCluster cluster(20, 1);
  EXPECT_THAT(describe_problems(cluster), testing::IsEmpty());
  for (const char* node : {"log-a1", "log-b1"}) cluster.set_reachable(node, false);
  cluster.run_step();
  const std::vector<std::string> problems = describe_problems(cluster);
  EXPECT_EQ(problems.size(), 3U);
  EXPECT_THAT(problems, Contains(HasSubstr("and 13 more: no primary")));
  EXPECT_THAT(problems, Contains(HasSubstr("start or reconnect log-a1 and log-b1")));
}

TEST(Diagnosis, ReportsACopyThatAReachableNodeDoesNotRun) {
  ModelCluster cluster(2, 1);
  cluster.view.nodes.at("data-c1").copies.erase(0);
  EXPECT_THAT(describe_problems(cluster),
              testing::ElementsAre(HasSubstr("shard 0: the copy on data-c1 does not run")));
}

TEST(Diagnosis, ReportsARemovalOnlyIfItLacksRoom) {
  for (const std::string role : {"data", "log"}) {
    ModelCluster cluster(12, 1);
    for (const auto& [id, shard] : cluster.map.shards) cluster.memory_bytes[id] = kGiB;
    ASSERT_TRUE(cluster.submit_request(AddNode{ModelCluster::make_node(role + "-a2")}));
    ASSERT_TRUE(cluster.submit_request(RemoveNode{role + "-a1"}));
    cluster.set_reachable(role + "-a2", true);
    cluster.view.nodes.at(role + "-a2").capacity_bytes = kGiB;
    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_THAT(describe_problems(cluster), Contains(HasSubstr(role + "-a1: its removal waits")));
    cluster.view.nodes.at(role + "-a2").capacity_bytes = ModelCluster::kCapacityBytes;
    for (int step = 0; step < 100; ++step) {
      cluster.run_step();
      EXPECT_THAT(describe_problems(cluster), testing::Not(Contains(HasSubstr("removal waits"))));
    }
    EXPECT_EQ(cluster.map.find_node(role + "-a1"), nullptr);
  }
}

TEST(Diagnosis, ForcedRecoveryIsNeededOnlyIfNoElectionCanSucceed) {
  using enum log::MemberHealth;
  const auto is_needed = [](std::array<log::MemberHealth, log::kMemberCount> healths) {
    ModelCluster cluster(1, 1);
    for (const char* node : {"data-a1", "data-b1", "log-c1"}) cluster.set_reachable(node, false);
    cluster.set_reachable("log-c1", healths[2] != kUnreachable);
    auto& members = cluster.view.nodes["data-c1"].copies.at(0).log_members;
    for (std::size_t index = 0; index < healths.size(); ++index)
      members[index].health = healths[index];
    return needs_forced_recovery(make_state(cluster), 0);
  };
  EXPECT_FALSE(is_needed({kVoting, kVoting, kUnreachable}));
  EXPECT_FALSE(is_needed({kRecovering, kRecovering, kDamaged}));
  EXPECT_FALSE(is_needed({kUnreachable, kVoting, kDamaged})) << "log-a1 runs, and will answer";
  EXPECT_TRUE(is_needed({kVoting, kRecovering, kUnreachable}));
  EXPECT_TRUE(is_needed({kVoting, kDamaged, kDamaged}));
}

// Has a shard of which data-c1 reaches no primary and only one voting member.
class ShardWithOneVoter : public testing::Test {
 protected:
  ShardWithOneVoter() {
    for (const char* node : {"data-a1", "log-a1"}) cluster_.set_reachable(node, false);
    for (const char* node : {"data-b1", "data-c1"}) {
      get_members(node)[0].health = log::MemberHealth::kUnreachable;
      get_members(node)[1].health = log::MemberHealth::kRecovering;
    }
  }

  std::vector<log::MemberStatus>& get_members(const std::string& node) {
    return cluster_.view.nodes.at(node).copies.at(0).log_members;
  }
  bool is_recovery_needed() { return needs_forced_recovery(make_state(cluster_), 0); }

  ModelCluster cluster_{1, 1};
};

TEST_F(ShardWithOneVoter, NeedsNoForcedRecoveryWhileAnyCopyHasQuorum) {
  for (const char* node : {"data-b1", "data-c1"}) {
    EXPECT_TRUE(is_recovery_needed());
    for (const std::size_t index : {1, 2}) get_members(node)[index].is_in_quorum = true;
    EXPECT_FALSE(is_recovery_needed());
    // The copy has yet to notice that log-a1 is unreachable.
    get_members(node)[0].is_in_quorum = true;
  }
  EXPECT_TRUE(is_recovery_needed());
}

TEST_F(ShardWithOneVoter, NeedsNoForcedRecoveryWhileReachableMemberFollowsPrimary) {
  for (const char* node : {"data-b1", "data-c1"}) get_members(node)[0].is_following_leader = true;
  EXPECT_TRUE(is_recovery_needed());
  for (const char* node : {"data-b1", "data-c1"}) get_members(node)[2].is_following_leader = true;
  EXPECT_FALSE(is_recovery_needed());
  EXPECT_THAT(describe_problems(cluster_), Contains(HasSubstr("log-c1 follows one")));
}

// Has a shard without a primary, whose copies and members all end at {2, 100}.
class UnsavedReplica : public testing::Test {
 protected:
  UnsavedReplica() {
    for (const char* node : kNodes) {
      CopyStatus& copy = get_copy(node);
      copy.role = CopyRole::kReplica;
      copy.commit_epoch = 2;
      copy.commit_lsn = 100;
    }
    set_member_ends({2, 100});
  }

  CopyStatus& get_copy(const std::string& node) {
    return cluster_.view.nodes.at(node).copies.at(0);
  }
  void set_member_ends(log::Position end) {
    for (const char* node : kNodes) {
      for (log::MemberStatus& member : get_copy(node).log_members) member.end = end;
    }
  }
  std::string find_unsaved_node() const {
    return cluster_.view.find_unsaved_replica(0).value_or(LocatedCopy()).node;
  }

  static constexpr std::array kNodes = {"data-a1", "data-b1", "data-c1"};
  ModelCluster cluster_{1, 1};
};

TEST_F(UnsavedReplica, OutranksLongerLogOfEarlierEpoch) {
  EXPECT_EQ(find_unsaved_node(), "");
  set_member_ends({1, 2000});
  get_copy("data-b1").commit_lsn = 101;
  EXPECT_EQ(find_unsaved_node(), "data-b1");
}

TEST_F(UnsavedReplica, IsSavedOnlyBySnapshotOnAvailableMember) {
  set_member_ends({2, 50});
  CopyStatus& copy = get_copy("data-a1");
  copy.log_members[2].snapshot_lsn = copy.snapshot_lsn = 100;
  copy.snapshot_epoch = 1;
  EXPECT_NE(find_unsaved_node(), "");
  copy.snapshot_epoch = 2;
  EXPECT_EQ(find_unsaved_node(), "");
  cluster_.set_reachable("log-c1", false);
  EXPECT_NE(find_unsaved_node(), "");
}

TEST_F(UnsavedReplica, IsNotSavedByCorruptSnapshotAtItsPosition) {
  set_member_ends({2, 50});
  CopyStatus& copy = get_copy("data-a1");
  copy.log_members[2].snapshot_lsn = copy.snapshot_lsn = 100;
  copy.snapshot_epoch = 2;
  copy.log_members[2].is_snapshot_corrupt = true;
  EXPECT_NE(find_unsaved_node(), "");
}

TEST_F(UnsavedReplica, IsNoCopyOfDiscardedBranch) {
  get_copy("data-a1").commit_epoch = 1;
  get_copy("data-a1").commit_lsn = 500;
  EXPECT_EQ(find_unsaved_node(), "");
  EXPECT_NE(cluster_.view.find_newest_copy(0)->node, "data-a1");
  EXPECT_TRUE(cluster_.view.is_copy_outdated("data-a1", 0));
  EXPECT_FALSE(cluster_.view.is_copy_outdated("data-c1", 0));
}

TEST_F(UnsavedReplica, IsComparedByLsnIfItReportsNoEpoch) {
  get_copy("data-c1").commit_epoch = 0;
  EXPECT_EQ(find_unsaved_node(), "");
  get_copy("data-c1").commit_lsn = 101;
  EXPECT_EQ(find_unsaved_node(), "data-c1");
  get_copy("data-a1").commit_epoch = 0;
  get_copy("data-a1").commit_lsn = get_copy("data-b1").commit_lsn = 101;
  EXPECT_EQ(find_unsaved_node(), "data-b1");
}

TEST(Diagnosis, DamagedMemberNeedsEveryLogNodeOfTwoSites) {
  using enum log::MemberHealth;
  ModelCluster cluster(1, 1);
  for (const char* node : {"data-a1", "data-b1"}) cluster.set_reachable(node, false);
  auto& members = cluster.view.nodes["data-c1"].copies.at(0).log_members;
  members[0].health = kDamaged;
  members[1].health = kRecovering;
  const auto add_unreachable_log_node = [&cluster](const std::string& name, const char* site) {
    cluster.map.nodes[name] = {.name = name, .role = config::NodeRole::kLog, .site = site};
  };
  add_unreachable_log_node("log-a9", "a");
  EXPECT_FALSE(needs_forced_recovery(make_state(cluster), 0));
  add_unreachable_log_node("log-b9", "b");
  EXPECT_TRUE(needs_forced_recovery(make_state(cluster), 0));
  EXPECT_THAT(describe_problems(cluster), Contains(HasSubstr("start every log node of two sites")));
}

TEST(Diagnosis, NodeIsUnsafeToRestartWhileItsShardsNeedIt) {
  ModelCluster cluster(1, 1);
  const auto list_unsafe_nodes = [&cluster] {
    std::vector<std::string> names;
    for (const auto& [name, node] : cluster.map.nodes) {
      if (!is_safe_to_restart(make_state(cluster), node)) names.push_back(name);
    }
    return names;
  };
  EXPECT_THAT(list_unsafe_nodes(), testing::IsEmpty());
  for (const char* node : {"log-a1", "data-a1", "data-b1"}) cluster.set_reachable(node, false);
  cluster.run_step();
  EXPECT_THAT(list_unsafe_nodes(), testing::ElementsAre("data-c1", "log-b1", "log-c1"));
}

TEST(Diagnosis, DataNodeIsUnsafeToRestartWhileLogNodesMayLackItsWrites) {
  const auto is_safe_after = [](const auto& inject_fault) {
    ModelCluster cluster(1, 1);
    inject_fault(cluster.view);
    return is_safe_to_restart(make_state(cluster), cluster.map.nodes.at("data-b1"));
  };
  EXPECT_TRUE(is_safe_after([](ClusterView&) {}));
  EXPECT_FALSE(is_safe_after([](ClusterView& view) {
    view.nodes.at("log-a1").is_reachable = false;
    view.nodes.at("log-b1").has_damaged_files = true;
  }));
  for (const ShardId id : {ShardId{0}, kSystemShardId}) {
    EXPECT_FALSE(is_safe_after([id](ClusterView& view) {
      view.nodes.at(view.find_primary(id)->node).copies.at(id).role = CopyRole::kReplica;
    }));
    EXPECT_FALSE(is_safe_after([id](ClusterView& view) {
      CopyStatus& primary = view.nodes.at(view.find_primary(id)->node).copies.at(id);
      for (log::MemberStatus& member : primary.log_members) member.is_snapshot_corrupt = true;
    }));
  }
}

TEST(Diagnosis, LaggingMemberIsAProblemAndNoReserve) {
  ModelCluster cluster(1, 1);
  CopyStatus& primary = cluster.view.nodes["data-a1"].copies.at(0);
  primary.log_members[0].end.lsn = primary.log_members[1].end.lsn = 1'000'000;
  primary.log_members[2].end.lsn = 0;
  EXPECT_EQ(get_max_member_lag(primary), 1'000'000U);
  EXPECT_THAT(describe_problems(cluster), testing::ElementsAre(HasSubstr("log-c1 is far behind")));
  EXPECT_FALSE(is_safe_to_restart(make_state(cluster), cluster.map.nodes.at("log-a1")));
  EXPECT_TRUE(is_safe_to_restart(make_state(cluster), cluster.map.nodes.at("log-c1")));

  primary.commands_per_second = 500'000;
  EXPECT_THAT(describe_problems(cluster), testing::IsEmpty());
}

TEST(LocalStatus, ChangesReproduceTheNodeOnAPeer) {
  NodeView node;
  NodeView peer_view;
  LocalStatus status(node);
  const MonotonicTime start(1h);
  status.set_assignments({{.shard_id = 1}, {.shard_id = 2}});
  EXPECT_TRUE(status.update_copy({.shard_id = 1}, start));
  EXPECT_TRUE(status.update_copy({.shard_id = 2}, start));
  EXPECT_FALSE(status.update_copy({.shard_id = 3}, start));
  apply_node_status(peer_view, *status.take_changes());
  EXPECT_FALSE(status.update_copy({.shard_id = 1}, start));
  EXPECT_FALSE(status.take_changes()) << "an idle node sends nothing";

  EXPECT_FALSE(status.update_copy({.shard_id = 1, .command_count = 500}, start + 2s));
  status.set_assignments({{.shard_id = 1}});
  status.mark_stalled_copies(start + 10s);
  apply_node_status(peer_view, *status.take_changes());
  EXPECT_EQ(peer_view.copies, node.copies);
  EXPECT_EQ(peer_view.copies.size(), 1U);
  EXPECT_EQ(peer_view.copies.at(1).commands_per_second, 250U);
  EXPECT_TRUE(peer_view.copies.at(1).is_stalled);
}

TEST(ClusterMap, ItsRecordsRebuildIt) {
  ModelCluster cluster(2, 1);
  cluster.map.apply_change(SharedEntry{SharedTableId::kUsers, "a", "b"});
  cluster.map.apply_change(SharedEntry{SharedTableId::kSettings, "c", "d"});
  cluster.map.apply_change(SlotMove{1, 0, 1, {{5, 9}}});
  const auto records = decode_map_record(encode_map_record(cluster.map.list_records()));
  ClusterMap rebuilt;
  for (const MapChange& record : records.value()) rebuilt.apply_change(record);
  EXPECT_EQ(rebuilt, cluster.map);
}

TEST(ClusterMap, RefusesAnUnknownFormatVersion) {
  std::string record = encode_map_record({EraseNode{"name"}});
  EXPECT_EQ(record, "\x02\x0a\x0a\x08\x3a\x06\x0a\x04name");
  const std::string version_1_record = "\x01\x01\x06\x04name";
  EXPECT_EQ(encode_map_record(decode_map_record(version_1_record).value()), record);
  record[0] = kMapFormatVersion + 1;
  EXPECT_EQ(decode_map_record(record).error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace keelkv::control
