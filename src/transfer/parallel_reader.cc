#include "transfer/parallel_reader.h"

#include <atomic>
#include <future>
#include <mutex>
#include <vector>

#include "base/types.h"
#include "rdb/file_reader.h"

namespace keelkv::transfer {
namespace {

constexpr std::size_t kMaxBatchKeyCount = 4096;
constexpr std::size_t kMaxBatchBytes = 1 * kMiB;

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
    batch_bytes_ += key.name.size() + key.expanded_bytes;
    batch_.push_back(std::move(key));
    const bool is_full = batch_.size() >= kMaxBatchKeyCount || batch_bytes_ >= kMaxBatchBytes;
    return is_full ? process_batch() : Status();
  }

  // rdb::divide_file() returns the libraries.
  Status visit_function_library(std::string_view /*source*/) override { return {}; }

  Status process_batch() {
    is_cancelled_ = progress_.has_failed;
    if (is_cancelled_) return make_error(ErrorCode::kCancelled, "another thread has failed");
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

}  // namespace

// A cluster's file is ordered by slot, so distant parts of it go to different shards of the target.
Status read_in_parallel(std::string_view contents, const ParallelReadOptions& options) {
  SharedProgress progress;
  std::vector<std::future<Status>> threads;
  const std::size_t part_bytes =
      std::max((contents.size() / options.thread_count) + 1, kMaxBatchBytes);
  const auto libraries = rdb::divide_file(contents, part_bytes, [&](rdb::FilePart part) {
    threads.push_back(
        std::async(std::launch::async, [&, thread_index = threads.size(), part = std::move(part)] {
          return PartReader(options, thread_index, progress).read_part(part);
        }));
  });
  if (!libraries) {
    progress.has_failed = true;
    return std::unexpected(libraries.error());
  }
  for (std::future<Status>& thread : threads) KEELKV_RETURN_IF_ERROR(thread.get());
  for (const std::string& source : *libraries)
    KEELKV_RETURN_IF_ERROR(options.process_library(source));
  return {};
}

}  // namespace keelkv::transfer
