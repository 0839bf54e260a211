// Renews the leases of all primaries of a data node, with one message per log node and interval,
// and times the answers. It has its own thread and connections, so that neither a long command nor
// bulk data on a worker's connection delays a renewal. Performs no I/O.
#pragma once

#include <map>

#include "log/client/lease_duration_policy.h"
#include "log/client/lease_table.h"
#include "log/protocol/environment.h"
#include "log/protocol/messages.h"

namespace keelkv::log {

class LeaseKeeper final : public ProtocolHandler {
 public:
  LeaseKeeper(LeaseDurationRange durations, Environment& environment, LeaseTable& lease_table);

  void handle_connected(ConnectionId connection) override;
  void handle_disconnected(ConnectionId /*connection*/) override {}
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  MonotonicTime poll() override;

 private:
  struct Connection {
    NodeAddress node;
    MonotonicTime last_use_time;
  };

  void send_renewals(MonotonicTime now);
  ConnectionId use_connection(const NodeAddress& node, MonotonicTime now);

  Environment& environment_;
  LeaseTable& lease_table_;
  MessageSender sender_;
  LeaseDurationPolicy duration_policy_;
  PathMonitor path_monitor_;
  std::map<ConnectionId, Connection> connections_;
  MonotonicTime next_renewal_time_;
  Duration timer_delay_{};  // The last renewals were sent this long after they were due.
};

}  // namespace keelkv::log
