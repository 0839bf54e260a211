#include "log/node/open_file_monitor.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/random.h"

namespace keelkv::log {
namespace {

class OpenFileMonitorTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(directory_);
    for (const char* name : {"journal", "manifest-0", "manifest-1"})
      std::ofstream(directory_ / name) << "contents";
    monitor_ = OpenFileMonitor::create(directory_).value();
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  const std::filesystem::path directory_ = testing::TempDir() + generate_random_hex(16);
  const std::filesystem::path path_ = directory_ / GetParam();
  OpenFileMonitor monitor_;
};

TEST_P(OpenFileMonitorTest, AcceptsGrowthButNotTruncation) {
  std::filesystem::resize_file(path_, 100);
  EXPECT_TRUE(monitor_.check_files());
  std::filesystem::resize_file(path_, 0);
  EXPECT_FALSE(monitor_.check_files());
}

TEST_P(OpenFileMonitorTest, ReportsDeletion) {
  std::filesystem::remove(path_);
  EXPECT_FALSE(monitor_.check_files());
}

TEST_P(OpenFileMonitorTest, ReportsReplacement) {
  std::filesystem::copy_file(path_, directory_ / "copy");
  std::filesystem::rename(directory_ / "copy", path_);
  EXPECT_FALSE(monitor_.check_files());
}

INSTANTIATE_TEST_SUITE_P(, OpenFileMonitorTest,
                         testing::Values("journal", "manifest-0", "manifest-1"));

}  // namespace
}  // namespace keelkv::log
