// The memory that a data node lends to work and buffers: whatever its data leaves free, and a small
// margin above the limit. Reserved memory never counts against ordinary writes. When the data grows
// into it, the budget is exhausted and the holders give way. See journal/memory-budget.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace keelkv {

// A later use has a larger margin above the limit, so an earlier one cannot make it fail.
enum class MemoryUse : std::uint8_t {
  kRead,    // Large reads, and any background work that can be dropped.
  kWrite,   // Large writes.
  kOutput,  // Replies that have not been sent.
  kInput,   // Requests that have not been executed.
};

// Thread-safe.
class MemoryBudget {
 public:
  // `data_bytes` is the counted size of the node's data, and must outlive the budget.
  MemoryBudget(std::uint64_t limit_bytes, const std::atomic<std::int64_t>& data_bytes);

  std::uint64_t get_limit_bytes() const { return limit_bytes_; }
  std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  // Returns the memory outside all reservations: the data, its fragmentation and the process
  // itself.
  std::uint64_t get_used_bytes() const;
  std::int64_t get_margin_bytes(MemoryUse use) const;
  // Returns how much more `use` may reserve. A negative result is what its holders must release.
  std::int64_t get_available_bytes(MemoryUse use) const;
  bool is_exhausted(MemoryUse use) const;
  // Returns what would be available to MemoryUse::kWrite if all other uses released their memory.
  std::int64_t get_preemptable_bytes() const;
  // Returns how much reads and client buffers must release if a large write needs it.
  std::uint64_t get_lent_bytes() const;
  // Adds to the memory that large writes are waiting for, which MemoryUse::kRead must release.
  void add_demand(std::int64_t byte_count) { demanded_bytes_ += byte_count; }
  // Returns whether a large write waits for lent memory, or the data has grown far into it.
  bool needs_lent_memory() const { return demanded_bytes_ > 0 || is_exhausted(MemoryUse::kOutput); }
  std::uint64_t get_refusal_count() const { return refusal_count_; }
  void record_refusal() { ++refusal_count_; }

  void record_resident_bytes(std::uint64_t resident_bytes);

  // Released memory stays resident until the allocator returns it, so it is not counted as used
  // until forget_released_bytes() is called with an earlier result of get_released_bytes().
  std::uint64_t get_released_bytes() const;
  void forget_released_bytes(std::uint64_t byte_count);

 private:
  friend class MemoryReservation;

  void add_reserved_bytes(MemoryUse use, std::int64_t byte_count);
  void raise_peak();

  const std::int64_t limit_bytes_;
  const std::atomic<std::int64_t>& data_bytes_;
  std::atomic<std::int64_t> overhead_bytes_ = 0;
  std::atomic<std::int64_t> reserved_bytes_ = 0;
  std::atomic<std::int64_t> write_bytes_ = 0;  // This part of `reserved_bytes_` is for kWrite.
  std::atomic<std::int64_t> input_bytes_ = 0;  // This part is for kInput.
  std::atomic<std::int64_t> demanded_bytes_ = 0;
  std::atomic<std::int64_t> peak_reserved_bytes_ = 0;
  std::atomic<std::uint64_t> refusal_count_ = 0;
};

// Represents one holder's part of a MemoryBudget. It belongs to one thread at a time.
class MemoryReservation {
 public:
  // `budget` must outlive the reservation. If it is null, every size is granted.
  MemoryReservation(MemoryBudget* budget, MemoryUse use) : budget_(budget), use_(use) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { resize(0); }

  std::uint64_t get_size_bytes() const { return size_bytes_; }
  MemoryUse get_use() const { return use_; }
  void set_use(MemoryUse use);
  // Returns false, and keeps the old size, if growing to `size_bytes` would exhaust the budget.
  [[nodiscard]] bool try_resize(std::uint64_t size_bytes);
  // Sets the size even if that exhausts the budget, for memory that is already allocated.
  void resize(std::uint64_t size_bytes);
  void release_bytes(std::uint64_t byte_count) {
    resize(size_bytes_ - std::min(byte_count, size_bytes_));
  }

 private:
  MemoryBudget* const budget_;
  MemoryUse use_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace keelkv
