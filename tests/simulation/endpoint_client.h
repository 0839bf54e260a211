// A client of an endpoint or a router. It pipelines commands for several slots without tokens, and
// knows from its own counters whether each was executed exactly once and in order.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/endpoint_kind.h"
#include "simulation/client_socket.h"
#include "simulation/endpoint_checker.h"
#include "simulation/slot_connection.h"

namespace keelkv::simulation {

struct EndpointWorkload;

using ClientFactory = std::function<std::shared_ptr<void>(
    EndpointWorkload&, Thread&, const std::string& name, EndpointKind, Connector)>;

// Holds what all these clients share. It lives for a whole run.
struct EndpointWorkload {
  explicit EndpointWorkload(Scheduler& run_scheduler) : scheduler(run_scheduler) {}

  Scheduler& scheduler;
  EndpointChecker checker{scheduler};
  // If this is set, its clients replace the EndpointClients.
  slot_check::SlotWorkload* slot_workload = nullptr;
  bool is_running = true;
  bool is_paused = false;  // Only the clients of `make_other_client` send requests meanwhile.
  bool has_undeclared_keys = false;  // Scripts use counters that are not in their slots.
  bool allows_data_loss = false;     // The values of the replies are then not checked.
  // The clients of the nodes and routers with these names must get no error.
  std::set<std::string> unaffected_names;
  bool has_small_outcome_tables = false;  // Every client may then get their refusal.
  std::size_t client_count = 0;
  // If this is set, each ClientGroup has two further clients, which it neither checks nor awaits.
  ClientFactory make_other_client;
};

class EndpointClient {
 public:
  // `name` is that of its node or router.
  EndpointClient(EndpointWorkload& workload, Thread& thread, std::string name, EndpointKind kind,
                 Connector connect);
  ~EndpointClient() { abandon_requests(); }

  bool is_idle() const { return requests_.empty(); }
  bool has_written_since(Duration time) const { return last_write_time_ > time; }

 private:
  enum class Kind : std::uint8_t {
    kIncrement,
    kBlock,
    kCounterRead,
    kRegisterWrite,
    kRegisterRead,
    kPush,
    kPop,
    kLargeRead,
    kOther
  };

  struct Request {
    Kind kind = Kind::kOther;
    std::size_t tag_index = 0;
    // This is the number of a register write or of an element, or the push count before a pop.
    std::size_t number = 0;
    EndpointChecker::Read read = {};
  };

  struct Counter {
    std::int64_t value = 0;
    // These increments have no known outcome. Those of this connection can take effect only before
    // the next reply for their slot, and those of earlier connections at any time.
    std::int64_t uncertain_count = 0;
    std::int64_t abandoned_count = 0;
  };

  void reconnect();
  void abandon_requests();
  void schedule_batch();
  void send_batch();
  void send_request(std::size_t tag_index);
  void send_watched_read(std::size_t tag_index);
  void send_register_write(std::size_t tag_index);
  void send_register_reads();
  void send_pop(std::size_t tag_index, bool may_block);
  void send_block(std::size_t tag_index);
  void send_command(const Request& request, const ClientSocket::Command& command);
  void handle_reply(const resp::Reply& reply);
  RequestOutcome classify_error(std::string_view error);
  void record_outcome(const Request& request, RequestOutcome outcome);
  void check_counter(std::size_t tag_index, std::int64_t value, bool is_increment);
  void check_register(const Request& request, std::size_t number);

  EndpointWorkload& workload_;
  Scheduler& scheduler_;
  EndpointChecker& checker_;
  Thread& thread_;
  const std::string name_;
  const bool has_total_order_;
  const Connector connect_;
  const std::string counter_name_;
  const Duration max_batch_interval_;
  std::array<Counter, kTagCount> counters_;
  EndpointChecker::WriterIndex writer_index_ = 0;
  std::map<EndpointChecker::WriterIndex, EndpointChecker::SeenNumbers> seen_numbers_;
  std::deque<Request> requests_;
  Duration progress_time_{};
  Duration last_write_time_{};
  std::unique_ptr<ClientSocket> socket_;
};

// Represents the clients of one endpoint or router.
class ClientGroup {
 public:
  ClientGroup(EndpointWorkload& workload, Thread& thread, const std::string& name,
              EndpointKind kind, const Connector& connect, std::size_t client_count);

  bool is_idle() const;
  bool has_written_since(Duration time) const;

 private:
  std::deque<EndpointClient> clients_;
  std::deque<SlotConnection> slot_connections_;
  std::array<std::shared_ptr<void>, 2> other_clients_;
};

}  // namespace keelkv::simulation
