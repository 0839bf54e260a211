#include "log/node/paced_file_system.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/types.h"
#include "log/storage/forwarding_file_system.h"

namespace keelkv::log {
namespace {

class RateLimiter {
 public:
  explicit RateLimiter(std::function<std::uint64_t()> get_bytes_per_second)
      : get_bytes_per_second_(std::move(get_bytes_per_second)) {}

  // Sleeps until a transfer of `byte_count` bytes may start.
  void acquire(std::uint64_t byte_count) {
    const MonotonicTime now = MonotonicClock::now();
    std::unique_lock lock(mutex_);
    const MonotonicTime start_time = std::max(now - kMaxCredit, next_start_time_);
    next_start_time_ = start_time + Duration(1s) * byte_count / get_bytes_per_second_();
    lock.unlock();
    std::this_thread::sleep_for(start_time - now);
  }

 private:
  // Makes up for oversleeping.
  static constexpr Duration kMaxCredit = 500us;

  const std::function<std::uint64_t()> get_bytes_per_second_;
  std::mutex mutex_;
  MonotonicTime next_start_time_;
};

// std::counting_semaphore of libstdc++ 12 can miss a wake-up.
class RequestSemaphore {
 public:
  explicit RequestSemaphore(std::size_t count) : free_count_(count) {}

  void acquire() {
    std::unique_lock lock(mutex_);
    slot_released_.wait(lock, [this] { return free_count_ > 0; });
    --free_count_;
  }

  void release() {
    const std::lock_guard lock(mutex_);
    ++free_count_;
    slot_released_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable slot_released_;
  std::size_t free_count_;
};

struct Pacer {
  static constexpr std::size_t kMaxRequestBytes = 4 * kMiB;
  // A disk that answers faster has no queue of other requests.
  static constexpr Duration kMinCongestedLatency = 2ms;

  explicit Pacer(const PacingOptions& options)
      : min_request_bytes(options.request_bytes),
        get_min_bytes_per_second(options.get_min_bytes_per_second),
        request_bytes(options.request_bytes),
        read_limiter(options.get_bytes_per_second),
        write_limiter(options.get_bytes_per_second),
        request_semaphore(options.max_concurrent_requests) {}

  template <typename Request>
  auto run_request(RateLimiter& limiter, std::size_t byte_count, Request request) {
    limiter.acquire(byte_count);
    request_semaphore.acquire();
    const MonotonicTime start_time = MonotonicClock::now();
    auto result = request();
    if (get_min_bytes_per_second) record_latency(MonotonicClock::now() - start_time);
    request_semaphore.release();
    return result;
  }

  void record_latency(Duration latency) {
    const Duration mean = ((3 * mean_latency.load()) + latency) / 4;
    mean_latency = mean;
    const auto needed_bytes = static_cast<std::size_t>(
        mean < kMinCongestedLatency
            ? 0
            : static_cast<double>(get_min_bytes_per_second()) * to_seconds(mean));
    request_bytes =
        std::max(std::min(needed_bytes, kMaxRequestBytes) / min_request_bytes, std::size_t{1}) *
        min_request_bytes;
  }

  const std::size_t min_request_bytes;
  const std::function<std::uint64_t()> get_min_bytes_per_second;
  std::atomic<std::size_t> request_bytes;
  std::atomic<Duration> mean_latency = Duration::zero();
  RateLimiter read_limiter;
  RateLimiter write_limiter;
  RequestSemaphore request_semaphore;
};

class PacedFile final : public ForwardingFile {
 public:
  PacedFile(std::unique_ptr<File> file, Pacer& pacer)
      : ForwardingFile(std::move(file)), pacer_(pacer) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<char> output) override {
    std::size_t total = 0;
    while (total < output.size()) {
      const auto part =
          output.subspan(total, std::min(output.size() - total, pacer_.request_bytes.load()));
      KEELKV_ASSIGN_OR_RETURN(const std::size_t count,
                              pacer_.run_request(pacer_.read_limiter, part.size(), [&] {
                                return ForwardingFile::read(offset + total, part);
                              }));
      total += count;
      if (count < part.size()) break;
    }
    return total;
  }

  Status write(std::uint64_t offset, std::string_view bytes) override {
    for (std::size_t total = 0; total < bytes.size();) {
      const std::string_view part = bytes.substr(total, pacer_.request_bytes.load());
      KEELKV_RETURN_IF_ERROR(pacer_.run_request(pacer_.write_limiter, part.size(), [&] {
        return ForwardingFile::write(offset + total, part);
      }));
      total += part.size();
    }
    return {};
  }

 private:
  Pacer& pacer_;
};

class PacedFileSystem final : public ForwardingFileSystem {
 public:
  PacedFileSystem(FileSystem& file_system, const PacingOptions& options)
      : ForwardingFileSystem(file_system), pacer_(options) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    KEELKV_ASSIGN_OR_RETURN(auto file, ForwardingFileSystem::open_file(name, options));
    return std::make_unique<PacedFile>(std::move(file), pacer_);
  }

 private:
  Pacer pacer_;
};

}  // namespace

std::unique_ptr<FileSystem> apply_pacing(FileSystem& file_system, const PacingOptions& options) {
  return std::make_unique<PacedFileSystem>(file_system, options);
}

}  // namespace keelkv::log
