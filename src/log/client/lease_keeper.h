// Renews the leases of all primaries of a data node, with one message per log node and interval.
// It has its own thread and connections, so that neither a long command nor bulk data on a worker's
// connection delays a renewal. Performs no I/O.
#pragma once

#include <map>

#include "log/client/lease_table.h"
#include "log/protocol/environment.h"
#include "log/protocol/messages.h"

namespace keelkv::log {

class LeaseKeeper final : public Endpoint {
 public:
  LeaseKeeper(Duration lease_duration, Environment& environment, LeaseTable& lease_table);

  void handle_connected(ConnectionId connection) override;
  void handle_disconnected(ConnectionId /*connection*/) override {}
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  MonotonicTime poll() override;

 private:
  void send_renewals(MonotonicTime now);

  const Duration renewal_interval_;
  Environment& environment_;
  LeaseTable& lease_table_;
  MessageSender sender_;
  std::map<ConnectionId, MonotonicTime> last_use_times_;
  MonotonicTime next_renewal_time_;
};

}  // namespace keelkv::log
