#include "log/node/thread_disk_executor.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kReadThreadCount = 4;

}  // namespace

ThreadDiskExecutor::ThreadDiskExecutor(io::EventLoop& loop, std::size_t journal_thread_count)
    : loop_(loop),
      pools_{io::ThreadPool("journal", journal_thread_count), io::ThreadPool("writeback", 1),
             io::ThreadPool("segment-read", kReadThreadCount)} {}

void ThreadDiskExecutor::submit(DiskQueue queue, Job job) {
  pools_.at(std::to_underlying(queue))
      .submit([this, queue, start_time = MonotonicClock::now(), job = std::move(job)]() mutable {
        loop_.post([this, queue, start_time, completion = job()]() mutable {
          if (queue == DiskQueue::kJournal) {
            sync_latency_.record((MonotonicClock::now() - start_time).count());
          }
          completion();
        });
      });
}

}  // namespace keelkv::log
