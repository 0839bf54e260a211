// Finds the slots that a primary of the source has begun to move away. Its replication stream shows
// a move only as deletions.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "migration/replication_link.h"

namespace keelkv::migration {

// A thread asks the primary while received writes wait, because it may be lost before they apply.
class SlotMoveMonitor {
 public:
  struct Observation {
    // The primary answered after it had sent the stream up to this offset.
    std::int64_t offset = -1;
    // The primary was exporting these slots of its shard, or had lost them.
    SlotSet departing_slots;
  };

  // `shard`, `link` and `applied_offset` must outlive the monitor.
  SlotMoveMonitor(client::ClusterOptions options, const SourceShard& shard, ReplicationLink& link,
                  const std::atomic<std::int64_t>& applied_offset);

  // Asks the primary, unless the last observation has at least `min_offset`.
  Result<Observation> observe_slots(std::int64_t min_offset = INT64_MAX);

 private:
  void run_polls(const std::stop_token& stop_token);

  const SourceShard& shard_;
  ReplicationLink& link_;
  const std::atomic<std::int64_t>& applied_offset_;
  // This is held during a request, so that the observations are ordered.
  std::mutex source_mutex_;
  client::ClusterClient source_;
  std::mutex observation_mutex_;
  Observation observation_;
  std::jthread poller_;
};

}  // namespace keelkv::migration
