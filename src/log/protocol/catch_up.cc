#include "log/protocol/catch_up.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kMaxConcurrentReads = 8;
constexpr std::uint64_t kMaxRequestedBytes = 8 * kMiB;  // By all concurrent reads together.
constexpr Duration kReadTimeout = 1s;                   // For each result.
constexpr Duration kMinRetryDelay = 1ms;
constexpr std::size_t kMaxRetryDelayDoublings = 7;

}  // namespace

void CatchUp::add_log(std::shared_ptr<HostedLog> log) {
  const ShardId shard_id = log->get_shard_id();
  Task& task = tasks_[shard_id];
  if (task.log == log) return;
  finish_read(task);
  // Starting at different peers spreads the reads of many logs over both.
  task = {.log = std::move(log), .peer_index = shard_id % kMemberCount};
  next_poll_time_ = MonotonicTime::min();
}

void CatchUp::handle_read_result(ShardId shard_id, const ReadResult& result,
                                 std::string_view entries) {
  const auto iterator = tasks_.find(shard_id);
  if (iterator == tasks_.end() || !iterator->second.is_reading) return;
  Task& task = iterator->second;
  Acceptor& acceptor = task.log->get_acceptor();
  if (result.previous_lsn > acceptor.get_matched_lsn()) return;  // The rest of an abandoned read.
  const MonotonicTime now = context_.environment.get_time();
  const bool is_needed = result.epoch == acceptor.get_accepted_epoch() && task.log->is_behind();
  const bool is_stored =
      is_needed && result.outcome == ReadOutcome::kSucceeded && acceptor.append_from_peer(entries);
  if (is_stored && !result.is_last) {
    task.deadline = now + kReadTimeout;
  } else {
    finish_read(task);
    task.deadline = now;
    next_poll_time_ = now;
  }
  if (!is_needed) return;

  if (is_stored) {
    reach_injection_point("log_caught_up_from_peer");
    task.failure_count = 0;
    task.log->schedule_acknowledgement();
    context_.counters.catch_up_bytes += entries.size();
    rate_limit_time_ =
        std::max(rate_limit_time_, now - kMinRetryDelay) +
        Duration(1s) * entries.size() / context_.options.max_catch_up_bytes_per_second;
    return;
  }
  if (result.outcome == ReadOutcome::kTrimmed && context_.options.request_snapshot) {
    reach_injection_point("log_peer_has_trimmed");
    context_.options.request_snapshot(shard_id,
                                      acceptor.get_state().membership[task.peer_index].node);
  }
  retry_with_next_peer(task, now);
}

MonotonicTime CatchUp::poll(MonotonicTime now,
                            std::vector<std::shared_ptr<HostedLog>>& changed_logs) {
  if (now < next_poll_time_) return next_poll_time_;
  std::vector<Task*> due_tasks;
  for (auto iterator = tasks_.begin(); iterator != tasks_.end();) {
    Task& task = iterator->second;
    if (task.is_reading && now >= task.deadline) {
      finish_read(task);
      retry_with_next_peer(task, now);
    }
    if (!task.is_reading && now >= task.deadline) {
      task.log->get_acceptor().install_snapshot();
      task.log->schedule_acknowledgement();
      if (task.log->is_waiting_for_sync()) changed_logs.push_back(task.log);
      if (!task.log->is_behind()) {
        iterator = tasks_.erase(iterator);
        continue;
      }
      due_tasks.push_back(&task);
    }
    ++iterator;
  }

  std::ranges::stable_sort(due_tasks, {}, &Task::deadline);
  for (Task* task : due_tasks) {
    if (read_count_ < kMaxConcurrentReads && now >= rate_limit_time_) start_read(*task, now);
  }

  next_poll_time_ = MonotonicTime::max();
  for (const auto& [shard_id, task] : tasks_) {
    if (task.is_reading) {
      next_poll_time_ = std::min(next_poll_time_, task.deadline);
    } else if (read_count_ < kMaxConcurrentReads) {
      next_poll_time_ = std::min(next_poll_time_, std::max(task.deadline, rate_limit_time_));
    }
  }
  return next_poll_time_;
}

void CatchUp::start_read(Task& task, MonotonicTime now) {
  const Acceptor& acceptor = task.log->get_acceptor();
  const NodeAddress& peer = acceptor.get_state().membership[task.peer_index].node;
  if (peer.name == context_.options.node_name) return retry_with_next_peer(task, now);
  const ConnectionId connection = context_.environment.connect(peer);
  if (!open_connections_.contains(connection)) return retry_with_next_peer(task, now);

  const Lsn matched_lsn = acceptor.get_matched_lsn();
  context_.sender.send(
      connection, task.log->get_shard_id(),
      ReadRequest{.epoch = acceptor.get_accepted_epoch(),
                  .previous = {acceptor.get_log()->get_epoch_at(matched_lsn), matched_lsn},
                  .last_lsn = acceptor.get_catch_up_lsn(),
                  .is_catch_up = true,
                  .max_bytes = kMaxRequestedBytes / std::min(tasks_.size(), kMaxConcurrentReads)});
  task.is_reading = true;
  task.deadline = now + kReadTimeout;
  ++read_count_;
}

void CatchUp::finish_read(Task& task) {
  if (std::exchange(task.is_reading, false)) --read_count_;
}

void CatchUp::retry_with_next_peer(Task& task, MonotonicTime now) {
  task.peer_index = (task.peer_index + 1) % kMemberCount;
  const std::size_t round = task.failure_count++ / kMemberCount;
  task.deadline = now + kMinRetryDelay * (1 << std::min(round, kMaxRetryDelayDoublings));
}

}  // namespace keelkv::log
