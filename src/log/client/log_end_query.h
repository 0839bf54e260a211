// This file defines a quorum read of a log's end. It needs no leader and no clock.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "log/client/client_context.h"

namespace keelkv::log {

class LogEndQuery {
 public:
  LogEndQuery(ClientContext& context, ShardId shard_id, std::span<const NodeAddress> nodes,
              LogClient::PositionCallback callback);

  void handle_status_result(ConnectionId connection, const StatusResult& result);
  // Returns when to call it again.
  MonotonicTime poll(MonotonicTime now);

  bool is_finished() const { return result_.has_value(); }
  void run_callback() { callback_({*result_, node_times_}); }

 private:
  struct Target {
    NodeAddress node;
    ConnectionHandle connection;
    std::optional<LogStatus> status;
  };

  // Returns the most recent end among the voting members, if a quorum of them has answered.
  std::optional<Position> find_quorum_end() const;

  ClientContext& context_;
  const ShardId shard_id_;
  const LogClient::PositionCallback callback_;
  const std::uint64_t request_id_;
  const MonotonicTime deadline_;
  std::vector<Target> targets_;
  std::map<std::string, MonotonicTime> node_times_;
  MonotonicTime next_send_time_ = MonotonicTime::min();
  std::optional<Result<Position>> result_;
};

}  // namespace keelkv::log
