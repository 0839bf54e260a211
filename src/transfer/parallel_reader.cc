#include "transfer/parallel_reader.h"

#include <future>
#include <vector>

#include "base/types.h"
#include "rdb/file_reader.h"

namespace keelkv::transfer {
namespace {

constexpr std::size_t kMaxBatchKeyCount = 4096;
constexpr std::size_t kMaxBatchBytes = 2 * kMiB;

class BatchDispatcher final : public rdb::EncodedFileVisitor {
 public:
  explicit BatchDispatcher(const ParallelReadOptions& options)
      : options_(options), calls_(options.thread_count) {}

  Status finish_calls() {
    KEELKV_RETURN_IF_ERROR(dispatch_batch());
    for (std::future<Status>& call : calls_) {
      if (call.valid()) KEELKV_RETURN_IF_ERROR(call.get());
    }
    return {};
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
    return is_full ? dispatch_batch() : Status();
  }

  Status visit_function_library(std::string_view source) override {
    KEELKV_RETURN_IF_ERROR(finish_calls());
    return options_.process_library(source);
  }

  Status dispatch_batch() {
    if (batch_.empty()) return {};
    const std::size_t thread_index = batch_count_++ % calls_.size();
    std::future<Status>& call = calls_[thread_index];
    if (call.valid()) KEELKV_RETURN_IF_ERROR(call.get());
    options_.report_batch(batch_.size());
    call = std::async(
        std::launch::async,
        [this, thread_index](std::vector<rdb::EncodedKey> keys) {
          return options_.process_keys(thread_index, keys);
        },
        std::exchange(batch_, {}));
    batch_bytes_ = 0;
    return {};
  }

  const ParallelReadOptions& options_;
  std::vector<rdb::EncodedKey> batch_;
  std::size_t batch_bytes_ = 0;
  std::size_t batch_count_ = 0;
  std::vector<std::future<Status>> calls_;
};

}  // namespace

Status read_in_parallel(std::string_view contents, const ParallelReadOptions& options) {
  BatchDispatcher dispatcher(options);
  KEELKV_RETURN_IF_ERROR(rdb::split_file(contents, dispatcher));
  return dispatcher.finish_calls();
}

}  // namespace keelkv::transfer
