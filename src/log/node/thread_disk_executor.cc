#include "log/node/thread_disk_executor.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "base/logging.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kReadThreadCount = 4;
constexpr std::size_t kLargeEntryThreadCount = 4;

// Reads the clock from which the kernel takes modification times. It advances every 1 to 10 ms.
Duration read_file_time() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Returns whether the file is on an ext4 file system that has no journal of its own.
bool is_on_unjournaled_ext4(int descriptor) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return false;
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)), error);
  std::string journal_task;
  std::ifstream("/sys/fs/ext4" / device.filename() / "journal_task") >> journal_task;
  return journal_task == "<none>";
}

}  // namespace

ThreadDiskExecutor::ThreadDiskExecutor(io::EventLoop& loop, const Options& options)
    : loop_(loop),
      should_use_async_io_(options.should_use_async_io),
      pools_{io::ThreadPool("journal", options.max_concurrent_syncs),
             io::ThreadPool("writeback", 1), io::ThreadPool("segment-read", kReadThreadCount),
             io::ThreadPool("large-entry", kLargeEntryThreadCount)} {
  if (auto writer = AsyncWriter::create(loop, options.max_concurrent_syncs)) {
    async_writer_ = *std::move(writer);
  } else {
    log_info("a thread will write the journal: {}", writer.error().message);
  }
}

// A write that changes the modification time may wait for the file system's own journal. XFS
// refuses such a write under RWF_NOWAIT, but ext4 would block.
bool ThreadDiskExecutor::may_write_block(int descriptor) {
  if (!is_file_system_unjournaled_)
    is_file_system_unjournaled_ = is_on_unjournaled_ext4(descriptor);
  if (*is_file_system_unjournaled_) return false;
  const Duration file_time = read_file_time();
  return std::exchange(journal_modification_time_, file_time) != file_time;
}

void ThreadDiskExecutor::submit_journal_write(File& file, std::uint64_t offset,
                                              std::string_view bytes, WriteCallback callback) {
  const std::optional<int> descriptor = file.get_descriptor();
  if (!async_writer_ || !descriptor || may_write_block(*descriptor) || !should_use_async_io_()) {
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
