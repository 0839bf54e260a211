#pragma once

#include "base/histogram.h"
#include "io/thread_pool.h"
#include "log/storage/disk_executor.h"

namespace keelkv::log {

// Runs disk jobs on threads and posts their completions to `loop`.
class ThreadDiskExecutor final : public DiskExecutor {
 public:
  ThreadDiskExecutor(io::EventLoop& loop, std::size_t journal_thread_count);

  void submit(DiskQueue queue, Job job) override;

  // Nanoseconds from the submission of each journal write to its completion.
  const Histogram& get_sync_latency() const { return sync_latency_; }

 private:
  io::EventLoop& loop_;
  Histogram sync_latency_;
  std::array<io::ThreadPool, kDiskQueueCount> pools_;
};

}  // namespace keelkv::log
