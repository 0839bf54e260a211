#pragma once

#include <atomic>
#include <cstddef>

#include "base/types.h"

namespace keelkv {

inline constexpr std::size_t kMaxRetainedBufferBytes = 32 * kKiB;

// An emptied buffer of a client keeps up to this capacity, which no reservation covers. A data node
// lowers it when its clients could otherwise keep much of the free memory.
alignas(64) inline std::atomic<std::size_t> retained_buffer_bytes = kMaxRetainedBufferBytes;

inline std::size_t get_retained_buffer_bytes() {
  return retained_buffer_bytes.load(std::memory_order_relaxed);
}

}  // namespace keelkv
