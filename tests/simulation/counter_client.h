// A client of a gateway that pipelines plain commands on a counter of its own, without tokens, and
// so knows what each reply must be.
#pragma once

#include <deque>

#include "simulation/command_workload.h"

namespace keelkv::simulation {

class CounterClient {
 public:
  CounterClient(CommandWorkload& workload, SimulatedDataNode& node, server::TestPort& port,
                std::uint64_t id);

  bool is_idle() const { return requests_.empty(); }

 private:
  enum class Kind : std::uint8_t { kIncrement, kRead, kSharedRead, kGroupCounter, kBlock, kOther };

  struct Request {
    Kind kind = Kind::kOther;
    // A shared read is of another client's counter, which a reply has shown with `min_value`.
    std::size_t counter_index = 0;
    std::int64_t min_value = 0;
  };

  void schedule_batch();
  void send_request();
  void send_shared_read(std::size_t counter_index);
  void send_group_reads();
  void send_command(const Request& request, const server::TestConnection::Command& command);
  void handle_reply(const resp::Reply& reply);
  void check_group_counter(std::int64_t value);
  void check_own_counter(std::int64_t value, bool is_increment);

  CommandWorkload& workload_;
  Scheduler& scheduler_;
  SimulatedDataNode& node_;
  const std::size_t counter_index_;
  server::TestConnection connection_;
  std::deque<Request> requests_;
  std::int64_t value_ = 0;
  // Several clients increment the counter of a key group.
  std::int64_t group_value_ = 0;
  // This many increments were answered with UNCERTAIN, and have not been seen since.
  std::int64_t uncertain_count_ = 0;
};

}  // namespace keelkv::simulation
