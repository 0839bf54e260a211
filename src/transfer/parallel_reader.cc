#include "transfer/parallel_reader.h"

#include <atomic>
#include <condition_variable>
#include <future>
#include <map>
#include <mutex>
#include <vector>

#include "base/thread_start.h"
#include "base/types.h"
#include "rdb/file_reader.h"

namespace keelkv::transfer {
namespace {

constexpr std::size_t kMaxBatchKeyCount = 4096;
constexpr std::size_t kMaxBatchBytes = 1 * kMiB;

std::unexpected<Error> make_cancellation_error() {
  return make_error(ErrorCode::kCancelled, "another thread has failed");
}

struct SharedProgress {
  std::atomic<bool> has_failed = false;
  std::mutex report_mutex;
};

// Reads one part of the file, and processes its keys in batches.
class PartReader final : public rdb::EncodedFileVisitor {
 public:
  PartReader(const ParallelReadOptions& options, std::size_t thread_index, SharedProgress& progress)
      : options_(options), thread_index_(thread_index), progress_(progress) {}

  // Succeeds if it stops because another thread has failed.
  Status read_part(const rdb::FilePart& part) {
    Status status = part(*this);
    if (status) status = process_batch();
    if (!status) progress_.has_failed = true;
    return is_cancelled_ ? Status() : status;
  }

 private:
  Status visit_key(rdb::EncodedKey key) override {
    if (!options_.database && key.database != 0) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "it has keys in database {}, such as {:?}, but a cluster has only one; choose the "
          "database to import with --database",
          key.database, key.name.substr(0, 200));
    }
    if (key.database != options_.database.value_or(0)) return {};
    // A stream is always decoded.
    if (key.value != nullptr && !options_.may_drop_producer_state &&
        rdb::get_producer_deadline(*key.value) > get_unix_milliseconds()) {
      return make_error(ErrorCode::kInvalidArgument, "stream {:?} {}", key.name.substr(0, 200),
                        kProducerStateError);
    }
    batch_bytes_ += key.name.size() + key.expanded_bytes;
    batch_.push_back(std::move(key));
    const bool is_full = batch_.size() >= kMaxBatchKeyCount || batch_bytes_ >= kMaxBatchBytes;
    return is_full ? process_batch() : Status();
  }

  // rdb::divide_file() returns the libraries.
  Status visit_function_library(std::string_view /*source*/) override { return {}; }

  Status process_batch() {
    is_cancelled_ = progress_.has_failed;
    if (is_cancelled_) return make_cancellation_error();
    if (batch_.empty()) return {};
    KEELKV_RETURN_IF_ERROR(options_.process_keys(thread_index_, batch_));
    const std::size_t key_count = batch_.size();
    batch_.clear();
    batch_bytes_ = 0;
    const std::lock_guard lock(progress_.report_mutex);
    options_.report_batch(key_count);
    return {};
  }

  const ParallelReadOptions& options_;
  const std::size_t thread_index_;
  SharedProgress& progress_;
  std::vector<rdb::EncodedKey> batch_;
  std::size_t batch_bytes_ = 0;
  bool is_cancelled_ = false;
};

// A cluster's file is ordered by slot, so distant parts of it go to different shards of the target.
// Each thread therefore gets the part that is farthest from those of the other threads.
class PartQueue {
 public:
  void add_part(rdb::FilePart part) {
    const std::lock_guard lock(mutex_);
    parts_by_index_.emplace(part_count_++, std::move(part));
    has_changed_.notify_one();
  }

  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    has_changed_.notify_all();
  }

  // Returns null once the queue is closed and empty.
  rdb::FilePart take_part(std::size_t thread_index) {
    std::unique_lock lock(mutex_);
    part_indexes_by_thread_.erase(thread_index);
    has_changed_.wait(lock, [this] { return is_closed_ || !parts_by_index_.empty(); });
    if (parts_by_index_.empty()) return nullptr;
    const auto part = parts_by_index_.extract(std::ranges::max_element(
        parts_by_index_, {}, [this](const auto& entry) { return measure_distance(entry.first); }));
    part_indexes_by_thread_[thread_index] = part.key();
    return std::move(part.mapped());
  }

 private:
  int measure_distance(int part_index) const {
    int distance = part_count_;
    for (const auto& [thread_index, other_index] : part_indexes_by_thread_)
      distance = std::min(distance, std::abs(part_index - other_index));
    return distance;
  }

  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::map<int, rdb::FilePart> parts_by_index_;
  std::map<std::size_t, int> part_indexes_by_thread_;
  int part_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace

Status check_keys(std::span<rdb::EncodedKey> keys) {
  for (rdb::EncodedKey& key : keys) {
    KEELKV_RETURN_IF_ERROR(key.decode_value());
    key.value.reset();
  }
  return {};
}

Status read_in_parallel(const rdb::GrowingFile& file, const ParallelReadOptions& options) {
  SharedProgress progress;
  PartQueue queue;
  const auto read_parts = [&](std::size_t thread_index) -> Status {
    while (const rdb::FilePart part = queue.take_part(thread_index)) {
      if (progress.has_failed) break;
      KEELKV_RETURN_IF_ERROR(PartReader(options, thread_index, progress).read_part(part));
    }
    return {};
  };
  std::vector<std::future<Status>> threads;
  bool is_cancelled = false;
  const auto wait_for_prefix = [&](std::size_t min_bytes) -> Result<rdb::FilePrefix> {
    is_cancelled = progress.has_failed;
    return is_cancelled ? make_cancellation_error() : file(min_bytes);
  };
  const auto libraries = rdb::divide_file(
      wait_for_prefix, kMaxBatchBytes,
      [&](rdb::FilePart part) {
        queue.add_part(std::move(part));
        if (threads.size() < options.thread_count)
          threads.push_back(start_async(std::bind_front(read_parts, threads.size())));
      },
      options.allows_slot_imports);
  queue.close();
  if (!libraries && !is_cancelled) {
    progress.has_failed = true;
    return std::unexpected(libraries.error());
  }
  for (std::future<Status>& thread : threads) KEELKV_RETURN_IF_ERROR(thread.get());
  for (const std::string& source : *libraries)
    KEELKV_RETURN_IF_ERROR(options.process_library(source));
  return {};
}

}  // namespace keelkv::transfer
