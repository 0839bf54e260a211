#include "server/connection/balancing_policy.h"

#include <algorithm>

namespace keelkv::server {
namespace {

// A worker lends above the first utilization, and recalls below the second.
constexpr double kBusyUtilization = 0.9;
constexpr double kQuietUtilization = 0.5;
// Sockets move only toward a worker that is less busy by this much.
constexpr double kMinUtilizationDifference = 0.1;
// With fewer connections, the two extra hops cost more than parallel system calls gain.
constexpr std::size_t kMinConnectionCount = 16;
// One step moves at most this fraction of the connections.
constexpr double kStepFraction = 0.125;

}  // namespace

BalancingStep plan_balancing_step(const WorkerLoad& load) {
  const double own_utilization = load.utilizations[load.worker_index];
  const auto [least_busy, most_busy] = std::ranges::minmax_element(load.utilizations);
  const std::size_t connection_count = load.active_local_count + load.lent_count;
  // Smaller steps near the balance keep the load from oscillating.
  const auto get_step_count = [connection_count](double utilization_difference) {
    return 1 + static_cast<std::size_t>(connection_count * kStepFraction * utilization_difference);
  };
  BalancingStep step;
  if (own_utilization < kQuietUtilization) {
    step.recall_count = get_step_count(1 - own_utilization);
  } else if (*most_busy >= kBusyUtilization &&
             *most_busy - own_utilization >= kMinUtilizationDifference) {
    step.recall_count = get_step_count(*most_busy - own_utilization);
    step.recall_from_index = most_busy - load.utilizations.begin();
  } else if (own_utilization >= kBusyUtilization && connection_count >= kMinConnectionCount &&
             own_utilization - *least_busy >= kMinUtilizationDifference) {
    step.lend_count = get_step_count(own_utilization - *least_busy);
    step.lend_to_index = least_busy - load.utilizations.begin();
  }
  return step;
}

}  // namespace keelkv::server
