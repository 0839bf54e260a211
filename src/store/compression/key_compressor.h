#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "store/compression/compression_batch.h"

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
  // Replaces assist_after_writes() after the effects of `records` were replayed.
  void assist_after_replay(std::span<const std::string_view> records);

  // Compresses every key that gains from it, on the calling thread.
  void compress_all_keys();

 private:
  struct Policy;
  using BatchPointer = std::shared_ptr<CompressionBatch>;

  Policy choose_policy() const;
  // Returns the work, in bytes of input to the compressor, or nothing at the end of a pass.
  std::optional<std::size_t> scan_next_keys(const Policy& policy, CompressionBatch& batch);
  void offer_entry(TableId table, Entry& entry, const Policy& policy, CompressionBatch& batch);
  void offer_compressed_entry(TableId table, const Entry& entry, CompressionBatch& batch);
  bool is_backlog_full() const;
  void count_expanded_bytes(std::size_t byte_count);
  void start_next_pass();
  void submit_batch();
  // Returns false if no result is ready.
  bool install_next_results(const Policy& policy);
  void install_results(CompressionBatch& batch, const Policy& policy);
  void install_result(const CompressionBatch& batch, const CompressionBatch::Candidate& candidate,
                      const Policy& policy);
  void replace_entry(const KeyLocation& location, Entry* entry, const CompressedValue& value);
  void compress_synchronously(int min_age, std::size_t max_work, bool may_train,
                              std::size_t last_table = kSlotCount);
  // Keeps the position of the pass.
  void compress_table(TableId table);

  DatabaseState& state_;
  CompressionContext* context_ = nullptr;

  std::uint64_t pass_number_ = 0;
  std::optional<MonotonicTime> pass_start_time_;
  std::size_t table_ = 0;
  std::uint64_t position_ = 0;
  std::size_t scanned_count_ = 0;
  // A value that gained too little is tried again in the pass after one of these has risen.
  std::size_t filter_generation_ = 0;
  bool was_memory_short_ = false;
  bool retries_rejected_values_ = false;

  std::int64_t replacement_growth_bytes_ = 0;  // Replacing dictionaries has added this much in all.
  BatchPointer open_batch_;
  MonotonicTime next_partial_batch_time_;
  std::deque<BatchPointer> submitted_batches_;
  std::size_t assisted_memory_bytes_ = 0;
  std::uint64_t assisted_expansion_count_ = 0;
  std::size_t recent_memory_bytes_ = 0;  // This is at most about a second old.
};

}  // namespace keelkv::store
