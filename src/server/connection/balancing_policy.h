// Decides when a worker lends sockets to another, when it takes them back, and when it moves the
// connections of an endpoint. journal/saturated-shard.md and journal/connection-moves.md have the
// measurements.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace keelkv::server {

// A loop that fills its spare time with smaller batches is fully utilized long before it is
// saturated, so the delay decides, and the utilization only sets the size of a step.
struct alignas(8) LoopLoad {
  float delay_seconds = 0;               // See io::LoopStatistics::delay_integral.
  std::uint8_t utilization_percent = 0;  // This excludes background work.
  bool has_own_clients = false;
};

struct WorkerLoad {
  std::size_t worker_index = 0;
  std::span<const LoopLoad> loops;  // It is indexed by worker.
  // These are connections with recent output that are not lent.
  std::size_t active_local_count = 0;
  std::size_t lent_count = 0;
};

struct BalancingStep {
  std::size_t lend_count = 0;
  std::size_t lend_to_index = 0;
  std::vector<std::size_t> reclaim_counts;  // It is indexed by the worker that serves the sockets.
};

BalancingStep plan_balancing_step(const WorkerLoad& load);

struct MoveStep {
  std::size_t count = 0;
  std::size_t target_index = 0;
  bool may_drain = false;  // If too few are idle, others pause their input until they are.
};

// Returns whether a worker with this many requests of endpoints per second can shed any load.
bool is_worth_moving(double request_rate);
// Adds one tick's delay to a moving average.
double update_average_delay(double average_seconds, double delay_seconds);
// `delays_seconds` has that average for each worker.
MoveStep plan_move_step(std::size_t worker_index, std::span<const double> delays_seconds,
                        std::size_t connection_count);

}  // namespace keelkv::server
