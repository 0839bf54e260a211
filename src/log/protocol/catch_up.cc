#include "log/protocol/catch_up.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kMaxConcurrentReads = 8;
// This limits all concurrent reads together.
constexpr std::uint64_t kMaxRequestedBytes = 8 * kMiB;
constexpr Duration kReadTimeout = 1s;  // The timeout applies to each result.
// A failover can wait for a member that lacks the last few records, while the peer that it asks
// first is in the silent site. These timeouts apply to the first rounds over the peers. A later
// result still counts. See journal/silent-catch-up-peer.md.
constexpr std::array<Duration, 3> kSmallGapTimeouts{10ms, 40ms, 160ms};
constexpr std::uint64_t kMaxSmallGapRecords = 10'000;
constexpr int kReadTimeoutInLeads = 10;
constexpr Duration kMinRetryDelay = 1ms;
constexpr std::size_t kMaxRetryDelayDoublings = 7;
constexpr Duration kCopyPollInterval = 10ms;
// After a failed segment copy, as from an unreachable or older peer, all logs read entries for this
// long.
constexpr Duration kCopyRetryDelay = 1s;

// Extrapolates from the `read_bytes` that were just stored after `previous_lsn`.
double estimate_missing_bytes(const Acceptor& acceptor, Lsn previous_lsn, std::size_t read_bytes) {
  const Lsn matched_lsn = acceptor.get_matched_lsn();
  if (matched_lsn <= previous_lsn || matched_lsn >= acceptor.get_catch_up_lsn()) return 0;
  return static_cast<double>(read_bytes) / (matched_lsn - previous_lsn) *
         (acceptor.get_catch_up_lsn() - matched_lsn);
}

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

void CatchUp::handle_lead(ShardId shard_id) {
  const auto iterator = tasks_.find(shard_id);
  if (iterator == tasks_.end()) return;
  Task& task = iterator->second;
  const bool has_timed_out = ++task.lead_count >= kReadTimeoutInLeads;
  if (task.is_reading && !has_timed_out) return;
  const MonotonicTime now = context_.environment.get_time();
  if (has_timed_out) rate_limit_time_ = std::min(rate_limit_time_, now);
  task.deadline = std::min(task.deadline, now);
  next_poll_time_ = now;
}

void CatchUp::handle_read_result(ShardId shard_id, const ReadResult& result,
                                 std::string_view entries) {
  const auto iterator = tasks_.find(shard_id);
  if (iterator == tasks_.end() || !iterator->second.is_reading) return;
  Task& task = iterator->second;
  Acceptor& acceptor = task.log->get_acceptor();
  // The message is the rest of an abandoned read.
  if (result.previous_lsn > acceptor.get_matched_lsn()) return;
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
    task.has_stored_entries = true;
    task.failure_count = 0;
    task.lead_count = 0;
    task.is_far_behind = estimate_missing_bytes(acceptor, result.previous_lsn, entries.size()) >=
                         static_cast<double>(context_.options.min_segment_copy_bytes);
    task.log->schedule_acknowledgement();
    context_.counters.catch_up_bytes += entries.size();
    rate_limit_time_ =
        std::max(rate_limit_time_, now - kMinRetryDelay) +
        Duration(1s) * entries.size() / context_.options.max_catch_up_bytes_per_second;
    return;
  }
  if (result.outcome == ReadOutcome::kTrimmed && context_.options.request_snapshot) {
    reach_injection_point("log_peer_has_trimmed");
    context_.options.request_snapshot(shard_id, get_peer(task));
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
    if (defer_to_segment_copy(*task, now)) continue;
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

void CatchUp::finish_segment_copy(ShardId shard_id, bool has_failed) {
  copying_shards_.erase(shard_id);
  if (has_failed) next_copy_time_ = context_.environment.get_time() + kCopyRetryDelay;
}

// Returns true if the log must not read, because it is copying segments or waits for its turn to.
bool CatchUp::defer_to_segment_copy(Task& task, MonotonicTime now) {
  const ShardId shard_id = task.log->get_shard_id();
  if (!copying_shards_.contains(shard_id)) {
    if (!task.is_far_behind || now < next_copy_time_ || !context_.options.start_segment_copy) {
      return false;
    }
    if (copying_shards_.size() < kMaxConcurrentSegmentCopies) {
      task.is_far_behind = false;
      copying_shards_.insert(shard_id);
      context_.options.start_segment_copy(shard_id, get_peer(task));
    }
  }
  task.deadline = now + kCopyPollInterval;
  return true;
}

const NodeAddress& CatchUp::get_peer(const Task& task) const {
  const Member& member = task.log->get_acceptor().get_state().membership[task.peer_index];
  const bool is_own_member = member.node.name == context_.options.node_name;
  return is_own_member && member.predecessor && !task.log->get_acceptor().is_voting()
             ? member.predecessor->node
             : member.node;
}

Duration CatchUp::get_first_result_timeout(const Task& task) {
  const Acceptor& acceptor = task.log->get_acceptor();
  const std::size_t round = task.failure_count / kMemberCount;
  const bool is_urgent =
      !task.has_stored_entries && acceptor.is_voting() &&
      acceptor.get_catch_up_lsn() <= acceptor.get_matched_lsn() + kMaxSmallGapRecords &&
      !reach_injection_point("bug_wait_for_silent_peer");
  return is_urgent && round < kSmallGapTimeouts.size() ? kSmallGapTimeouts[round] : kReadTimeout;
}

void CatchUp::start_read(Task& task, MonotonicTime now) {
  const NodeAddress& peer = get_peer(task);
  if (peer.name == context_.options.node_name) return retry_with_next_peer(task, now);
  const ConnectionId connection = context_.environment.connect(peer);
  if (!open_connections_.contains(connection)) return retry_with_next_peer(task, now);

  ReadRequest request = task.log->make_catch_up_request();
  request.max_bytes = kMaxRequestedBytes / std::min(tasks_.size(), kMaxConcurrentReads);
  context_.sender.send(connection, task.log->get_shard_id(), request);
  task.is_reading = true;
  task.lead_count = 0;
  task.deadline = now + get_first_result_timeout(task);
  ++read_count_;
}

void CatchUp::finish_read(Task& task) {
  if (std::exchange(task.is_reading, false)) --read_count_;
}

void CatchUp::retry_with_next_peer(Task& task, MonotonicTime now) {
  task.is_far_behind = false;
  task.peer_index = (task.peer_index + 1) % kMemberCount;
  const std::size_t round = task.failure_count++ / kMemberCount;
  task.deadline = now + kMinRetryDelay * (1 << std::min(round, kMaxRetryDelayDoublings));
}

}  // namespace keelkv::log
