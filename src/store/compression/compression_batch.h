#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "store/compression/compressed_value.h"
#include "store/key.h"

namespace keelkv::store {

class DictionaryTrainer;

// Carries copies of values to another thread, and their blocks back. It has no pointer into the
// database, which may change or be destroyed meanwhile.
class CompressionBatch {
 public:
  static constexpr std::size_t kFullBytes = 64 * kKiB;

  struct Candidate {
    TableId table = 0;
    ValueType type = ValueType::kNone;
    std::uint64_t hash = 0;
    std::uint64_t pass_number = 0;
    std::size_t bucket_index = 0;  // This is an argument for the RejectionFilter.
    std::size_t memory_bytes = 0;
    // A value that is compressed again has the checksum of its old block.
    std::optional<std::uint64_t> old_block_checksum = {};
    std::uint64_t expired_dictionary_id = 0;

    // The batch sets these.
    std::size_t name_offset = 0;
    std::size_t value_offset = 0;
    std::size_t value_bytes = 0;
    std::size_t block_offset = 0;
    std::size_t block_bytes = 0;  // It stays 0 if the value was only a sample.
    DictionaryPointer dictionary = {};
  };

  void reserve_buffers();
  void add_candidate(Candidate candidate, const Entry& entry);
  std::size_t get_input_bytes() const { return input_.size(); }

  // No other method but is_compressed() may be called while this runs.
  void compress_values(DictionaryTrainer& trainer, bool may_train);
  bool is_compressed() const { return is_compressed_; }

  bool has_candidates() const { return taken_count_ < candidates_.size(); }
  // The result is valid until clear().
  std::span<const Candidate> take_candidates(std::size_t max_count);
  KeyLocation locate_key(const Candidate& candidate) const;
  CompressedValue get_result(const Candidate& candidate) const;

  // Keeps the buffers.
  void clear();

 private:
  std::vector<Candidate> candidates_;
  std::size_t taken_count_ = 0;
  std::string input_;  // Names and serialized values alternate in it.
  std::string blocks_;
  std::atomic<bool> is_compressed_ = false;
};

// A new batch costs its worker a page fault for every 4 KiB, and returning those pages interrupts
// all workers. Thread-safe.
class BatchPool {
 public:
  std::shared_ptr<CompressionBatch> take_batch();
  void return_batch(std::shared_ptr<CompressionBatch> batch, std::size_t max_spare_count);

 private:
  std::mutex mutex_;
  std::vector<std::shared_ptr<CompressionBatch>> spare_batches_;
};

}  // namespace keelkv::store
