// A log node starts although its disk has no room for the entries in its journal.
#include <gtest/gtest.h>

#include "base/injection.h"
#include "base/logging.h"
#include "storage_fixture.h"

namespace keelkv::log {
namespace {

constexpr ShardId kShard = 1;
constexpr Epoch kEpoch{1};

class FullDiskRecoveryTest : public testing::Test, public StorageFixture {
 protected:
  // Another program takes all free space, including that of the deleted reserve file.
  void SetUp() override {
    set_log_level(LogLevel::kError);
    options.max_concurrent_syncs = 2;
    start();
    entries_ = append_entries(kShard, kEpoch, 20);
    ASSERT_TRUE(disk.remove_file("reserve"));
    ASSERT_TRUE(disk.sync_directory());
    disk.set_capacity(0);
    entries_ += append_entries(kShard, kEpoch, 3, 3000);
  }

  // Loses one frame but not its successor, and then writes one frame in the next run.
  void restart_after_a_gap_in_the_journal() {
    DiskLog& log = *storage->find_log(kShard);
    for (int count = 0; count < 2; ++count) {
      log.append(*parse_entry(make_entry(kEpoch, log.get_end().lsn + 1, 100)));
      storage->flush();
    }
    executor.run_job(DiskQueue::kJournal, 1);
    kill_process();
    start();
    entries_ += append_entries(kShard, kEpoch, 1);
    kill_process();
    start();
  }

  std::string entries_;
};

TEST_F(FullDiskRecoveryTest, KeepsEntriesAndPromisesAcrossRestartsUntilSpaceReturns) {
  kill_process();
  ASSERT_EQ(start(), StartKind::kProven);
  EXPECT_EQ(storage->get_space_level(), SpaceLevel::kExhausted);
  EXPECT_EQ(read_all(kShard), entries_);
  storage->find_log(kShard)->write_state("promise");
  entries_ += append_entries(kShard, kEpoch, 2);
  tick();
  EXPECT_TRUE(storage->is_synced());

  const Incarnation old_incarnation = storage->get_incarnation();
  lose_power();
  ASSERT_EQ(start(), StartKind::kUnproven);
  kill_process();
  ASSERT_EQ(start(), StartKind::kProven);
  EXPECT_NE(storage->get_incarnation(), old_incarnation);
  EXPECT_EQ(storage->find_log(kShard)->get_state(), "promise");
  EXPECT_EQ(read_all(kShard), entries_);

  disk.set_capacity(10 * kMiB);
  tick(3);
  EXPECT_EQ(storage->get_space_level(), SpaceLevel::kAvailable);
  entries_ += append_entries(kShard, kEpoch, 40);
  lose_power();
  start();
  EXPECT_EQ(read_all(kShard), entries_);
}

TEST_F(FullDiskRecoveryTest, SurvivesAPowerLossAtEachStepOfTheStart) {
  std::uint64_t operation_count = 0;
  do {
    lose_power();
    ASSERT_LT(operation_count, 100U);
    disk.fail_after(operation_count++);
  } while (!try_start());
  disk.clear_failure();
  EXPECT_EQ(storage->get_start_kind(), StartKind::kUnproven);
  EXPECT_EQ(read_all(kShard), entries_);
}

TEST_F(FullDiskRecoveryTest, NeverReplaysAFrameBehindALostOne) {
  restart_after_a_gap_in_the_journal();
  EXPECT_EQ(read_all(kShard), entries_);
}

TEST_F(FullDiskRecoveryTest, ReplaysThatFrameUnlessItIsErased) {
  const InjectionHandler old_handler = std::exchange(injection_handler, [](std::string_view name) {
    return name == "bug_keep_frames_after_journal_end";
  });
  restart_after_a_gap_in_the_journal();
  injection_handler = old_handler;
  EXPECT_NE(read_all(kShard), entries_);
}

}  // namespace
}  // namespace keelkv::log
