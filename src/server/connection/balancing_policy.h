// Decides when a worker offloads sockets to another, and when it takes them back.
// journal/threading-model.md has the measurements.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace keelkv::server {

// Both values exclude background work. A loop that fills its spare time with smaller batches is
// fully utilized long before it is saturated, so only `cycle_seconds` compares two busy loops.
struct alignas(8) LoopLoad {
  float utilization = 0;
  float cycle_seconds = 0;  // The mean time that the loop needed to serve all ready sockets once.
};

struct WorkerLoad {
  std::size_t worker_index = 0;
  std::span<const LoopLoad> loops;     // Indexed by worker.
  std::size_t active_local_count = 0;  // Connections with recent output that are not offloaded.
  std::size_t offloaded_count = 0;
};

struct BalancingStep {
  std::size_t offload_count = 0;
  std::size_t offload_to_index = 0;
  std::vector<std::size_t> reclaim_counts;  // Indexed by the worker that serves the sockets.
};

BalancingStep plan_balancing_step(const WorkerLoad& load);

}  // namespace keelkv::server
