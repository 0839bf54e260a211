#include "base/memory_budget.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.h"

namespace keelkv {
namespace {

// No machine has this much memory, and sums of such sizes cannot overflow.
constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 52;
constexpr std::int64_t kEmptyProcessBytes = 32 * kMiB;
// Stalled clients lose their buffers only after a timeout. Meanwhile, requests keep this share.
constexpr std::int64_t kGuaranteedInputPercent = 2;

}  // namespace

MemoryBudget::MemoryBudget(std::uint64_t limit_bytes, const std::atomic<std::int64_t>& data_bytes)
    : limit_bytes_(static_cast<std::int64_t>(std::min(limit_bytes, kMaxBytes))),
      data_bytes_(data_bytes) {}

std::uint64_t MemoryBudget::get_used_bytes() const { return data_bytes_ + overhead_bytes_; }

// Resident memory may exceed the limit by 10%. These margins leave the rest of that for the writes
// that are in flight when the data reaches the limit.
std::int64_t MemoryBudget::get_margin_bytes(MemoryUse use) const {
  constexpr std::array kPercentages = {2, 4, 6, 7};
  return std::max<std::int64_t>(limit_bytes_ / 100, kMiB) *
         kPercentages.at(std::to_underlying(use));
}

std::int64_t MemoryBudget::get_available_bytes(MemoryUse use) const {
  // A node whose data has passed the limit keeps its margins, so that it can be read and emptied.
  const std::int64_t free_bytes = limit_bytes_ - static_cast<std::int64_t>(get_used_bytes());
  return std::max<std::int64_t>(free_bytes, 0) + get_margin_bytes(use) - reserved_bytes_ -
         (use == MemoryUse::kRead ? demanded_bytes_.load() : 0);
}

bool MemoryBudget::is_exhausted(MemoryUse use) const {
  const bool is_guaranteed =
      use == MemoryUse::kInput && input_bytes_ <= limit_bytes_ / 100 * kGuaranteedInputPercent;
  return !is_guaranteed && get_available_bytes(use) < 0;
}

std::int64_t MemoryBudget::get_preemptable_bytes() const {
  return get_available_bytes(MemoryUse::kWrite) + reserved_bytes_ - write_bytes_;
}

std::uint64_t MemoryBudget::get_lent_bytes() const {
  return std::max<std::int64_t>(reserved_bytes_ - write_bytes_ - get_margin_bytes(MemoryUse::kRead),
                                0);
}

// The data can exceed the resident memory, because it counts a shared value for each of its keys.
void MemoryBudget::record_resident_bytes(std::uint64_t resident_bytes) {
  const auto sample_bytes = static_cast<std::int64_t>(resident_bytes);
  overhead_bytes_ = std::max<std::int64_t>(std::min(sample_bytes, kEmptyProcessBytes),
                                           sample_bytes - peak_reserved_bytes_ - data_bytes_);
}

std::uint64_t MemoryBudget::get_released_bytes() const {
  return std::max<std::int64_t>(peak_reserved_bytes_ - reserved_bytes_, 0);
}

void MemoryBudget::forget_released_bytes(std::uint64_t byte_count) {
  std::int64_t peak_bytes = peak_reserved_bytes_;
  while (!peak_reserved_bytes_.compare_exchange_weak(
      peak_bytes, std::max<std::int64_t>(peak_bytes - static_cast<std::int64_t>(byte_count),
                                         reserved_bytes_))) {
  }
}

void MemoryBudget::add_reserved_bytes(MemoryUse use, std::int64_t byte_count) {
  reserved_bytes_ += byte_count;
  if (use == MemoryUse::kWrite) write_bytes_ += byte_count;
  if (use == MemoryUse::kInput) input_bytes_ += byte_count;
}

void MemoryBudget::raise_peak() {
  if (reserved_bytes_ > peak_reserved_bytes_) forget_released_bytes(0);
}

bool MemoryReservation::try_resize(std::uint64_t size_bytes) {
  const std::uint64_t old_bytes = size_bytes_;
  const bool needs_space = budget_ != nullptr && size_bytes > old_bytes;
  // The first check keeps a hopeless request from exhausting the budget even for a moment.
  if (needs_space && std::cmp_greater(size_bytes - old_bytes, budget_->get_available_bytes(use_))) {
    return false;
  }
  resize(size_bytes);
  if (!needs_space || !budget_->is_exhausted(use_)) return true;
  resize(old_bytes);
  return false;
}

void MemoryReservation::set_use(MemoryUse use) {
  if (use == use_) return;
  const std::uint64_t size_bytes = size_bytes_;
  resize(0);
  use_ = use;
  resize(size_bytes);
}

void MemoryReservation::resize(std::uint64_t size_bytes) {
  const auto added_bytes =
      static_cast<std::int64_t>(size_bytes - std::exchange(size_bytes_, size_bytes));
  if (budget_ == nullptr || added_bytes == 0) return;
  budget_->add_reserved_bytes(use_, added_bytes);
  budget_->raise_peak();
}

}  // namespace keelkv
