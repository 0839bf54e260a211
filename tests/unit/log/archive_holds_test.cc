#include "log/node/archive_holds.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "base/random.h"
#include "log/storage/posix_file_system.h"

namespace keelkv::log {
namespace {

constexpr ShardId kShard = 3;
constexpr MonotonicTime kNow{1h};

HoldTrimming make_request(Lsn lsn, std::uint64_t archive_id = 7) {
  return {.archived_lsns = {{kShard, lsn}}, .archive_id = archive_id, .archive_location = "/a"};
}

class ArchiveHoldsTest : public testing::Test {
 protected:
  ~ArchiveHoldsTest() override { std::filesystem::remove_all(directory_); }

  const std::filesystem::path directory_ = testing::TempDir() + generate_random_hex(16);
  const std::unique_ptr<FileSystem> files_ = open_data_directory(directory_).value();
  ArchiveHolds holds_{*files_};
};

TEST_F(ArchiveHoldsTest, HoldSurvivesARestartWithEitherFileDamaged) {
  for (const char* name : {"archive-holds-0", "archive-holds-1"}) {
    ArchiveHolds holds(*files_);
    ASSERT_TRUE(holds.renew_hold(make_request(10), kNow));
    ASSERT_TRUE(holds.save_changes(kNow));
    std::filesystem::resize_file(directory_ / name, 12);
    ArchiveHolds restarted(*files_);
    restarted.load(kNow);
    EXPECT_EQ(restarted.find_archived_lsn(kShard), 10U);
    EXPECT_EQ(restarted.find_archived_lsn(kShard + 1), 0U);
    EXPECT_EQ(restarted.find_archived_lsn(kSystemShardId), std::nullopt);
  }
}

TEST_F(ArchiveHoldsTest, OutdatedRecordUndoesNoProgressRetirementOrRevival) {
  ASSERT_TRUE(holds_.renew_hold(make_request(10), kNow));
  const std::vector<ArchiveHold> first = holds_.list_holds(kNow, /*includes_lsns=*/true);
  ASSERT_TRUE(holds_.renew_hold(make_request(20), kNow));
  holds_.merge_holds(first, kNow);
  EXPECT_EQ(holds_.find_archived_lsn(kShard), 20U);

  const std::vector<ArchiveHold> retired{{.archive_id = 7, .is_retired = true}};
  holds_.merge_holds(retired, kNow);
  holds_.merge_holds(first, kNow);
  EXPECT_EQ(holds_.find_archived_lsn(kShard), std::nullopt);
  EXPECT_TRUE(find_active_holds({first.front(), retired.front()}).empty());

  ASSERT_TRUE(holds_.renew_hold(make_request(30), kNow));
  holds_.merge_holds(retired, kNow);
  EXPECT_EQ(holds_.find_archived_lsn(kShard), 30U);
}

TEST_F(ArchiveHoldsTest, RequestWithoutALocationOnlyAdvancesAHold) {
  HoldTrimming request = make_request(20);
  request.archive_location.clear();
  ASSERT_TRUE(holds_.renew_hold(request, kNow));
  EXPECT_EQ(holds_.find_archived_lsn(kShard), std::nullopt);
  ASSERT_TRUE(holds_.renew_hold(make_request(10), kNow));
  ASSERT_TRUE(holds_.renew_hold(request, kNow));
  EXPECT_EQ(holds_.find_archived_lsn(kShard), 20U);
}

TEST_F(ArchiveHoldsTest, OnlyARetiredHoldMakesRoomForAnother) {
  for (std::uint64_t id = 1; id <= ArchiveHolds::kMaxArchiveCount; ++id)
    ASSERT_TRUE(holds_.renew_hold(make_request(10, id), kNow));
  EXPECT_FALSE(holds_.renew_hold(make_request(5, 1000), kNow));
  holds_.merge_holds(std::vector<ArchiveHold>{{.archive_id = 7, .is_retired = true}}, kNow);
  EXPECT_TRUE(holds_.renew_hold(make_request(5, 1000), kNow));
  EXPECT_EQ(holds_.find_archived_lsn(kShard), 5U);
}

}  // namespace
}  // namespace keelkv::log
