#pragma once

#include "simulation/simulated_data_node.h"
#include "support/slot_check/slot_client.h"
#include "support/test_port.h"

namespace keelkv::simulation {

// Connects a slot_check::SlotClient to the command executor of a simulated shard copy.
class SlotConnection {
 public:
  // `connection_count` numbers the connections of `port`.
  SlotConnection(slot_check::SlotWorkload& workload, SimulatedDataNode& node,
                 server::TestPort& port, std::uint64_t& connection_count, std::string hash_tag,
                 bool is_replica_reader);

  bool is_idle() const { return client_->is_idle(); }

 private:
  void reconnect();
  void schedule_operation();
  bool is_served() const;

  slot_check::SlotWorkload& workload_;
  Thread& worker_;
  server::TestPort& port_;
  std::uint64_t& connection_count_;
  const std::string hash_tag_;
  const bool is_replica_reader_;
  // This is when the connection was last idle or got a reply.
  Duration progress_time_{};
  std::optional<server::TestConnection> connection_;
  std::optional<slot_check::SlotClient> client_;
};

}  // namespace keelkv::simulation
