#pragma once

#include <atomic>
#include <string>

#include "base/clock.h"
#include "io/thread_pool.h"
#include "log/node/segment_recycler.h"

namespace keelkv::log {

// Deletes files in small steps on its own thread. A file system that is mounted with `discard`
// passes the freed blocks to the disk at its next commit, and journal syncs wait behind that. See
// journal/snapshot-storage.md. Thread-safe.
class FileDeleter {
 public:
  // `recycler` may be null. Otherwise it lies below `file_system`, and may keep a deleted file.
  explicit FileDeleter(FileSystem& file_system, SegmentRecycler* recycler = nullptr)
      : file_system_(file_system), recycler_(recycler) {}

  // Does not block.
  void delete_file(std::string name);

  // While set, freeing space comes before the latency of commits.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  // Steps grow if the disk's latency would keep the deletion below this rate.
  void set_min_rate(std::uint64_t bytes_per_second) { min_bytes_per_second_ = bytes_per_second; }
  // Deletes the recycler's spare files above `byte_count`. Does not block.
  void limit_spare_files(std::uint64_t byte_count);

 private:
  void delete_now(const std::string& name, MonotonicTime request_time);
  Status shrink_and_remove(const std::string& name, MonotonicTime request_time);

  FileSystem& file_system_;
  SegmentRecycler* const recycler_;
  std::atomic<bool> is_limiting_spare_files_ = false;
  std::atomic<bool> is_urgent_ = false;
  std::atomic<std::uint64_t> min_bytes_per_second_ = 0;
  Duration mean_step_duration_{};  // Only `thread_` uses this.
  io::ThreadPool thread_{"delete", 1};
};

}  // namespace keelkv::log
