// Journal writes on a real file, through the thread and through Linux AIO.
#include <gtest/gtest.h>

#include "base/random.h"
#include "log/node/thread_disk_executor.h"
#include "log/storage/aligned_buffer.h"
#include "log/storage/posix_file_system.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kBlockCount = 64;
constexpr std::size_t kConcurrentWriteCount = 4;

class DiskExecutorTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    AlignedBuffer zeros;
    zeros.append_zeros(kBlockCount * kBlockBytes);
    ASSERT_TRUE(open_file({.create = true, .direct = true})->write_durably(0, zeros.get_view()));
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      blocks_.append(std::string(kBlockBytes, static_cast<char>('0' + index)));
    }
  }

  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::unique_ptr<File> open_file(OpenOptions options) {
    return file_system_->open_file("journal", options).value();
  }

  // Returns how many of the writes have succeeded.
  std::size_t write_blocks(File& file) {
    std::size_t success_count = 0;
    std::size_t completion_count = 0;
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      const std::uint64_t offset = index * kBlockBytes;
      executor_.submit_journal_write(file, offset, blocks_.get_view().substr(offset, kBlockBytes),
                                     [&](const Status& status) {
                                       success_count += status ? 1 : 0;
                                       ++completion_count;
                                     });
      loop_.run_until([&] { return index + 1 - completion_count < kConcurrentWriteCount; });
    }
    loop_.run_until([&] { return completion_count == kBlockCount; });
    return success_count;
  }

  AlignedBuffer blocks_;

 private:
  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("keelkv-" + generate_random_hex(8));
  std::unique_ptr<FileSystem> file_system_ = open_data_directory(directory_).value();
  io::EventLoop loop_;
  ThreadDiskExecutor executor_{loop_, {kConcurrentWriteCount, [] { return GetParam(); }}};
};

TEST_P(DiskExecutorTest, WritesEveryBlockAtItsOffset) {
  EXPECT_EQ(write_blocks(*open_file({.direct = true})), kBlockCount);
  EXPECT_TRUE(read_range(*open_file({}), 0, blocks_.get_size()) == blocks_.get_view());
}

TEST_P(DiskExecutorTest, ReportsEveryFailedWrite) {
  EXPECT_EQ(write_blocks(*open_file({.direct = true, .read_only = true})), 0U);
}

INSTANTIATE_TEST_SUITE_P(, DiskExecutorTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "AsyncIo" : "Thread"; });

}  // namespace
}  // namespace keelkv::log
