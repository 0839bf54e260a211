#include "log/node/file_deleter.h"

#include <algorithm>
#include <thread>

#include "base/injection.h"
#include "base/logging.h"
#include "base/types.h"

namespace keelkv::log {
namespace {

constexpr Duration kStepInterval = 5ms;
constexpr std::uint64_t kMinStepBytes = 1 * kMiB;
constexpr std::uint64_t kMaxStepBytes = 32 * kMiB;
// The step grows by kMinStepBytes for each such period that a file has waited, so that deletion
// keeps up with any rate of writing.
constexpr Duration kStepGrowthPeriod = 20s;

}  // namespace

void FileDeleter::delete_file(std::string name) {
  thread_.submit([this, name = std::move(name), request_time = MonotonicClock::now()] {
    const Status status = shrink_and_remove(name, request_time);
    if (!status && status.error().code != ErrorCode::kNotFound) {
      log_error("{} stays until the next start: {}", name, status.error().message);
    }
  });
}

Status FileDeleter::shrink_and_remove(const std::string& name, MonotonicTime request_time) {
  KEELKV_ASSIGN_OR_RETURN(const auto file, file_system_.open_file(name, {}));
  KEELKV_ASSIGN_OR_RETURN(std::uint64_t size, file->get_size());
  while (size > 0) {
    const MonotonicTime start_time = MonotonicClock::now();
    const std::uint64_t period_count = (start_time - request_time) / kStepGrowthPeriod;
    const auto needed_bytes = static_cast<std::uint64_t>(
        static_cast<double>(min_bytes_per_second_) * to_seconds(mean_step_duration_));
    const std::uint64_t step_bytes =
        is_urgent_
            ? kMaxStepBytes
            : std::min(std::max(kMinStepBytes * (1 + period_count), needed_bytes), kMaxStepBytes);
    const std::uint64_t freed_bytes = std::min(size, step_bytes);
    size = (size - freed_bytes) / kBlockBytes * kBlockBytes;
    KEELKV_RETURN_IF_ERROR(file->truncate(size));
    // Without the sync, the file system would collect the steps of several seconds.
    KEELKV_RETURN_IF_ERROR(file->sync());
    std::this_thread::sleep_for(kStepInterval * freed_bytes / step_bytes);
    mean_step_duration_ += (MonotonicClock::now() - start_time - mean_step_duration_) / 4;
  }
  KEELKV_RETURN_IF_ERROR(file_system_.remove_file(name));
  reach_injection_point("obsolete_file_deleted");
  return {};
}

}  // namespace keelkv::log
