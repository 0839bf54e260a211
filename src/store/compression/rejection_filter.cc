#include "store/compression/rejection_filter.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/types.h"
#include "store/compression/key_pattern.h"
#include "store/types/memory.h"

namespace keelkv::store {
namespace {

// This exceeds the samples that a pattern needs for its first dictionary.
constexpr std::int64_t kMinSkippingScore = 2 * kMiB;
constexpr std::int64_t kMaxScore = kMinSkippingScore + kMiB;
constexpr std::int64_t kAcceptanceWeight = 16;
constexpr std::uint64_t kKeysPerSample = 64;

}  // namespace

std::size_t RejectionFilter::compute_bucket_index(const Entry& entry, std::size_t memory_bytes,
                                                  bool is_memory_short) {
  const std::uint64_t seed = get_size_class(memory_bytes) << 8 |
                             std::to_underlying(entry.get_type()) << 1 | (is_memory_short ? 1 : 0);
  return compute_checksum(derive_key_pattern(entry.get_name()), seed) %
         std::tuple_size_v<decltype(scores_)>;
}

bool RejectionFilter::should_try(std::size_t bucket_index, std::uint64_t key_hash) const {
  return scores_[bucket_index] < kMinSkippingScore || key_hash % kKeysPerSample == 0;
}

// Concurrent calls can lose an update, which only delays the decision.
void RejectionFilter::record_result(std::size_t bucket_index, std::size_t memory_bytes,
                                    bool has_gain) {
  const std::int64_t old_score = scores_[bucket_index];
  std::int64_t score =
      old_score + (static_cast<std::int64_t>(memory_bytes) * (has_gain ? -kAcceptanceWeight : 1));
  // A score that crosses the threshold moves to the end of its range, so that it does not cross
  // back at once.
  if (old_score < kMinSkippingScore && score >= kMinSkippingScore) {
    score = kMaxScore;
  } else if (old_score >= kMinSkippingScore && score < kMinSkippingScore) {
    score = 0;
    ++recovery_count_;
  }
  score = std::clamp<std::int64_t>(score, 0, kMaxScore);
  if (score != old_score) scores_[bucket_index] = score;
}

void RejectionFilter::record_trained_groups(std::size_t trained_group_count) {
  if (trained_group_count_ >= trained_group_count) return;
  for (std::atomic<std::int64_t>& score : scores_) score.store(0, std::memory_order_relaxed);
  trained_group_count_ = trained_group_count;
}

}  // namespace keelkv::store
