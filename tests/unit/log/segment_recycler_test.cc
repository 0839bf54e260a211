#include "log/node/segment_recycler.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/random.h"
#include "base/types.h"
#include "io/file_descriptor.h"
#include "log/node/file_deleter.h"
#include "log/storage/posix_file_system.h"
#include "log/storage/quota_file_system.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kFileBytes = 2 * kMiB;

class SegmentRecyclerTest : public testing::Test {
 protected:
  void SetUp() override {
    create_file("probe");
    const io::FileDescriptor file(open((directory_ / "probe").c_str(), O_RDWR));
    if (fallocate(file.get(), FALLOC_FL_ZERO_RANGE, 0, kFileBytes) != 0)
      GTEST_SKIP() << directory_ << " does not support FALLOC_FL_ZERO_RANGE";
    std::filesystem::remove(directory_ / "probe");
    recycler_.set_max_spare_bytes(2 * kFileBytes);
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void create_file(const std::string& name, std::size_t size_bytes = kFileBytes) {
    std::ofstream(directory_ / name) << std::string(size_bytes, 'x');
  }

  std::string open_and_read(const std::string& name) {
    return read_range(*recycler_.open_file(name, {.create = true}).value(), 0, kFileBytes).value();
  }

  const std::filesystem::path directory_ = testing::TempDir() + generate_random_hex(16);
  const std::unique_ptr<FileSystem> files_ = open_data_directory(directory_).value();
  SegmentRecycler recycler_{*files_, directory_};
};

TEST_F(SegmentRecyclerTest, CreatesSegmentFromClearedSpareFile) {
  create_file("segment-1-a");
  EXPECT_EQ(recycler_.recycle_file("segment-1-a"), std::nullopt);
  EXPECT_TRUE(open_and_read("snapshot-2-b").empty());
  EXPECT_FALSE(recycler_.open_file("segment-2-b", {}));
  EXPECT_TRUE(open_and_read("segment-2-b") == std::string(kFileBytes, '\0'));
  EXPECT_TRUE(open_and_read("segment-2-c").empty());
  EXPECT_EQ(files_->list_files()->size(), 3);
}

TEST_F(SegmentRecyclerTest, DoesNotReplaceExistingSegment) {
  create_file("segment-1-a");
  create_file("segment-2-b", 3);
  EXPECT_EQ(recycler_.recycle_file("segment-1-a"), std::nullopt);
  EXPECT_EQ(open_and_read("segment-2-b"), "xxx");
  EXPECT_EQ(open_and_read("segment-2-c").size(), kFileBytes);
}

TEST_F(SegmentRecyclerTest, DoesNotRecycleOpenFile) {
  create_file("segment-1-a");
  const std::unique_ptr<File> reader = files_->open_file("segment-1-a", {.read_only = true}).value();
  const std::optional<std::string> remaining_name = recycler_.recycle_file("segment-1-a");
  ASSERT_TRUE(remaining_name);
  EXPECT_EQ(files_->list_files(), std::vector{*remaining_name});
  EXPECT_TRUE(open_and_read("segment-2-b").empty());
}

TEST_F(SegmentRecyclerTest, KeepsOnlySuitableSegmentsWithinLimit) {
  create_file("segment-small", kBlockBytes);
  for (const char* name : {"snapshot-a", "segment-a", "segment-b", "segment-c"}) create_file(name);
  for (const char* name : {"segment-a", "segment-b"})
    EXPECT_EQ(recycler_.recycle_file(name), std::nullopt);
  EXPECT_EQ(recycler_.recycle_file("segment-c"), "segment-c");
  recycler_.set_max_spare_bytes(kGiB);
  for (const char* name : {"segment-small", "segment-missing", "snapshot-a"})
    EXPECT_EQ(recycler_.recycle_file(name), name);
}

TEST_F(SegmentRecyclerTest, ForgetsDeletedSpareFile) {
  create_file("segment-1-a");
  EXPECT_EQ(recycler_.recycle_file("segment-1-a"), std::nullopt);
  ASSERT_TRUE(files_->remove_file(files_->list_files()->front()));
  EXPECT_TRUE(open_and_read("segment-2-b").empty());
  EXPECT_FALSE(recycler_.set_max_spare_bytes(0));
}

TEST_F(SegmentRecyclerTest, DeleterRemovesExcessFilesAndUpdatesQuota) {
  for (const char* name : {"segment-a", "segment-b"}) create_file(name);
  const std::unique_ptr<FileSystem> counted_files = apply_quota(recycler_, UINT64_MAX).value();
  {
    FileDeleter deleter(*counted_files, &recycler_);
    for (const char* name : {"segment-a", "segment-b"}) deleter.delete_file(name);
  }
  EXPECT_EQ(counted_files->get_space()->directory_bytes, 0);
  EXPECT_EQ(files_->list_files()->size(), 2);
  FileDeleter(*counted_files, &recycler_).limit_spare_files(kFileBytes);
  EXPECT_EQ(files_->list_files()->size(), 1);
}

}  // namespace
}  // namespace keelkv::log
