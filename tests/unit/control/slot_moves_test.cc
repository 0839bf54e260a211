#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "control/planning/resharding.h"
#include "unit/control/model_cluster.h"

namespace keelkv::control {
namespace {

using testing::HasSubstr;

std::string get_error(ModelCluster& cluster, const MapRequest& request) {
  const ClusterMap previous_map = cluster.map;
  const Status status = cluster.submit_request(request);
  EXPECT_EQ(cluster.map, previous_map);
  return status ? "no error" : status.error().message;
}

// Returns the most moves that have run at a time.
std::size_t run_resharding(ModelCluster& cluster, std::uint32_t shard_count) {
  EXPECT_TRUE(cluster.submit_request(SetShardCount{shard_count}));
  std::size_t max_move_count = 0;
  for (int step = 0; step < 10'000 && is_resharding(cluster.map); ++step) {
    cluster.run_step();
    max_move_count = std::max(max_move_count, cluster.map.slot_moves.size());
  }
  EXPECT_FALSE(is_resharding(cluster.map));
  return max_move_count;
}

TEST(SlotAssignments, SlotsOfSeveralShardsMoveAndStayUntilTheNextResharding) {
  ModelCluster cluster(4, 1);
  ASSERT_TRUE(cluster.submit_request(SlotAssignment{3, {{4000, 5000}}}));
  ASSERT_TRUE(cluster.submit_request(SlotAssignment{2, {{4990, 5010}}}));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_FALSE(is_resharding(cluster.map));
  EXPECT_EQ(cluster.get_owned_slots(0), make_slot_set({{0, 3999}}));
  EXPECT_EQ(cluster.get_owned_slots(1), make_slot_set({{5011, 8191}}));
  EXPECT_EQ(cluster.get_owned_slots(2), make_slot_set({{4990, 5010}, {8192, 12287}}));
  EXPECT_EQ(cluster.get_owned_slots(3), make_slot_set({{4000, 4989}, {12288, 16383}}));

  run_resharding(cluster, 4);
  for (ShardId id = 0; id < 4; ++id) EXPECT_EQ(cluster.get_owned_slots(id).count(), 4096U);
}

TEST(SlotAssignments, SlotsReturnIfTheyAreAssignedBackWhileTheyMove) {
  ModelCluster cluster(2, 1);
  ASSERT_TRUE(cluster.run_until_idle());
  ASSERT_TRUE(cluster.submit_request(SlotAssignment{1, {{0, 9}}}));
  while (cluster.map.slot_moves.empty()) cluster.run_step();
  ASSERT_TRUE(cluster.submit_request(SlotAssignment{0, {{0, 9}}}));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.get_owned_slots(0), make_slot_set({{0, 8191}}));
  EXPECT_EQ(cluster.map.cluster.next_move_id, 3U);
}

TEST(SlotAssignments, InvalidOrNeedlessRequestsChangeNothing) {
  ModelCluster cluster(2, 1);
  EXPECT_THAT(get_error(cluster, SlotAssignment{2, {{0, 0}}}), HasSubstr("no shard 2"));
  EXPECT_THAT(get_error(cluster, SlotAssignment{1, {{0, 8191}}}), HasSubstr("no slot left"));
  EXPECT_EQ(get_error(cluster, SlotAssignment{0, {{0, 100}}}), "no error");
  ASSERT_TRUE(cluster.submit_request(SetShardCount{3}));
  EXPECT_THAT(get_error(cluster, SlotAssignment{1, {{0, 0}}}), HasSubstr("must end first"));
}

TEST(ParallelMoves, EverySourceOfAnEmptyClusterMovesAtOnce) {
  ModelCluster cluster(16, 1);
  EXPECT_EQ(run_resharding(cluster, 64), 16U);
}

TEST(ParallelMoves, EachWorkerImportsOneLargeMove) {
  ModelCluster cluster(16, 1);
  cluster.worker_count = 4;
  for (ShardId id = 0; id < 16; ++id) cluster.memory_bytes[id] = kGiB;
  EXPECT_EQ(run_resharding(cluster, 8), 4U);
}

TEST(ParallelMoves, NodeNeedsRoomForTheLargestSizeOfEachImport) {
  ModelCluster cluster(16, 1);
  cluster.worker_count = 4;
  for (ShardId id = 0; id < 16; ++id)
    cluster.memory_bytes[id] = (ModelCluster::kCapacityBytes * 9 / 10 - 1500 * kMiB) / 16;
  ASSERT_TRUE(cluster.run_until_idle());
  ASSERT_TRUE(cluster.submit_request(SetShardCount{8}));
  cluster.run_step();
  EXPECT_EQ(cluster.map.slot_moves.size(), 1U);
}

// 24 shards on six workers, each of which has 160,000 accesses per second.
class HotWorker : public testing::Test {
 protected:
  HotWorker() {
    cluster_.worker_count = 2;
    cluster_.saturating_load = 200'000;
    EXPECT_TRUE(cluster_.run_until_idle());
    for (Slot slot = 0; slot < kSlotCount; slot += 32) cluster_.slot_loads[slot] = 1875;
  }

  void heat_first_shard() {
    for (Slot slot = 0; slot < 640; slot += 32) cluster_.slot_loads[slot] += 12'000;
  }

  std::uint64_t get_max_worker_load() const {
    return std::ranges::max(cluster_.sum_worker_loads() | std::views::values);
  }

  void expect_no_change() {
    const ClusterMap previous_map = cluster_.map;
    cluster_.run_for(1min);
    EXPECT_EQ(cluster_.map, previous_map);
  }

  ModelCluster cluster_{24, 1};
};

TEST_F(HotWorker, SlotsOfAHotShardAreSpreadOnce) {
  heat_first_shard();
  ASSERT_GT(get_max_worker_load(), 390'000U);
  cluster_.run_for(10s);
  EXPECT_LT(get_max_worker_load(), 225'000U);
  expect_no_change();
}

TEST_F(HotWorker, SingleHotSlotGetsTheWorkerForItself) {
  cluster_.slot_loads[0] = 400'000;
  ASSERT_TRUE(cluster_.run_until_idle());
  EXPECT_TRUE(cluster_.get_owned_slots(0)[0]);
  EXPECT_LT(get_max_worker_load(), 410'000U);
  expect_no_change();
}

TEST_F(HotWorker, EvenOverloadMovesNothing) {
  for (auto& [slot, load] : cluster_.slot_loads) load *= 3;
  expect_no_change();
}

TEST_F(HotWorker, WorkerThatKeepsUpKeepsItsSlots) {
  cluster_.saturating_load = 500'000;
  heat_first_shard();
  expect_no_change();
}

TEST_F(HotWorker, SettingTurnsItOff) {
  cluster_.settings.spread_load = false;
  heat_first_shard();
  expect_no_change();
}

TEST_F(HotWorker, NoSlotIsAssignedUnlessItsWholeShardWouldFit) {
  cluster_.memory_bytes[0] = ModelCluster::kCapacityBytes / 2;
  heat_first_shard();
  ASSERT_TRUE(cluster_.run_until_idle());
  EXPECT_FALSE(cluster_.map.cluster.has_unequal_shares);
  EXPECT_LT(get_max_worker_load(), 320'000U) << "the other primaries have moved";
}

}  // namespace
}  // namespace keelkv::control
