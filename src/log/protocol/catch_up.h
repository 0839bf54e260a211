// Copies committed entries from peers into the logs that lag behind what their leader can send.
// The logs take turns, within one limit on concurrent reads and one on bytes per second. A log
// that is far behind has whole segments copied instead.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "log/protocol/hosted_log.h"

namespace keelkv::log {

class CatchUp {
 public:
  explicit CatchUp(ServiceContext& context) : context_(context) {}

  // Does nothing if `log` is already catching up.
  void add_log(std::shared_ptr<HostedLog> log);
  // The leader repeats its Lead during a catch-up, which therefore continues even if this node's
  // clock has stopped.
  void handle_lead(ShardId shard_id);

  void handle_connected(ConnectionId connection) { open_connections_.insert(connection); }
  void handle_disconnected(ConnectionId connection) { open_connections_.erase(connection); }
  void handle_read_result(ShardId shard_id, const ReadResult& result, std::string_view entries);
  void finish_segment_copy(ShardId shard_id, bool has_failed);

  // Starts reads, and returns when to call it again. Appends to `changed_logs` each log that it
  // advanced by installing a snapshot.
  MonotonicTime poll(MonotonicTime now, std::vector<std::shared_ptr<HostedLog>>& changed_logs);

 private:
  struct Task {
    std::shared_ptr<HostedLog> log;
    std::size_t peer_index = 0;
    bool is_reading = false;
    bool has_stored_entries = false;
    bool is_far_behind = false;  // The last read, which the current peer served, determined this.
    MonotonicTime deadline;      // The read, or the delay before the next one, ends at this time.
    std::size_t failure_count = 0;
    int lead_count = 0;  // It counts from the start of a read, or from its last result.
  };

  // A new member reads from its predecessor when its own index has the turn.
  const NodeAddress& get_peer(const Task& task) const;
  bool defer_to_segment_copy(Task& task, MonotonicTime now);
  static Duration get_first_result_timeout(const Task& task);
  void start_read(Task& task, MonotonicTime now);
  void finish_read(Task& task);
  void retry_with_next_peer(Task& task, MonotonicTime now);

  ServiceContext& context_;
  std::map<ShardId, Task> tasks_;
  std::set<ConnectionId> open_connections_;
  std::set<ShardId> copying_shards_;
  MonotonicTime next_copy_time_ = MonotonicTime::min();
  std::size_t read_count_ = 0;
  MonotonicTime rate_limit_time_;  // The bytes received so far are paid for at this time.
  MonotonicTime next_poll_time_ = MonotonicTime::max();
};

}  // namespace keelkv::log
