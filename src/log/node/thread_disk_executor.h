#pragma once

#include "base/histogram.h"
#include "io/thread_pool.h"
#include "log/node/async_writer.h"
#include "log/storage/disk_executor.h"

namespace keelkv::log {

// Runs disk jobs on threads and posts their completions to `loop`.
class ThreadDiskExecutor final : public DiskExecutor {
 public:
  struct Options {
    std::size_t max_concurrent_syncs = 1;
    // While this returns true, the loop submits journal writes itself, unless the kernel might
    // block it or refuses AIO.
    std::function<bool()> should_use_async_io;
  };

  ThreadDiskExecutor(io::EventLoop& loop, const Options& options);

  void submit(DiskQueue queue, Job job) override;
  void submit_journal_write(File& file, std::uint64_t offset, std::string_view bytes,
                            WriteCallback callback) override;

  // Returns the nanoseconds from the submission of each journal write to its completion.
  const Histogram& get_sync_latency() const { return sync_latency_; }

 private:
  bool may_write_block(int descriptor);

  io::EventLoop& loop_;
  Histogram sync_latency_;
  std::unique_ptr<AsyncWriter> async_writer_;
  const std::function<bool()> should_use_async_io_;
  Duration journal_modification_time_{};
  std::optional<bool> is_file_system_unjournaled_;  // The first journal write sets it.
  std::array<io::ThreadPool, kDiskQueueCount> pools_;
};

}  // namespace keelkv::log
