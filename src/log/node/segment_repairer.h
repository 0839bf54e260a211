#pragma once

#include <utility>

#include "log/node/node_resources.h"

namespace keelkv::log {

// Rebuilds damaged segments from the intact entries of all members. The log keeps its vote
// meanwhile: its end and its epochs, on which elections depend, are still right.
class SegmentRepairer {
 public:
  explicit SegmentRepairer(NodeResources& resources) : resources_(resources) {}

  // Repairs on the calling thread, retrying until it succeeds, and never returns.
  void run();

  // Both are thread-safe and do not block.
  void report_damage(ShardId shard, std::uint64_t file_id, const Error& error);
  std::size_t get_damaged_count() const { return damaged_segments_.copy_values().size(); }

 private:
  // Succeeds if the segment no longer exists.
  Status repair_segment(ShardId shard, std::uint64_t file_id);

  NodeResources& resources_;
  ConcurrentSet<std::pair<ShardId, std::uint64_t>> damaged_segments_;
};

}  // namespace keelkv::log
