// A byte stream between two simulated threads. Like TCP, it holds its data back while it is cut.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "router/connection.h"
#include "simulation/scheduler.h"

namespace keelkv::simulation {

class PipeEnd;

// Side 0 connects, and side 1 accepts. Bytes wait until their side has been opened.
class SimulatedPipe : public std::enable_shared_from_this<SimulatedPipe> {
 public:
  // `is_cut` gets the sending side, and may be null.
  SimulatedPipe(Scheduler& scheduler, Duration delay, std::function<bool(int side)> is_cut = {})
      : scheduler_(scheduler), delay_(delay), is_cut_(std::move(is_cut)) {}

  // Destroying the result closes the pipe. `handler` runs on `thread`, which outlives the result.
  std::unique_ptr<router::Connection> open_side(int side, Thread& thread,
                                                io::StreamHandler& handler);
  void refuse_connection() { send_bytes(1, {}); }

 private:
  friend class PipeEnd;

  // An empty string ends the input of the other side.
  void send_bytes(int side, std::string bytes);
  void schedule_delivery(int side, Duration delay);

  Scheduler& scheduler_;
  const Duration delay_;
  const std::function<bool(int side)> is_cut_;
  std::array<PipeEnd*, 2> ends_{};
  std::array<std::deque<std::string>, 2> queues_;  // The index is that of the sender.
  std::array<bool, 2> is_delivery_scheduled_{};
};

}  // namespace keelkv::simulation
