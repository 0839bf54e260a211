// This file provides an in-memory disk and executor for the log storage. Both are deterministic and
// single-threaded.
#pragma once

#include <array>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <random>

#include "log/storage/disk_executor.h"
#include "log/storage/file_system.h"

namespace keelkv::log {

// Copying it gives an independent disk image; assigning an old copy models a rolled-back disk.
// Close all files before assigning or calling lose_power().
class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(std::uint64_t seed = 0) : random_(seed) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override;
  Status remove_file(const std::string& name) override;
  Result<std::vector<std::string>> list_files() override;
  Status sync_directory() override;
  Result<DiskSpace> get_space() override;

  // Keeps, drops or garbles each sector of the blocks that an unsynced write touches, and keeps or
  // drops each unsynced truncation, file creation and removal.
  void lose_power();

  // After `count` more modifying operations, every operation fails with kIo until
  // clear_failure(). This models a process that dies in the middle of a job.
  void fail_after(std::uint64_t count) { operations_until_failure_ = count; }
  void clear_failure() { operations_until_failure_ = kNever; }
  bool has_failed() const { return operations_until_failure_ == 0; }

  // A write that would raise the total size of the files above `bytes` fails with kNoSpace.
  void set_capacity(std::uint64_t bytes) { capacity_bytes_ = bytes; }
  std::uint64_t get_used_bytes() const;

  // Returns the contents of file `name`, which must exist.
  std::string_view get_contents(const std::string& name) const;
  void flip_bit(const std::string& name, std::uint64_t offset);

 private:
  class OpenFile;

  static constexpr std::uint64_t kNever = std::numeric_limits<std::uint64_t>::max();

  // Represents a write of `bytes` at `offset`, or a truncation to `offset`.
  struct Change {
    std::uint64_t offset = 0;
    std::string bytes;
    bool is_truncation = false;
  };

  struct Inode {
    std::string contents;
    std::string synced_contents;
    std::vector<Change> unsynced_changes;
  };

  using Directory = std::map<std::string, std::uint64_t>;

  static void apply_change(const Change& change, std::string& contents);
  void apply_change_partially(const Change& change, std::string& contents);
  Status check_available() const;
  Status count_operation();

  std::mt19937_64 random_;
  std::map<std::uint64_t, Inode> inodes_;
  std::uint64_t next_inode_number_ = 0;
  Directory directory_;
  Directory synced_directory_;
  std::uint64_t capacity_bytes_ = std::uint64_t{1} << 40;
  std::uint64_t operations_until_failure_ = kNever;
};

// Queues jobs until the test runs them. To model a crash, call clear().
class SimulatedDiskExecutor final : public DiskExecutor {
 public:
  void submit(DiskQueue queue, Job job) override;

  // The observer is called after each submit(), so that a simulator can schedule one run_job() for
  // it.
  void set_submit_observer(std::function<void(DiskQueue)> observer) {
    submit_observer_ = std::move(observer);
  }

  std::size_t get_job_count(DiskQueue queue) const;

  // Runs the job at `index` of `queue` and returns its completion, which the caller runs later.
  // For kWriteback, `index` must be 0.
  Task run_job(DiskQueue queue, std::size_t index = 0);

  // Runs jobs and their completions until no job is left.
  void run_until_idle();

  void clear() { queues_ = {}; }

 private:
  std::array<std::deque<Job>, kDiskQueueCount> queues_;
  std::function<void(DiskQueue)> submit_observer_;
};

}  // namespace keelkv::log
