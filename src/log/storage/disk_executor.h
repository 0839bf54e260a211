#pragma once

#include <cstddef>
#include <functional>

namespace keelkv::log {

// Each queue has its own threads, so a slow job delays only its own kind.
enum class DiskQueue {
  kJournal,    // Jobs may overlap, up to StorageOptions::max_concurrent_syncs.
  kWriteback,  // Jobs run one at a time, in order.
  kRead,       // Jobs may overlap.
};

inline constexpr std::size_t kDiskQueueCount = 3;

// Runs blocking file operations away from the event loop.
class DiskExecutor {
 public:
  using Task = std::move_only_function<void()>;

  // Returns the completion, which then runs on the event loop's thread.
  using Job = std::move_only_function<Task()>;

  virtual ~DiskExecutor() = default;

  // Never runs `job` or its completion before returning.
  virtual void submit(DiskQueue queue, Job job) = 0;
};

}  // namespace keelkv::log
