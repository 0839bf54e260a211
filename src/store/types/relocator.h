// Moves allocations out of partly used slabs. See journal/defragmentation.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "store/heap.h"

namespace keelkv::store {

// Represents the position of an unfinished relocate() in a container. Any cursor is valid for any
// container.
struct RelocationCursor {
  std::uint64_t hash = 0;
  bool has_passed_hash_table = false;
  std::size_t array_index = 0;   // This selects a chunk of a list or a leaf of a sorted set.
  std::size_t record_index = 0;  // This selects a record of that array.
};

// Lasts for one step of defragmentation, and limits its cost.
class Relocator {
 public:
  enum class Policy : std::uint8_t {
    kSparseSlabs,
    // For tests: moves every allocation and overwrites the old one, which exposes a stale pointer.
    kEverything,
  };

  // One unit of `budget` is a query of the allocator, which takes about 100 ns.
  Relocator(Policy policy, std::size_t budget) : policy_(policy), budget_(budget) {}

  bool has_budget() const { return cost_ < budget_; }
  void add_cost(std::size_t cost) { cost_ += cost; }
  std::size_t get_moved_bytes() const { return moved_bytes_; }

  // `address` is null, or points into memory from heap.h.
  bool should_move(const void* address);

  // Returns the new address of `allocation`, whose contents must be relocatable with memcpy.
  template <typename T>
  [[nodiscard]] T* move_allocation(T* allocation) {
    return static_cast<T*>(move_bytes(allocation));
  }

  // Works like move_allocation(), if should_move(). Otherwise returns `allocation`.
  template <typename T>
  [[nodiscard]] T* relocate(T* allocation) {
    return should_move(allocation) ? move_allocation(allocation) : allocation;
  }

  // Relocates an object that allocates for itself. If should_move(`address`), calls `rebuild`,
  // which replaces about `byte_count` bytes of allocations, including the one at `address`.
  template <typename Function>
  void rebuild_object(const void* address, std::size_t byte_count, Function rebuild) {
    if (!should_move(address)) return;
    const RelocationScope scope(address);
    rebuild();
    count_move(byte_count);
  }

 private:
  void* move_bytes(void* allocation);
  void count_move(std::size_t byte_count);

  const Policy policy_;
  const std::size_t budget_;
  std::size_t cost_ = 0;
  std::size_t moved_bytes_ = 0;
};

}  // namespace keelkv::store
