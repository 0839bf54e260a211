#pragma once

#include <atomic>

#include "io/event_loop.h"
#include "io/thread_pool.h"
#include "server/memory/heap_policy.h"
#include "server/node_context.h"

namespace keelkv::server {

// Reports the node's used memory to the control plane, which enforces the limit. Starts
// defragmentation and returns free pages. It does both more often as the limit comes closer.
class MemoryMonitor {
 public:
  MemoryMonitor(io::EventLoop& loop, NodeContext& node);

 private:
  void sample_memory();
  std::uint64_t discount_residue(std::uint64_t used_bytes);
  void reclaim_memory();
  bool is_memory_short() const;
  void release_free_pages() const;

  NodeContext& node_;
  io::Timer timer_;
  MonotonicTime residue_end_time_;
  std::int64_t data_bytes_below_limit_ = 0;  // This is from the last sample below the limit.
  std::uint64_t reported_bytes_ = 0;
  MonotonicTime last_reclaim_time_ = MonotonicClock::now();
  std::atomic<bool> is_reclaiming_ = false;
  MonotonicTime next_eviction_time_;
  // The last reclaim_memory() has returned this much of the memory that reservations had released.
  std::atomic<std::uint64_t> returned_bytes_ = 0;
  // See store::set_immediate_buffer_release().
  std::atomic<bool> needs_immediate_release_ = false;
  std::atomic<bool> has_immediate_release_ = false;

  // These belong to the thread of `reclaim_pool_`.
  HeapPolicy policy_;
  MonotonicTime next_advice_time_;
  io::ThreadPool reclaim_pool_{"reclaim", 1};
};

}  // namespace keelkv::server
