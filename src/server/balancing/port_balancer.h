#pragma once

#include <future>
#include <map>
#include <mutex>
#include <vector>

#include "io/event_loop.h"
#include "server/balancing/move_planner.h"
#include "server/node_context.h"

namespace keelkv::server {

// Measures the load of each client port periodically, and moves one port at a time from a busy
// worker to a less busy one. It runs on `loop`, which is not a worker's.
class PortBalancer {
 public:
  PortBalancer(io::EventLoop& loop, NodeContext& node);
  // Waits until no worker samples or moves a port.
  ~PortBalancer();

 private:
  struct PortSample {
    std::size_t worker_index = 0;
    Duration busy_duration{};
    bool is_movable = false;
  };
  using Samples = std::map<std::uint16_t, PortSample>;  // By port index.

  void advance();
  void request_samples();
  std::vector<PortLoad> compute_loads();
  void start_move(const PlannedMove& move);

  NodeContext& node_;
  MovePlanner planner_;
  io::Timer timer_;
  std::future<void> pending_work_;  // It becomes ready when the workers have finished.
  std::mutex samples_mutex_;
  Samples samples_;
  Samples previous_samples_;
  MonotonicTime sample_time_ = MonotonicClock::now();
  Duration sample_interval_{};
};

}  // namespace keelkv::server
