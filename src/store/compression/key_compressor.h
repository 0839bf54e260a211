#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "store/key.h"

namespace keelkv::store {

struct CompressionContext;
struct DatabaseState;

// Passes over a database's keys, and compresses those that no transaction has opened for a while.
// That changes no data, so it needs no log record, and each copy decides for itself. No transaction
// may be open during its methods. See journal/compression.md.
class KeyCompressor {
 public:
  enum class Progress : std::uint8_t {
    kIdle,     // The next keys are not due yet.
    kWaiting,  // A task has to finish first.
    kBusy,
  };

  explicit KeyCompressor(DatabaseState& state) : state_(state) {}

  // Without a context, nothing is compressed.
  void set_context(CompressionContext& context) { context_ = &context; }
  // Lets every key that a snapshot has left compressed stay expanded once it is read again.
  void allow_all_promotions();

  // Works for some tens of microseconds. Precondition: it has a context.
  Progress run_step(MonotonicTime now);

  // Call this after writes. Under MemoryPressure::kCritical, or under kHigh if the data grows fast
  // or the tasks are behind, it compresses on the calling thread in proportion to the growth. That
  // slows writes and replay down to what fits.
  void assist_after_writes();

  // Compresses every key that gains from it, on the calling thread.
  void compress_all_keys();

 private:
  struct Batch;
  struct Candidate;

  // Returns the work, in bytes of input to the compressor, or nothing at the end of a pass.
  std::optional<std::size_t> scan_next_keys(int min_age, Batch& batch);
  static bool is_eligible(const Entry& entry);
  bool is_backlog_full() const;
  void start_next_pass();
  void submit_batch();
  // Returns false if no result is ready.
  bool install_next_results();
  void install_result(const Candidate& candidate);
  void compress_synchronously(int min_age, std::size_t max_work, bool may_train);

  DatabaseState& state_;
  CompressionContext* context_ = nullptr;

  std::uint64_t pass_number_ = 0;
  std::optional<MonotonicTime> pass_start_time_;
  std::size_t table_ = 0;
  std::uint64_t position_ = 0;
  std::size_t scanned_count_ = 0;
  // A value that gained too little without a dictionary is tried again in the pass after one
  // appears.
  std::size_t trained_group_count_ = 0;
  bool retries_rejected_values_ = false;

  std::shared_ptr<Batch> open_batch_;
  MonotonicTime next_partial_batch_time_;
  std::deque<std::shared_ptr<Batch>> submitted_batches_;
  std::size_t assisted_memory_bytes_ = 0;
  std::size_t recent_memory_bytes_ = 0;  // This is at most about a second old.
};

}  // namespace keelkv::store
