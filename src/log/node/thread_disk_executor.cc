#include "log/node/thread_disk_executor.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kReadThreadCount = 4;

// Reads the clock from which the kernel takes modification times. It advances every 1 to 10 ms.
Duration read_file_time() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

ThreadDiskExecutor::ThreadDiskExecutor(io::EventLoop& loop, std::size_t journal_thread_count)
    : loop_(loop),
      pools_{io::ThreadPool("journal", journal_thread_count), io::ThreadPool("writeback", 1),
             io::ThreadPool("segment-read", kReadThreadCount)} {
  if (std::getenv("KEELKV_JOURNAL_THREAD") != nullptr) return;
  async_writer_ = AsyncWriter::create(loop, journal_thread_count).value_or(nullptr);
}

bool ThreadDiskExecutor::can_start_journal_write() {
  static const char* const kInterval = std::getenv("KEELKV_JOURNAL_INTERVAL_US");
  if (kInterval == nullptr) return true;
  if (interval_timer_.is_running()) return false;
  interval_timer_.start_after(std::stoi(kInterval) * 1us);
  return true;
}

void ThreadDiskExecutor::submit_journal_write(File& file, std::uint64_t offset,
                                              std::string_view bytes, WriteCallback callback) {
  const std::optional<int> descriptor = file.get_descriptor();
  static const bool kChecksTick = std::getenv("KEELKV_JOURNAL_TICK") != nullptr;
  const Duration tick = read_file_time();
  const bool updates_file_time = std::exchange(last_write_tick_, tick) != tick;
  if (!async_writer_ || !descriptor || (kChecksTick && updates_file_time)) {
    return DiskExecutor::submit_journal_write(file, offset, bytes, std::move(callback));
  }
  async_writer_->submit_write(
      *descriptor, offset, bytes,
      [this, &file, offset, bytes, start_time = MonotonicClock::now(),
       callback = std::move(callback)](std::int64_t result) mutable {
        if (std::cmp_equal(result, bytes.size())) {
          sync_latency_.record((MonotonicClock::now() - start_time).count());
          callback({});
        } else if (result >= 0 || result == -EAGAIN || result == -EOPNOTSUPP) {
          DiskExecutor::submit_journal_write(file, offset, bytes, std::move(callback));
        } else {
          callback(make_system_error(static_cast<int>(-result), "write to the journal"));
        }
      });
}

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
