#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "bench/topology.h"

namespace keelkv::bench {

// Measures the time between consecutive acknowledged writes to each shard. Thread-safe.
class WriteGapMeter {
 public:
  // A shard is the set of slots that have the same primary in `topology`.
  explicit WriteGapMeter(const Topology& topology);

  std::size_t count_shards(SlotRange slots) const;

  // Forgets the earlier writes.
  void reset();

  // Returns the time since the previous write to the shard of `slot`, or a negative time if there
  // was none.
  Duration record_write(Slot slot, MonotonicTime now) {
    return now - shards_[shard_indexes_[slot]].write_time.exchange(now, std::memory_order_relaxed);
  }

 private:
  static constexpr std::size_t kCacheLineBytes = 64;

  struct alignas(kCacheLineBytes) Shard {
    std::atomic<MonotonicTime> write_time = MonotonicTime::max();
  };

  std::vector<std::uint16_t> shard_indexes_;
  std::vector<Shard> shards_;
};

}  // namespace keelkv::bench
