#include "log/storage/quota_file_system.h"

#include <gtest/gtest.h>

#include "base/types.h"
#include "support/simulated_disk.h"

namespace keelkv::log {
namespace {

TEST(QuotaFileSystem, CountsWritesUntilFileIsRemoved) {
  constexpr std::uint64_t kMaxBytes = 16 * kKiB;
  SimulatedFileSystem disk(/*seed=*/0);
  const std::unique_ptr<FileSystem> file_system = apply_quota(disk, kMaxBytes).value();
  const std::unique_ptr<File> file = file_system->open_file("file", {.create = true}).value();
  const std::string block(kBlockBytes, 'x');
  ASSERT_TRUE(file->truncate(0));
  ASSERT_TRUE(file->write(0, block));
  EXPECT_EQ(file_system->get_space()->free_bytes, kMaxBytes - kBlockBytes);
  EXPECT_EQ(file->write(kMaxBytes, block).error().code, ErrorCode::kNoSpace);

  ASSERT_TRUE(file_system->remove_file("file"));
  std::ignore = file->write(kBlockBytes, block);
  EXPECT_EQ(file_system->get_space()->free_bytes, kMaxBytes);
}

}  // namespace
}  // namespace keelkv::log
