// Tracks the snapshots that a log node is receiving. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::log {

class IncomingSnapshots {
 public:
  // A sender that has been silent for this long may have vanished.
  static constexpr Duration kStallTimeout = 3s;

  void add_snapshot(std::uint64_t file_id, ShardId shard, MonotonicTime now);
  void remove_snapshot(std::uint64_t file_id);
  void record_progress(std::uint64_t file_id, std::uint64_t byte_count, MonotonicTime now);
  // A complete snapshot no longer depends on its sender, however long its verification takes.
  void mark_complete(std::uint64_t file_id);

  std::size_t count_snapshots() const;
  bool has_snapshot(ShardId shard) const;
  // Returns whether another snapshot of the same shard has more bytes, and has not stalled.
  bool is_outpaced(std::uint64_t file_id, MonotonicTime now) const;
  // Returns whether the snapshot has stalled, and another one of the same shard has not.
  bool is_superseded(std::uint64_t file_id, MonotonicTime now) const;

 private:
  struct Transfer {
    ShardId shard = 0;
    MonotonicTime stall_time;
    std::uint64_t byte_count = 0;
  };

  mutable std::mutex mutex_;
  std::map<std::uint64_t, Transfer> transfers_;  // The key is the file's ID.
};

}  // namespace keelkv::log
