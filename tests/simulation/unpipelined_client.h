// A client of an endpoint or a router whose reads can be local, because it usually waits for each
// reply. All these clients share a few counters.
#pragma once

#include <deque>

#include "simulation/counter_history.h"
#include "simulation/endpoint_client.h"

namespace keelkv::simulation {

// It lives for a whole run.
struct UnpipelinedWorkload {
  CounterHistory history;
  double pipelining_probability = 0.01;  // A second request then follows a read or an increment.
  // The clients of this node only read, and abandon each read that is not answered at once.
  std::string probed_name;
  double write_probability = 0.06;
  double block_probability = 0.01;
  bool has_single_shard = false;  // A script may then use undeclared keys.
  bool checks_deadlines = false;  // No clock is faulty.
  std::size_t last_key_index =
      0;  // The latest reply to any client has had a new value of this key.
  std::map<std::size_t, std::int64_t> shown_values;
  std::vector<Duration> write_latencies;
  std::vector<Duration> read_latencies;
};

class UnpipelinedClient {
 public:
  UnpipelinedClient(EndpointWorkload& endpoints, UnpipelinedWorkload& workload, Thread& thread,
                    std::string name, EndpointKind kind, Connector connect);

 private:
  enum class Kind : std::uint8_t { kCounters, kExpiringWrite, kExpiringRead, kOther };

  struct Request {
    Kind kind = Kind::kOther;
    Duration start_time{};
    std::vector<CounterHistory::Access> accesses = {};
    bool is_ordered = false;  // It must take effect after the preceding request.
  };

  void reconnect();
  void schedule_request();
  void send_request();
  std::size_t draw_key_index();
  void send_counter_command(std::size_t key_index, bool is_increment);
  void send_block(std::size_t key_index);
  void send_script(std::size_t key_index);
  void send_expiring_request();
  void send_command(Request request, const ClientSocket::Command& command);
  void handle_reply(const resp::Reply& reply);
  void record_counters(Request request, const resp::Reply& reply);

  EndpointWorkload& endpoints_;
  UnpipelinedWorkload& workload_;
  Scheduler& scheduler_;
  Thread& thread_;
  const std::string name_;
  const bool has_total_order_;
  const Connector connect_;
  std::string expiring_key_;
  std::optional<Duration> expiry_time_;  // The key has certainly expired at this time.
  bool is_redirected_ = false;
  std::deque<Request> requests_;
  std::size_t last_key_index_ = 0;
  std::optional<std::size_t> last_history_index_;
  std::unique_ptr<ClientSocket> socket_;
};

}  // namespace keelkv::simulation
