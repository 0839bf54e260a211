#include "log/client/witness.h"

#include <gtest/gtest.h>

#include "support/simulated_disk.h"
#include "unit/log/fake_environment.h"

namespace keelkv::log {
namespace {

constexpr ShardId kShardId = 7;

class WitnessTest : public testing::Test {
 protected:
  WitnessTest() { restart_process(); }

  void restart_process(const std::string& node_name = "data-a1") {
    store_.emplace(node_name, *memory_, &disk_);
  }

  void reboot_machine(const std::string& node_name = "data-a1") {
    disk_.clear_failure();
    disk_.lose_power();
    store_.reset();
    memory_ = std::make_unique<WitnessMemory>();
    restart_process(node_name);
  }

  void store_commit(Position commit) {
    store_->store_record({.shard_id = kShardId,
                          .cluster_id = "own",
                          .commit = commit,
                          .members = {{"log-a1", {1, 2, 3}}}});
  }

  Position find_commit() const {
    return store_->find_record(kShardId).value_or(WitnessRecord{}).commit;
  }

  ClientContext& make_context(const std::string& cluster_id) {
    context_.emplace(LogClientOptions{.witness_store = &*store_}, environment_, lease_table_, 1);
    context_->set_cluster_id(cluster_id);
    return *context_;
  }

  SimulatedFileSystem disk_;
  std::unique_ptr<WitnessMemory> memory_ = std::make_unique<WitnessMemory>();
  std::optional<WitnessStore> store_;
  FakeEnvironment environment_;
  LeaseTable lease_table_;
  std::optional<ClientContext> context_;
};

TEST_F(WitnessTest, RestartKeepsEverythingAndRebootWhatWasWritten) {
  store_commit({1, 10});
  store_->write_file();
  store_commit({1, 20});
  restart_process();
  EXPECT_EQ(find_commit(), (Position{1, 20}));
  reboot_machine();
  EXPECT_EQ(find_commit(), (Position{1, 10}));
  EXPECT_EQ(store_->find_record(kShardId)->members.at(0).sync_mark.synced_sequence, 2);
}

TEST_F(WitnessTest, RecordHasHighestSyncMarkOfAllShardsForItsIncarnation) {
  store_commit({1, 10});
  store_->store_record(
      {.shard_id = kShardId + 1, .members = {{"log-a1", {1, 50, 4}}, {"log-b1", {1, 90, 5}}}});
  store_->store_record({.shard_id = kShardId + 2, .members = {{"log-a1", {6, 70, 7}}}});
  restart_process();
  EXPECT_EQ(store_->find_record(kShardId)->members.at(0).sync_mark.synced_sequence, 50);
}

TEST_F(WitnessTest, MarkFromBeforeForcedRecoveryReplacesNoLaterOne) {
  store_->store_record({.shard_id = 1, .members = {{"log-a1", {1, 900, 4, 0}}}});
  store_->store_record({.shard_id = 2, .members = {{"log-a1", {1, 30, 5, 77}}}});
  store_->store_record({.shard_id = 3, .members = {{"log-a1", {1, 20, 6, 0}}}});
  store_->write_file();
  reboot_machine();
  const SyncMark mark = store_->find_record(2)->members.at(0).sync_mark;
  EXPECT_EQ(mark.synced_sequence, 30);
  EXPECT_EQ(mark.last_recovery_time, 77);
  EXPECT_EQ(store_->find_record(3)->members.at(0).sync_mark.last_recovery_time, 0);
}

TEST_F(WitnessTest, TornWriteLeavesOldOrNewRecord) {
  bool has_failed = true;
  for (std::uint64_t operation_count = 0; has_failed; ++operation_count) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
      disk_ = SimulatedFileSystem(seed);
      reboot_machine();
      store_commit({1, 10});
      store_->write_file();
      store_commit({1, 20000});
      disk_.fail_after(operation_count);
      store_->write_file();
      has_failed = disk_.has_failed();
      reboot_machine();
      EXPECT_GE(find_commit(), (Position{1, has_failed ? 10U : 20000U})) << operation_count;
    }
  }
}

TEST_F(WitnessTest, NoRecordIsCreatedBeforeFinalization) {
  Witness witness(make_context("own"), kShardId, 2);
  witness.record_members({});
  EXPECT_FALSE(store_->find_record(kShardId));
  context_->set_cluster_version(ClusterVersion::k4);
  witness.record_members({});
  EXPECT_TRUE(store_->find_record(kShardId));
}

