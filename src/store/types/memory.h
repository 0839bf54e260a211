// This file provides allocation helpers for the containers, which account for their memory by
// allocator size class.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/check.h"
#include "store/heap.h"

namespace keelkv::store {

class Relocator;
struct RelocationCursor;

inline constexpr std::size_t kCacheLineBytes = 64;

// Returns the number of bytes that jemalloc reserves for a request of `size` bytes.
constexpr std::size_t get_size_class(std::size_t size) {
  if (size <= 8) return 8;
  const std::size_t step = size <= 128 ? 16 : std::bit_floor(size - 1) / 4;
  return (size + step - 1) & ~(step - 1);
}

// Use this instead of the builtin. GCC considers a function that only prefetches to be free of side
// effects, and removes calls to it; the empty statement is a side effect.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

inline void prefetch_bytes(const void* address, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    // `address` may be null, which allows no pointer arithmetic.
    prefetch_line(
        reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(address) + offset));
  }
}

}  // namespace keelkv::store
