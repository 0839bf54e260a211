#pragma once

#include "base/histogram.h"
#include "io/thread_pool.h"
#include "log/node/async_writer.h"
#include "log/storage/disk_executor.h"

namespace keelkv::log {

// Runs disk jobs on threads and posts their completions to `loop`.
class ThreadDiskExecutor final : public DiskExecutor {
 public:
  ThreadDiskExecutor(io::EventLoop& loop, std::size_t journal_thread_count);

  void submit(DiskQueue queue, Job job) override;
  void submit_journal_write(File& file, std::uint64_t offset, std::string_view bytes,
                            WriteCallback callback) override;
  bool can_start_journal_write() override;
  std::function<void()> flush_journal;

  // Nanoseconds from the submission of each journal write to its completion.
  const Histogram& get_sync_latency() const { return sync_latency_; }

 private:
  io::EventLoop& loop_;
  Histogram sync_latency_;
  std::unique_ptr<AsyncWriter> async_writer_;
  Duration last_write_tick_{};
  io::Timer interval_timer_{loop_, [this] { flush_journal(); }};
  std::array<io::ThreadPool, kDiskQueueCount> pools_;
};

}  // namespace keelkv::log