TEST_F(WitnessTest, EachCorruptByteIsDetected) {
  store_commit({1, 10});
  store_->write_file();
  const SimulatedFileSystem intact_disk = disk_;
  for (std::size_t offset = 0; offset < intact_disk.get_contents("witness-0").size(); ++offset) {
    disk_ = intact_disk;
    disk_.flip_bit("witness-0", offset);
    reboot_machine();
    EXPECT_EQ(find_commit(), (Position{1, 10}));
    disk_.flip_bit("witness-1", offset);
    reboot_machine();
    EXPECT_FALSE(store_->find_record(kShardId));
  }
}

TEST_F(WitnessTest, FileOfAnotherNodeIsIgnored) {
  store_commit({1, 10});
  store_->write_file();
  reboot_machine("data-b1");
  EXPECT_FALSE(store_->find_record(kShardId));
}

TEST_F(WitnessTest, NewerOfFileAndMemoryCounts) {
  store_commit({1, 10});
  store_->write_file();
  const SimulatedFileSystem old_disk = disk_;
  const std::uint64_t old_sequence = memory_->file_sequence;
  store_commit({1, 20});
  store_->write_file();
  const SimulatedFileSystem new_disk = std::exchange(disk_, old_disk);
  restart_process();
  EXPECT_EQ(find_commit(), (Position{1, 20}));

  store_commit({1, 10});
  memory_->file_sequence = old_sequence;
  disk_ = new_disk;
  restart_process();
  EXPECT_EQ(find_commit(), (Position{1, 20}));
}

TEST_F(WitnessTest, TornSlotFallsBackToFile) {
  store_commit({1, 10});
  store_->write_file();
  store_commit({1, 20});
  memory_->slots[0].bytes[3] ^= 1;
  restart_process();
  EXPECT_EQ(find_commit(), (Position{1, 10}));
}

TEST_F(WitnessTest, OnlyReleasedRecordIsEvicted) {
  const auto slot_count = static_cast<ShardId>(memory_->slots.size());
  for (ShardId shard_id = 0; shard_id < slot_count; ++shard_id)
    ASSERT_NE(store_->store_record({.shard_id = shard_id, .cluster_id = "own"}), nullptr);
  EXPECT_EQ(store_->store_record({.shard_id = slot_count}), nullptr);
  store_->release_record(kShardId);
  EXPECT_NE(store_->store_record({.shard_id = slot_count}), nullptr);
  restart_process();
  EXPECT_FALSE(store_->find_record(kShardId));
  EXPECT_TRUE(store_->find_record(slot_count));
}

TEST_F(WitnessTest, CommitOfAnotherClusterIsIgnoredAndReplaced) {
  store_commit({5, 10});
  EXPECT_EQ(Witness(make_context("own"), kShardId, 2).get_earlier_commit(), (Position{5, 10}));
  EXPECT_EQ(Witness(make_context(""), kShardId, 2).get_earlier_commit(), Position{});
  Witness witness(make_context("other"), kShardId, 2);
  context_->set_cluster_version(ClusterVersion::k4);
  witness.record_members({});
  witness.record_commit({1, 3});
  EXPECT_EQ(witness.get_earlier_commit(), Position{});
  EXPECT_EQ(find_commit(), (Position{1, 3}));
}

TEST_F(WitnessTest, CommitOfRecreatedLogEndsOnceAllMembersLackIt) {
  store_commit({5, 10});
  Witness witness(make_context("own"), kShardId, 2);
  witness.record_members({});
  witness.record_commit({1, 3});
  const LogStatus status{.exists = true, .end = {1, 3}};
  witness.check_earlier_commit({&status, &status, nullptr});
  EXPECT_EQ(witness.get_earlier_commit(), (Position{5, 10}));
  EXPECT_EQ(find_commit(), (Position{5, 10}));
  witness.check_earlier_commit({&status, &status, &status});
  witness.record_members({});
  EXPECT_EQ(witness.get_earlier_commit(), Position{});
  EXPECT_EQ(find_commit(), (Position{1, 3}));
}

}  // namespace
}  // namespace keelkv::log
