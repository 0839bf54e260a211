#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "store/entry.h"

namespace keelkv::store {

// Learns which combinations of key pattern, type and size gain too little from compression, so that
// only samples of them are tried. Thread-safe.
class RejectionFilter {
 public:
  // A node that is short of memory accepts smaller gains, so its results are counted apart.
  static std::size_t compute_bucket_index(const Entry& entry, std::size_t memory_bytes,
                                          bool is_memory_short);

  bool should_try(std::size_t bucket_index, std::uint64_t key_hash) const;
  void record_result(std::size_t bucket_index, std::size_t memory_bytes, bool has_gain);
  // Forgets all results if `trained_group_count` has risen, because a first dictionary changes
  // them.
  void record_trained_groups(std::size_t trained_group_count);

  // This rises whenever values that were rejected or skipped may gain after all.
  std::size_t get_generation() const { return trained_group_count_ + recovery_count_; }

 private:
  // Each holds the bytes of the rejected values, minus a multiple of those of the accepted ones.
  std::array<std::atomic<std::int64_t>, 4096> scores_{};
  std::atomic<std::size_t> trained_group_count_ = 0;
  std::atomic<std::size_t> recovery_count_ = 0;
};

}  // namespace keelkv::store
