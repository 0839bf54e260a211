#include "backup/replay_plan.h"

#include <gtest/gtest.h>

#include "backup/log_extents.h"
#include "store/effects.h"
#include "unit/backup/memory_store.h"

namespace keelkv::backup {
namespace {

// The primary stamps a write with 11,000, and the archiver's round ends at 15,000.
class SuspendedPrimaryTest : public testing::Test {
 protected:
  SuspendedPrimaryTest() {
    store::EffectWriter writer;
    writer.write(get_key_slot("key"), "key", store::effect::SetString{"value"});
    add_entry(1, 11'000, writer.get_bytes());
    shard_.lists_late_entries = true;
  }

  void add_entry(Epoch epoch, UnixMilliseconds timestamp, std::string_view record = {}) {
    end_ = {epoch, end_.lsn + 1};
    entries_ += log::encode_entry(epoch, end_.lsn, timestamp, std::array{record});
  }

  bool is_certain(UnixMilliseconds time) {
    MemoryBucket bucket;
    Archive archive(std::make_unique<MemoryStore>(bucket));
    EXPECT_TRUE(archive.write_entries(0, {1, end_.lsn, TimeRange{10'000, 15'000}}, entries_));
    shard_.spans = {{0, end_, 15'000}};
    Catalog catalog;
    catalog.shards[0] = shard_;
    return !plan_replay(archive, catalog, 0, time).value().certain_until;
  }

  ShardArchive shard_;
  log::Position end_;
  std::string entries_;
};

TEST_F(SuspendedPrimaryTest, LateWriteAtTheEndOfTheLogIsUncertainUntilItsArrival) {
  shard_.late_entries = {{1, 1, 13'000}};
  EXPECT_FALSE(is_certain(12'000));
  EXPECT_TRUE(is_certain(13'001));
}

TEST_F(SuspendedPrimaryTest, LateWriteBeforeAnUnmarkedSuccessorIsUncertain) {
  shard_.late_entries = {{1, 1, 13'000}};
  add_entry(2, 14'000);
  EXPECT_TRUE(is_certain(12'000));
  shard_.last_unmarked_lsn = 2;
  EXPECT_FALSE(is_certain(12'000));
}

TEST_F(SuspendedPrimaryTest, ArchiveWithoutArrivalTimesNeedsALaterEntryOfThePrimary) {
  shard_.lists_late_entries = false;
  EXPECT_FALSE(is_certain(12'000));
  add_entry(1, 12'500);
  EXPECT_TRUE(is_certain(12'000));
}

TEST_F(SuspendedPrimaryTest, TimelyWriteIsCertainBeforeATakeover) {
  add_entry(2, -14'000);
  EXPECT_TRUE(is_certain(12'000));
}

TEST(LateEntriesTest, EntryIsLateUnlessTwoMembersOrItsOnlyHolderHadItInTime) {
  const auto make_member = [](Lsn last_lsn, std::vector<log::LateEntries> late_entries) {
    return MemberExtent{{},
                        {.last_lsn = last_lsn,
                         .last_epoch = 1,
                         .reports_late_entries = true,
                         .late_entries = std::move(late_entries)}};
  };
  const LogExtents extents{.members = {make_member(9, {{3, 5, 100}}), make_member(8, {{5, 6, 200}}),
                                       make_member(5, {{1, 3, 300}})}};
  std::vector<log::LateEntries> ranges;
  collect_late_entries(extents, 1, {1, 9}, /*now=*/900, ranges);
  const std::vector<log::LateEntries> expected{{3, 3, 100}, {5, 5, 100}, {6, 6, 200}};
  EXPECT_EQ(ranges, expected);
}

}  // namespace
}  // namespace keelkv::backup
