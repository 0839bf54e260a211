#pragma once

#include <array>
#include <deque>
#include <mutex>

#include "shard/forked_request.h"
#include "store/task_runner.h"

namespace keelkv::shard {

// Turns the effects of a fork into fragment records, as early as the fork provides them. Several
// tasks compress batches of them at once, a bounded distance ahead of the caller.
class FragmentEncoder {
 public:
  FragmentEncoder(std::shared_ptr<ForkExecution> execution, store::TaskRunner runner);
  FragmentEncoder(const FragmentEncoder&) = delete;
  FragmentEncoder& operator=(const FragmentEncoder&) = delete;
  ~FragmentEncoder();

  // Returns the next record, or nothing if none is ready. Call it again after each task has ended.
  std::optional<std::string> take_record();
  // Returns the size of the taken records' effects before their compression.
  std::uint64_t get_uncompressed_bytes() const { return uncompressed_bytes_; }
  // Returns whether all records were taken. No task uses the fork any longer then.
  bool is_complete() const { return has_reached_end_ && taken_count_ == requested_count_; }
  // Returns whether the records ended early, at a fragment that no record can hold.
  bool has_failed() const { return pipeline_->has_failed; }

 private:
  static constexpr std::size_t kBatchCount = 4;

  struct Record {
    std::string bytes;
    std::size_t uncompressed_bytes = 0;
  };

  struct Batch {
    // A task owns the other members while this is false.
    std::atomic<bool> is_ready = false;
    std::deque<Record> records;
    bool is_last = false;
  };

  struct Pipeline {
    void encode_next_batch();

    std::shared_ptr<ForkExecution> execution;
    std::mutex mutex;  // This guards Fork::take_fragment() and `started_count`.
    std::size_t started_count = 0;
    // Batch n is at index n modulo kBatchCount.
    std::array<Batch, kBatchCount> batches;
    std::atomic<bool> has_failed = false;
  };

  void request_batches();

  store::TaskRunner task_runner_;
  std::shared_ptr<Pipeline> pipeline_ = std::make_shared<Pipeline>();
  std::size_t requested_count_ = 0;
  std::size_t taken_count_ = 0;
  std::uint64_t uncompressed_bytes_ = 0;
  bool has_reached_end_ = false;
};

}  // namespace keelkv::shard
