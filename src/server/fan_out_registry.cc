#include "server/fan_out_registry.h"

#include <algorithm>

#include "commands/shard_counters.h"

namespace keelkv::server {

void FanOutRegistry::record_fan_out(const FanOutKey& key, std::uint64_t connection_id,
                                    std::uint64_t finished_move_limit,
                                    std::uint64_t known_move_limit, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  FanOut& fan_out = fan_outs_[key].by_connection[connection_id];
  fan_out.finished_move_limit = finished_move_limit;
  known_move_limit = std::max(known_move_limit, fan_out.reported_move_limit);
  if (fan_out.known_move_limit < known_move_limit) {
    fan_out.known_move_limit = known_move_limit;
    fan_out.deadline = now + commands::kMaxFanOutDuration;
  }
}

void FanOutRegistry::record_other_shard_command(const FanOutKey& key, std::uint64_t connection_id,
                                                std::uint64_t finished_move_limit) {
  const std::scoped_lock lock(mutex_);
  fan_outs_[key].by_connection[connection_id] = {.finished_move_limit = finished_move_limit};
}

void FanOutRegistry::record_copy_start(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  last_copy_start_time_ = now;
}

bool FanOutRegistry::is_complete_since(MonotonicTime time) {
  const std::scoped_lock lock(mutex_);
  return last_copy_start_time_ < time;
}

void FanOutRegistry::close_connection(const FanOutKey& key, std::uint64_t connection_id,
                                      MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = fan_outs_.find(key);
  if (entry == fan_outs_.end()) return;
  if (const auto connection = entry->second.by_connection.extract(connection_id)) {
    FanOut& closed = entry->second.of_closed_connections;
    const std::uint64_t limit = connection.mapped().finished_move_limit;
    closed.finished_move_limit =
        now < closed.deadline ? std::min(limit, closed.finished_move_limit) : limit;
    // A later fan-out must not prolong the retention of an earlier one.
    if (closed.finished_move_limit == limit) closed.deadline = now + kClosedConnectionRetention;
  }
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + kClosedConnectionRetention;
  std::erase_if(fan_outs_, [now](const auto& candidate) {
    return candidate.second.by_connection.empty() &&
           now >= candidate.second.of_closed_connections.deadline;
  });
}

std::optional<std::size_t> FanOutRegistry::count_informed_fan_outs(const FanOutKey& key,
                                                                   std::uint64_t move_id,
                                                                   MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  const auto entry = fan_outs_.find(key);
  if (entry == fan_outs_.end()) return 0;
  const FanOut& closed = entry->second.of_closed_connections;
  if (now < closed.deadline && closed.finished_move_limit <= move_id) return std::nullopt;
  std::size_t fan_out_count = 0;
  for (const auto& [id, fan_out] : entry->second.by_connection) {
    if (fan_out.finished_move_limit <= move_id) return std::nullopt;
    if (fan_out.known_move_limit > move_id && now < fan_out.deadline) ++fan_out_count;
  }
  if (fan_out_count > 0) return fan_out_count;
  for (auto& [id, fan_out] : entry->second.by_connection) {
    fan_out.reported_move_limit = fan_out.finished_move_limit;
  }
  return 0;
}

}  // namespace keelkv::server
