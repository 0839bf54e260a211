// Runs the production command executor on the simulated shard copies, with clients that use MULTI,
// WATCH, scripts, blocking commands and tokens.
#pragma once

#include <deque>
#include <memory>

#include "simulation/command_checker.h"
#include "simulation/simulated_data_node.h"
#include "simulation/slot_connection.h"
#include "support/test_port.h"

namespace keelkv::simulation {

class CounterClient;
class SimulatedLinks;
class SimulatedRequester;

// Holds what the clients of all copies share. It lives for a whole run.
struct CommandWorkload {
  explicit CommandWorkload(Scheduler& run_scheduler);

  Scheduler& scheduler;
  CommandChecker checker;
  // Small limits send most requests to the offload thread, and stop some of them there.
  commands::CommandSettings settings;
  // Any client may send one of these writes again, at any time and to any copy.
  std::deque<Invocation> token_writes;
  bool is_running = true;
  bool has_port_clients = true;  // Otherwise the ports only serve endpoints.
  // If this is set, each port has a further client, which it neither checks nor awaits.
  std::function<std::shared_ptr<void>(Thread&, const std::string& name, Connector)>
      make_other_client;
  // If this exists, its clients replace those of `checker`.
  std::optional<slot_check::SlotWorkload> slot_workload;

  // If this is set, most clients use their node's gateway, and each port has counter clients.
  bool uses_gateways = false;
  bool has_link_faults = false;
  // The counter clients of this site must get no error.
  std::string unaffected_site;
  std::vector<std::int64_t> shown_counter_values;
  std::size_t last_shown_counter_index = 0;
};

// The port and the clients of one shard copy.
class CommandPort final : private server::TestWorker {
 public:
  // `links` is null unless the workload uses gateways.
  CommandPort(CommandWorkload& workload, SimulatedDataNode& node, shard::Shard& shard,
              SimulatedLinks* links);
  ~CommandPort() override;

  server::TestPort& get_port() { return port_; }
  // `wake` schedules the background work of the shard.
  void use_reservations(SimulatedRequester& requester, std::function<void()> wake) {
    requester_ = &requester;
    wake_shard_ = std::move(wake);
  }
  void handle_shard_state_change() { port_.handle_shard_state_change(); }
  // Returns whether every request was answered, except those that wait for an empty queue.
  bool is_idle() const;

 private:
  class Client;

  MonotonicTime read_clock() const override { return node_.get_clock().get_time(); }
  void schedule_at(MonotonicTime time, std::function<void()> action) override;
  void schedule_offload_step(std::function<void()> action) override;
  void handle_message(const server::Message& message) override;
  server::Link* find_link(const std::string& node_name) override;
  bool should_use_gateway() override;
  std::unique_ptr<RemoteReservation> open_memory_reservation(bool is_removal) override;
  std::unique_ptr<RemoteReservation> open_log_reservation() override;

  bool may_reserve() const { return requester_ != nullptr; }

  CommandWorkload& workload_;
  SimulatedDataNode& node_;
  SimulatedLinks* const links_;
  SimulatedRequester* requester_ = nullptr;
  std::function<void()> wake_shard_;
  server::TestPort port_;
  std::uint64_t connection_count_ = 0;
  std::vector<std::unique_ptr<Client>> clients_;
  std::deque<SlotConnection> slot_connections_;
  std::vector<std::unique_ptr<CounterClient>> counter_clients_;
  std::shared_ptr<void> other_client_;
};

}  // namespace keelkv::simulation
