#pragma once

#include <optional>

#include "base/clock.h"
#include "store/heap.h"

namespace keelkv::server {

// Decides when a data node reclaims memory. Near its limit, it tolerates less waste.
class HeapPolicy {
 public:
  // Returning pages splits the huge pages around them, so a few free ones are kept.
  static bool should_release_pages(const store::HeapUsage& usage, bool is_near_limit);

  // Call this only while no pass is running, and start one if it returns true.
  bool should_defragment(const store::HeapUsage& usage, bool is_near_limit, MonotonicTime now);

 private:
  std::optional<std::size_t> fragmented_bytes_before_pass_;
  std::size_t residual_bytes_ = 0;  // The last pass left this much fragmentation.
  Duration backoff_{};
  MonotonicTime next_pass_time_ = MonotonicTime::min();
};

}  // namespace keelkv::server
