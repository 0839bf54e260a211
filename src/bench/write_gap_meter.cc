#include "bench/write_gap_meter.h"

#include <map>
#include <set>

namespace keelkv::bench {

WriteGapMeter::WriteGapMeter(const Topology& topology)
    : shard_indexes_(kSlotCount), shards_(topology.size()) {
  std::map<io::Endpoint, std::uint16_t> indexes_by_primary;
  for (const auto& [slots, endpoints] : topology) {
    const auto entry = indexes_by_primary.emplace(endpoints.front(), indexes_by_primary.size());
    std::fill(&shard_indexes_[slots.first], &shard_indexes_[slots.last] + 1, entry.first->second);
  }
}

std::size_t WriteGapMeter::count_shards(SlotRange slots) const {
  return std::set(&shard_indexes_[slots.first], &shard_indexes_[slots.last] + 1).size();
}

void WriteGapMeter::reset() {
  for (Shard& shard : shards_) shard.write_time = MonotonicTime::max();
}

}  // namespace keelkv::bench
