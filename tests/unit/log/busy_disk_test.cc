// Snapshots and deletions keep up with the log although each of their requests is slow.
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/types.h"
#include "log/node/file_deleter.h"
#include "log/node/paced_file_system.h"
#include "log/storage/forwarding_file_system.h"
#include "support/simulated_disk.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kFileBytes = 32 * kMiB;
constexpr std::size_t kRequestBytes = 128 * kKiB;

class SlowFile final : public ForwardingFile {
 public:
  SlowFile(std::unique_ptr<File> file, std::size_t& request_count)
      : ForwardingFile(std::move(file)), request_count_(request_count) {}

  Status write(std::uint64_t offset, std::string_view bytes) override {
    delay_request();
    return ForwardingFile::write(offset, bytes);
  }
  Status truncate(std::uint64_t size) override {
    delay_request();
    return ForwardingFile::truncate(size);
  }

 private:
  void delay_request() {
    ++request_count_;
    std::this_thread::sleep_for(3ms);
  }

  std::size_t& request_count_;
};

class SlowFileSystem final : public ForwardingFileSystem {
 public:
  using ForwardingFileSystem::ForwardingFileSystem;

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    KEELKV_ASSIGN_OR_RETURN(auto file, ForwardingFileSystem::open_file(name, options));
    return std::make_unique<SlowFile>(std::move(file), request_count);
  }
  Status remove_file(const std::string& name) override {
    removal.set_value();
    return ForwardingFileSystem::remove_file(name);
  }

  std::size_t request_count = 0;
  std::promise<void> removal;
};

class BusyDiskTest : public testing::Test {
 protected:
  // Returns the number of requests.
  std::size_t write_file(std::uint64_t min_bytes_per_second) {
    const auto paced = apply_pacing(
        slow_files_, {[] { return kGiB; }, kRequestBytes, 1, [=] { return min_bytes_per_second; }});
    const auto file = paced->open_file("file", {.create = true}).value();
    EXPECT_TRUE(file->write(0, std::string(kFileBytes, 'x')));
    EXPECT_EQ(file->get_size().value(), kFileBytes);
    return std::exchange(slow_files_.request_count, 0);
  }

  SimulatedFileSystem files_;
  SlowFileSystem slow_files_{files_};
};

TEST_F(BusyDiskTest, SnapshotRequestsGrowOnlyIfTheLogDoes) {
  EXPECT_EQ(write_file(0), kFileBytes / kRequestBytes);
  EXPECT_LT(write_file(kGiB), 32);
}

TEST_F(BusyDiskTest, DeletionStepsGrowWithTheLog) {
  write_file(kGiB);
  FileDeleter deleter(slow_files_);
  deleter.set_min_rate(kGiB);
  const std::future<void> removal = slow_files_.removal.get_future();
  deleter.delete_file("file");
  removal.wait();
  EXPECT_LT(slow_files_.request_count, 16);
}

}  // namespace
}  // namespace keelkv::log
