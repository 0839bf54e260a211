#pragma once

#include <cstddef>
#include <functional>

#include "log/storage/file_system.h"

namespace keelkv::log {

// Each queue has its own threads, so a slow job delays only its own kind.
enum class DiskQueue {
  kJournal,     // Jobs may overlap, up to StorageOptions::max_concurrent_syncs.
  kWriteback,   // Jobs run one at a time, in order.
  kRead,        // Jobs may overlap.
  kLargeEntry,  // Jobs may overlap.
};

inline constexpr std::size_t kDiskQueueCount = 4;

// Runs blocking file operations away from the event loop.
class DiskExecutor {
 public:
  using Task = std::move_only_function<void()>;

  // Returns the completion, which then runs on the event loop's thread.
  using Job = std::move_only_function<Task()>;

  using WriteCallback = std::move_only_function<void(Status)>;

  virtual ~DiskExecutor() = default;

  // Never runs `job` or its completion before returning.
  virtual void submit(DiskQueue queue, Job job) = 0;

  // Durably overwrites allocated blocks of a direct file, as a job of DiskQueue::kJournal would.
  // `file` and `bytes` must stay valid until `callback` runs on the event loop's thread.
  virtual void submit_journal_write(File& file, std::uint64_t offset, std::string_view bytes,
                                    WriteCallback callback) {
    submit(DiskQueue::kJournal, [&file, offset, bytes, callback = std::move(callback)]() mutable {
      return [status = file.write_durably(offset, bytes),
              callback = std::move(callback)]() mutable { callback(std::move(status)); };
    });
  }
};

}  // namespace keelkv::log
