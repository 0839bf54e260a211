// Creates or deletes a log, in rounds of status requests.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "log/client/client_context.h"

namespace keelkv::log {

class AdministrationTask {
 public:
  enum class Kind { kCreate, kDelete };

  AdministrationTask(ClientContext& context, Kind kind, ShardId shard_id,
                     std::span<const NodeAddress> nodes, LogClient::StatusCallback callback);

  void set_deletion(DeleteLog deletion) { deletion_ = std::move(deletion); }

  void handle_status_result(ConnectionId connection, const StatusResult& result);
  MonotonicTime poll(MonotonicTime now);

  bool is_finished() const { return result_.has_value(); }
  void run_callback() { callback_(*result_); }

 private:
  struct Target {
    NodeAddress node;
    ConnectionHandle connection;
    std::optional<LogStatus> status;  // The node reported this in the current round.
  };

  void continue_creation();
  void continue_deletion();

  ClientContext& context_;
  const Kind kind_;
  const ShardId shard_id_;
  const LogClient::StatusCallback callback_;
  const MonotonicTime deadline_;
  std::vector<Target> targets_;
  std::uint64_t request_id_ = 0;
  MonotonicTime next_round_time_;
  std::optional<Membership> previous_membership_;
  DeleteLog deletion_;
  std::optional<Status> result_;
};

}  // namespace keelkv::log
