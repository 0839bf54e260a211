#pragma once

#include "simulation/client_socket.h"
#include "simulation/scheduler.h"
#include "support/slot_check/slot_client.h"

namespace keelkv::simulation {

// Connects a slot_check::SlotClient to a simulated shard copy, endpoint or router.
class SlotConnection {
 public:
  // Operations are rare while `is_served` returns false.
  SlotConnection(slot_check::SlotWorkload& workload, Thread& worker, Connector connect,
                 std::string hash_tag, bool is_replica_reader, std::function<bool()> is_served);

  bool is_idle() const { return client_->is_idle(); }

 private:
  void reconnect();
  void schedule_operation();

  slot_check::SlotWorkload& workload_;
  Thread& worker_;
  const Connector connect_;
  const std::string hash_tag_;
  const bool is_replica_reader_;
  const std::function<bool()> is_served_;
  // This is when the connection was last idle or got a reply.
  Duration progress_time_{};
  std::unique_ptr<ClientSocket> connection_;
  std::optional<slot_check::SlotClient> client_;
};

}  // namespace keelkv::simulation
