#include "server/connection/balancing_policy.h"

#include <algorithm>

namespace keelkv::server {
namespace {

// A worker lends only above the first delay, and reclaims below the second.
constexpr double kBusyDelaySeconds = 150e-6;
constexpr double kQuietDelaySeconds = 50e-6;
// Another worker gets sockets while its delay is below this multiple of the owner's, and loses them
// above twice that. Every request waits for the owner, so a worker without clients of its own may
// have the longer delay.
constexpr double kMaxDelayRatioOfOwner = 0.3;
constexpr double kMaxDelayRatioOfSpareWorker = 2;
// An endpoint's replies wait for all workers, so the slowest decides (journal/endpoint-speed.md).
constexpr double kMaxDelayRatioOfEndpoint = 0.7;
// With fewer connections, the two extra hops cost more than parallel system calls gain.
constexpr std::size_t kMinConnectionCount = 16;
// One step moves at most this fraction of the connections.
constexpr double kStepFraction = 0.125;
// A step between two busy workers is this much smaller, which keeps the load from oscillating.
constexpr double kSmallStepScale = 0.15;

}  // namespace

BalancingStep plan_balancing_step(const WorkerLoad& load) {
  const LoopLoad& own = load.loops[load.worker_index];
  const std::size_t connection_count = load.active_local_count + load.lent_count;
  const auto get_step_count = [connection_count](double scale) {
    return 1 + static_cast<std::size_t>(connection_count * kStepFraction *
                                        std::max(scale, kSmallStepScale));
  };
  const bool may_lend =
      own.delay_seconds >= kBusyDelaySeconds && connection_count >= kMinConnectionCount;
  const double max_owner_ratio =
      load.has_endpoint_clients ? kMaxDelayRatioOfEndpoint : kMaxDelayRatioOfOwner;
  BalancingStep step{.reclaim_counts = std::vector<std::size_t>(load.loops.size())};
  for (std::size_t index = 0; index < load.loops.size(); ++index) {
    if (index == load.worker_index) continue;
    const LoopLoad& other = load.loops[index];
    const double max_delay_seconds =
        own.delay_seconds * (other.has_own_clients ? max_owner_ratio : kMaxDelayRatioOfSpareWorker);
    const double utilization_difference =
        (own.utilization_percent - other.utilization_percent) / 100.0;
    if (own.delay_seconds < kQuietDelaySeconds) {
      step.reclaim_counts[index] = get_step_count(1 - (own.utilization_percent / 50.0));
    } else if (other.delay_seconds > std::max(2 * max_delay_seconds, kBusyDelaySeconds)) {
      step.reclaim_counts[index] = get_step_count(-utilization_difference);
    } else if (may_lend && other.delay_seconds < max_delay_seconds &&
               (step.lend_count == 0 ||
                other.delay_seconds < load.loops[step.lend_to_index].delay_seconds)) {
      step.lend_count = get_step_count(utilization_difference);
      step.lend_to_index = index;
    }
  }
  return step;
}

}  // namespace keelkv::server
