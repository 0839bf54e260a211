#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/executor/atomic_request.h"
#include "shard/shard.h"

namespace keelkv::server {

class ShardExecutor;
class PortExecutor;

// Executes the slow requests of one port on its OffloadThread, one at a time. That thread owns the
// shard's database meanwhile, so the shard's other requests wait, and the worker's other shards do
// not. journal/executor.md has the alternatives.
class RequestOffloader {
 public:
  explicit RequestOffloader(PortExecutor& port) : port_(port) {}

  // Starts `request`, which the shard has just admitted, and later calls the executor's
  // finish_slow_request() or repeat_slow_request(). Returns false if it is too early for
  // another slow request, and then wakes the client later.
  bool try_start(ShardExecutor& executor, const shard::Operation& operation,
                 const AtomicRequest& request);

  // Returns when the running request has started, if there is one.
  std::optional<MonotonicTime> find_start_time() const;

  // Call this before `executor` is destroyed.
  void detach_client(const ShardExecutor& executor);
  // Stops and undoes the running request if it is a script or block of `executor`, whose session
  // then waits. A single large command completes.
  void cancel_request(const ShardExecutor& executor);
  // Stops the running request if the shard can no longer accept its result.
  void cancel_if_outdated();
  // Stops the running request, and waits until the shard has its database again.
  void cancel_and_wait();

  // Returns when wake_waiting_clients() is due, or MonotonicTime::max().
  MonotonicTime get_next_deadline() const {
    return waiting_client_ids_.empty() ? MonotonicTime::max() : next_start_time_;
  }
  void wake_waiting_clients();

 private:
  class Execution;

  bool is_running_for(const ShardExecutor& executor) const;
  void finish_execution(Duration duration);

  PortExecutor& port_;
  Execution* execution_ = nullptr;  // The thread's task owns it.
  MonotonicTime next_start_time_ = MonotonicTime::min();
  std::vector<std::uint64_t> waiting_client_ids_;
};

}  // namespace keelkv::server
