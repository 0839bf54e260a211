#include "backup/directory_store.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "base/random.h"

namespace keelkv::backup {
namespace {

TEST(DirectoryStoreTest, FailedPutLeavesNoTemporaryFile) {
  const std::filesystem::path root = testing::TempDir() + generate_random_hex(16);
  // A file cannot be renamed to the name of a directory.
  std::filesystem::create_directories(root / "object");
  EXPECT_FALSE(open_directory_store(root)->put_object("object", "bytes"));
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(root)), 1);
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace keelkv::backup
