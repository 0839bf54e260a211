#pragma once

#include <array>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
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
  using Owner = std::uint16_t;
  static constexpr Owner kNoOwner = 0;

  // Without `should_advise`, the pages are huge only if the system makes all memory so.
  explicit HugePagePool(bool should_advise = true);
  HugePagePool(const HugePagePool&) = delete;
  HugePagePool& operator=(const HugePagePool&) = delete;
  ~HugePagePool();

  // Returns kPageBytes of zeros that stay mapped, or null if the kernel refuses the mapping.
  char* take_page(Owner owner = kNoOwner);
  // Returns the argument of take_page() for the page that contains `address`, or else kNoOwner.
  Owner get_owner(const void* address) const;

  // The kernel's khugepaged makes a huge page wholly resident again if any part of it is, which
  // would undo the return of free ranges. This examines the next 4 GiB, and withdraws the request
  // for huge pages from the mappings with many holes until those are refilled. It is meant for one
  // thread at a time.
  void update_advice();

  // Keeps pages resident for take_page() until a stop is requested. It is meant for one thread at a
  // time.
  void run_prefaulting(const std::stop_token& stop_token);

  std::size_t get_resident_page_count() const;

 private:
  struct Tables;

  char* map_page();

  const bool should_advise_;
  Tables* const tables_;
  std::size_t mapping_count_ = 0;
  std::size_t next_advised_index_ = 0;
  mutable std::mutex mutex_;
  std::condition_variable page_taken_;
  std::array<char*, 2> resident_pages_{};
  std::size_t resident_page_count_ = 0;
  char* next_page_ = nullptr;
  // This counts the pages from next_page_ to the end of its mapping.
  std::size_t remaining_page_count_ = 0;
};

}  // namespace keelkv::store
