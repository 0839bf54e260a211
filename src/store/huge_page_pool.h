#pragma once

#include <array>
#include <condition_variable>
#include <cstddef>
#include <mutex>
#include <stop_token>

#include "base/types.h"

namespace keelkv::store {

// Supplies huge pages that have never been used. The first access to one can take over 10 ms in a
// guest, so a background thread accesses a few in advance. Thread-safe. Never calls malloc, because
// the allocator calls it.
class HugePagePool {
 public:
  static constexpr std::size_t kPageBytes = 2 * kMiB;

  // Without `should_advise`, the pages are huge only if the system makes all memory so.
  explicit HugePagePool(bool should_advise = true) : should_advise_(should_advise) {}

  // Returns kPageBytes of zeros that stay mapped, or null if the kernel refuses the mapping.
  char* take_page();

  // Keeps pages resident for take_page() until a stop is requested. For one thread at a time.
  void run_prefaulting(const std::stop_token& stop_token);

  std::size_t get_resident_page_count() const;

 private:
  char* map_page();

  const bool should_advise_;
  mutable std::mutex mutex_;
  std::condition_variable page_taken_;
  std::array<char*, 2> resident_pages_{};
  std::size_t resident_page_count_ = 0;
  char* next_page_ = nullptr;
  std::size_t remaining_page_count_ = 0;  // From next_page_ to the end of its mapping.
};

}  // namespace keelkv::store
