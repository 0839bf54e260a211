#pragma once

#include <atomic>
#include <string>

#include "base/clock.h"
#include "io/thread_pool.h"
#include "log/storage/file_system.h"

namespace keelkv::log {

// Deletes files in small steps on its own thread. A file system that is mounted with `discard`
// passes the freed blocks to the disk at its next commit, and journal syncs wait behind that. See
// journal/snapshot-storage.md. Thread-safe.
class FileDeleter {
 public:
  explicit FileDeleter(FileSystem& file_system) : file_system_(file_system) {}

  // Does not block.
  void delete_file(std::string name);

  // While set, freeing space comes before the latency of commits.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  // Steps grow if the disk's latency would keep the deletion below this rate.
  void set_min_rate(std::uint64_t bytes_per_second) { min_bytes_per_second_ = bytes_per_second; }

 private:
  Status shrink_and_remove(const std::string& name, MonotonicTime request_time);

  FileSystem& file_system_;
  std::atomic<bool> is_urgent_ = false;
  std::atomic<std::uint64_t> min_bytes_per_second_ = 0;
  Duration mean_step_duration_{};  // Only `thread_` uses this.
  io::ThreadPool thread_{"delete", 1};
};

}  // namespace keelkv::log
