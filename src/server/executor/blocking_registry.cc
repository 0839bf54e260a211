#include "server/executor/blocking_registry.h"

#include "server/executor/blocked_command.h"
#include "server/executor/key_count.h"

namespace keelkv::server {

BlockingRegistry::Position BlockingRegistry::add_command(BlockedCommand& command, Kind kind,
                                                         std::span<const std::string_view> keys,
                                                         MonotonicTime deadline) {
  ++command_count_;
  const std::uint64_t sequence = ++last_sequence_;
  for (const std::string_view key : keys) waiters_.try_emplace({key, kind, sequence}, &command);
  if (deadline != MonotonicTime::max()) deadlines_.try_emplace({deadline, sequence}, &command);
  return {kind, sequence, deadline};
}

void BlockingRegistry::remove_command(const Position& position,
                                      std::span<const std::string_view> keys) {
  --command_count_;
  for (const std::string_view key : keys) waiters_.erase({key, position.kind, position.sequence});
  deadlines_.erase({position.deadline, position.sequence});
}

std::size_t BlockingRegistry::count_keys() const { return count_distinct_keys(waiters_); }

std::size_t BlockingRegistry::count_keys(Kind kind) const {
  std::set<std::string_view> keys;
  for (const auto& [id, command] : waiters_) {
    if (std::get<Kind>(id) == kind) keys.insert(std::get<std::string_view>(id));
  }
  return keys.size();
}

void BlockingRegistry::mark_key_ready(std::string_view key) {
  const auto waiter = waiters_.lower_bound({key, Kind::kList, 0});
  if (waiter == waiters_.end() || std::get<std::string_view>(waiter->first) != key) return;
  if (!ready_key_set_.contains(key)) ready_key_set_.insert(ready_keys_.emplace_back(key));
}

void BlockingRegistry::serve_ready_keys(absl::FunctionRef<bool()> has_time,
                                        std::optional<MonotonicTime> arrival_time) {
  while (!ready_keys_.empty()) {
    ready_key_set_.erase(ready_keys_.front());
    const std::string key = std::move(ready_keys_.front());
    ready_keys_.pop_front();
    for (const Kind kind : {Kind::kList, Kind::kSortedSet, Kind::kStream, Kind::kStreamGroup}) {
      serve_waiters(key, kind, has_time, arrival_time);
    }
  }
}

void BlockingRegistry::serve_waiters(std::string_view key, Kind kind,
                                     absl::FunctionRef<bool()> has_time,
                                     std::optional<MonotonicTime> arrival_time) {
  for (std::uint64_t sequence = 0;;) {
    const auto waiter = waiters_.upper_bound({key, kind, sequence});
    if (waiter == waiters_.end()) return;
    const auto [waiter_key, waiter_kind, waiter_sequence] = waiter->first;
    if (waiter_key != key || waiter_kind != kind) return;
    sequence = waiter_sequence;
    // The undone writes of a deferred retry have marked its key as ready again.
    if (waiter->second->is_deferred()) continue;
    if (!has_time()) {
      waiter->second->schedule_retry();
      continue;
    }
    const BlockedCommand::RetryResult result = waiter->second->retry(arrival_time);
    if (result == BlockedCommand::RetryResult::kStillBlocked && kind < Kind::kStream) return;
  }
}

void BlockingRegistry::schedule_all_retries() {
  std::map<std::uint64_t, BlockedCommand*> commands;
  for (const auto& [id, command] : waiters_) commands.emplace(std::get<std::uint64_t>(id), command);
  for (const auto& [sequence, command] : commands) command->schedule_retry();
}

MonotonicTime BlockingRegistry::get_next_deadline() const {
  return std::min(claims_.get_next_deadline(),
                  deadlines_.empty() ? MonotonicTime::max() : deadlines_.begin()->first.first);
}

void BlockingRegistry::expire_commands(MonotonicTime now) {
  claims_.expire_claims(now, [this](std::string_view key) { mark_key_ready(key); });
  while (get_next_deadline() <= now) deadlines_.extract(deadlines_.begin()).mapped()->time_out();
}

}  // namespace keelkv::server
