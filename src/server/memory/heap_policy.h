#pragma once

#include <optional>

#include "base/clock.h"
#include "store/heap.h"

namespace keelkv::server {

// Decides when a data node reclaims memory. Near its limit, it tolerates less waste.
class HeapPolicy {
 public:
  struct Actions {
    bool should_defragment = false;
    bool should_release_pages = false;
  };

  // Decides for a node that is not short of memory. Reclaiming slows requests, so it starts only
  // for much waste, waits until the data has stopped shrinking, and then reclaims nearly all of it.
  // Call this about once a second.
  Actions choose_deferrable_actions(const store::HeapUsage& usage, bool is_defragmenting,
                                    MonotonicTime now);

  // Returning pages splits the huge pages around them, so a few free ones are kept.
  static bool should_release_pages(const store::HeapUsage& usage, bool is_near_limit);

  // Call this only while no pass is running, and start one if it returns true.
  bool should_defragment(const store::HeapUsage& usage, bool is_near_limit, MonotonicTime now);

 private:
  std::optional<std::size_t> fragmented_bytes_before_pass_;
  std::size_t residual_bytes_ = 0;  // The last pass left this much fragmentation.
  Duration backoff_{};
  MonotonicTime next_pass_time_ = MonotonicTime::min();

  std::size_t previous_allocated_bytes_ = 0;
  MonotonicTime reclaim_end_time_ = MonotonicTime::min();
  std::optional<MonotonicTime> deferral_start_time_;
};

}  // namespace keelkv::server
