#include "server/local_reads/marks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/protobuf.h"
#include "server/local_reads/announcement_table.h"
#include "shard/record_group.h"
#include "shard/slot_ownership.h"
#include "store/effects.h"
#include "store/lock_record.h"

namespace keelkv::server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
namespace effect = store::effect;

class RecordMarks : public testing::Test {
 protected:
  void write_key(std::string_view name, auto change) {
    writer_.write(get_key_slot(name), name, change);
  }
  void write_metadata(std::string_view name, auto change) {
    writer_.write(store::kMetadataTable, name, change);
  }
  std::vector<Mark> take_marks() {
    std::vector<Mark> marks;
    compute_record_marks(writer_.take_bytes(), marks);
    return marks;
  }

  store::EffectWriter writer_;
};

TEST_F(RecordMarks, NameEachChangedKeyOnce) {
  write_key("hash", effect::SetField{"first", "1"});
  write_key("hash", effect::SetField{"second", "2"});
  write_key("{tag}new", effect::RenameFrom{"{tag}old"});
  EXPECT_THAT(take_marks(), ElementsAre(compute_key_mark("hash"), compute_key_mark("{tag}new"),
                                        compute_key_mark("{tag}old")));
}

TEST_F(RecordMarks, NameTheExclusiveKeysOfALock) {
  store::LockRecord lock;
  lock.keys = {{get_key_slot("read"), "read", false}, {get_key_slot("written"), "written", true}};
  const std::string name = store::make_lock_name({}, 0);
  write_metadata(name, effect::SetString{ProtobufCodec<store::LockRecord>::encode(lock)});
  EXPECT_THAT(take_marks(), ElementsAre(compute_key_mark("written")));
  write_metadata(name, effect::DeleteKey{});
  EXPECT_THAT(take_marks(), IsEmpty());
}

TEST_F(RecordMarks, OmitTokensAndTheWatermark) {
  writer_.write(store::kFirstTokenTable, "token", effect::SetString{"reply"});
  write_metadata(store::kExpiryWatermarkName, effect::SetString{"1"});
  EXPECT_THAT(take_marks(), IsEmpty());
}

TEST_F(RecordMarks, CoverTheShardForAnyOtherChange) {
  writer_.write_without_key(effect::ClearTables{0, kSlotCount - 1});
  EXPECT_THAT(take_marks(), ElementsAre(kShardMark));
  write_metadata(shard::kSlotStateName, effect::SetString{"state"});
  EXPECT_THAT(take_marks(), ElementsAre(kShardMark));
  for (int index = 0; index < 2000; ++index) write_key(std::to_string(index), effect::DeleteKey{});
  EXPECT_THAT(take_marks(), ElementsAre(kShardMark));
  std::vector<Mark> marks;
  compute_record_marks(shard::encode_begin_record({}), marks);
  EXPECT_THAT(marks, ElementsAre(kShardMark));
}

TEST(MarkTable, KeepsAMarkUntilItsLastRecordIsApplied) {
  MarkTable table;
  table.add_mark(7, 10);
  table.add_mark(8, 11);
  table.add_mark(7, 12);
  EXPECT_EQ(table.remove_marks(11), 11U);
  EXPECT_TRUE(table.contains(7));
  EXPECT_FALSE(table.contains(8));
  EXPECT_EQ(table.remove_marks(20), 12U);
  EXPECT_EQ(table.get_size(), 0U);
}

TEST(AnnouncementTable, EndsOnlyTheFinishedAnnouncementsOfOneStream) {
  AnnouncementTable table;
  table.add_announcement({.fence_lsn = 1, .number = 1, .slot = 10}, {});
  table.add_announcement({.fence_lsn = 1, .number = 3, .slot = 11}, {});
  table.add_announcement({.fence_lsn = 2, .number = 1, .slot = 12}, {});
  table.finish_announcements(/*fence_lsn=*/1, /*number=*/2);
  table.add_announcement({.fence_lsn = 1, .number = 2, .slot = 13}, {});
  EXPECT_FALSE(table.is_announced(10));
  EXPECT_TRUE(table.is_announced(11));
  EXPECT_TRUE(table.is_announced(12));
  EXPECT_FALSE(table.is_announced(13));
}

}  // namespace
}  // namespace keelkv::server
