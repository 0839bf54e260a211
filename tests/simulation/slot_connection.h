#pragma once

#include "simulation/client_socket.h"
#include "simulation/scheduler.h"
#include "support/slot_check/slot_client.h"

namespace keelkv::simulation {

// Connects a slot_check::SlotClient to a simulated shard copy, endpoint or router.
class SlotConnection {
 public:
  // Operations are rare while `is_served` returns false. While `is_unaffected` returns true, no
  // request may be refused or end as uncertain.
  SlotConnection(
      slot_check::SlotWorkload& workload, Thread& worker, Connector connect, std::string hash_tag,
      slot_check::ClientKind kind, std::function<bool()> is_served,
      std::function<bool()> is_unaffected = [] { return false; });

  bool is_idle() const { return client_->is_idle(); }

 private:
  void reconnect();
  void schedule_operation();

  slot_check::SlotWorkload& workload_;
  Thread& worker_;
  const Connector connect_;
  const std::string hash_tag_;
  const slot_check::ClientKind kind_;
  const std::function<bool()> is_served_;
  const std::function<bool()> is_unaffected_;
  // This is when the connection was last idle or got a reply.
  Duration progress_time_{};
  std::unique_ptr<ClientSocket> connection_;
  std::optional<slot_check::SlotClient> client_;
};

}  // namespace keelkv::simulation
