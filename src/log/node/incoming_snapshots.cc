#include "log/node/incoming_snapshots.h"

#include <algorithm>

namespace keelkv::log {

void IncomingSnapshots::add_snapshot(std::uint64_t file_id, ShardId shard, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  transfers_[file_id] = {shard, now + kStallTimeout};
}

void IncomingSnapshots::remove_snapshot(std::uint64_t file_id) {
  const std::lock_guard lock(mutex_);
  transfers_.erase(file_id);
}

void IncomingSnapshots::record_progress(std::uint64_t file_id, std::uint64_t byte_count,
                                        MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  Transfer& transfer = transfers_.at(file_id);
  transfer.byte_count += byte_count;
  transfer.stall_time = now + kStallTimeout;
}

void IncomingSnapshots::mark_complete(std::uint64_t file_id) {
  const std::lock_guard lock(mutex_);
  transfers_.at(file_id).stall_time = MonotonicTime::max();
}

std::size_t IncomingSnapshots::count_snapshots() const {
  const std::lock_guard lock(mutex_);
  return transfers_.size();
}

bool IncomingSnapshots::has_snapshot(ShardId shard) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(transfers_,
                             [shard](const auto& entry) { return entry.second.shard == shard; });
}

bool IncomingSnapshots::is_outpaced(std::uint64_t file_id, MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  const Transfer& own = transfers_.at(file_id);
  return std::ranges::any_of(transfers_, [&](const auto& entry) {
    const Transfer& other = entry.second;
    return other.shard == own.shard && other.byte_count > own.byte_count && now < other.stall_time;
  });
}

bool IncomingSnapshots::is_superseded(std::uint64_t file_id, MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  const Transfer& own = transfers_.at(file_id);
  return now >= own.stall_time && std::ranges::any_of(transfers_, [&](const auto& entry) {
           return entry.second.shard == own.shard && now < entry.second.stall_time;
         });
}

}  // namespace keelkv::log
