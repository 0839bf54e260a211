#include "server/connection/balancing_policy.h"

#include <algorithm>

namespace keelkv::server {
namespace {

// A worker offloads only above the first utilization, and reclaims everything below the second.
constexpr double kBusyUtilization = 0.9;
constexpr double kQuietUtilization = 0.5;
// Another worker has spare capacity below this utilization.
constexpr double kSpareUtilization = 0.75;
// A request on an offloaded socket also waits for two cycles of the other worker. Without spare
// capacity, that worker gets sockets while its cycle is shorter than the first fraction of the
// owner's, and loses them above the second.
constexpr double kOffloadCycleFraction = 0.3;
constexpr double kReclaimCycleFraction = 0.6;
// With fewer connections, the two extra hops cost more than parallel system calls gain.
constexpr std::size_t kMinConnectionCount = 16;
// One step moves at most this fraction of the connections.
constexpr double kStepFraction = 0.125;
// A step between two busy workers is this much smaller, which keeps the load from oscillating.
constexpr double kSmallStepScale = 0.15;

}  // namespace

BalancingStep plan_balancing_step(const WorkerLoad& load) {
  const LoopLoad& own = load.loops[load.worker_index];
  const std::size_t connection_count = load.active_local_count + load.offloaded_count;
  const auto get_step_count = [connection_count](double scale) {
    return 1 + static_cast<std::size_t>(connection_count * kStepFraction *
                                        std::max(scale, kSmallStepScale));
  };
  const bool may_offload =
      own.utilization >= kBusyUtilization && connection_count >= kMinConnectionCount;
  BalancingStep step{.reclaim_counts = std::vector<std::size_t>(load.loops.size())};
  for (std::size_t index = 0; index < load.loops.size(); ++index) {
    if (index == load.worker_index) continue;
    const LoopLoad& other = load.loops[index];
    const bool has_spare_capacity = other.utilization < kSpareUtilization;
    if (own.utilization < kQuietUtilization) {
      step.reclaim_counts[index] = get_step_count(1 - own.utilization);
    } else if (!has_spare_capacity &&
               other.cycle_seconds > kReclaimCycleFraction * own.cycle_seconds) {
      step.reclaim_counts[index] = get_step_count(other.utilization - own.utilization);
    } else if (may_offload &&
               (has_spare_capacity ||
                other.cycle_seconds < kOffloadCycleFraction * own.cycle_seconds) &&
               (step.offload_count == 0 ||
                other.utilization < load.loops[step.offload_to_index].utilization)) {
      step.offload_count = get_step_count(own.utilization - other.utilization);
      step.offload_to_index = index;
    }
  }
  return step;
}

}  // namespace keelkv::server
