#include "server/connection/balancing_policy.h"

#include <algorithm>
#include <numeric>

#include "base/injection.h"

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
// With fewer connections, the two extra hops cost more than parallel system calls gain.
constexpr std::size_t kMinConnectionCount = 16;
// One step moves at most this fraction of the connections.
constexpr double kStepFraction = 0.125;
// A step between two busy workers is this much smaller, which keeps the load from oscillating.
constexpr double kSmallStepScale = 0.15;

// Fewer requests per second take under a tenth of a worker, even without pipelining.
constexpr double kMinMovingRequestRate = 4000;
// A tick's delay has this weight in the average.
constexpr double kDelaySampleWeight = 0.4;
// A worker moves connections only above this delay, to one with at most this multiple of it.
constexpr double kMinMovingDelaySeconds = 50e-6;
constexpr double kMaxDelayRatioOfTarget = 0.75;
// Draining delays a connection by one more round trip, so it needs a worker that is falling behind.
constexpr double kMinDrainingDelaySeconds = 1e-3;
constexpr double kMaxDelayRatioOfDraining = 0.5;
// A step toward an idle worker moves this fraction of the connections.
constexpr double kMoveFraction = 0.03;
constexpr double kFastMoveFraction = 0.1;  // This applies to a worker that is falling behind.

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
  BalancingStep step{.reclaim_counts = std::vector<std::size_t>(load.loops.size())};
  for (std::size_t index = 0; index < load.loops.size(); ++index) {
    if (index == load.worker_index) continue;
    const LoopLoad& other = load.loops[index];
    const double max_delay_seconds =
        own.delay_seconds *
        (other.has_own_clients ? kMaxDelayRatioOfOwner : kMaxDelayRatioOfSpareWorker);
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

bool is_worth_moving(double request_rate) {
  return request_rate >= kMinMovingRequestRate ||
         reach_injection_point("server_move_all_connections");
}

double update_average_delay(double average_seconds, double delay_seconds) {
  return average_seconds + ((delay_seconds - average_seconds) * kDelaySampleWeight);
}

MoveStep plan_move_step(std::size_t worker_index, std::span<const double> delays_seconds,
                        std::size_t connection_count) {
  if (reach_injection_point("server_move_all_connections"))
    return {connection_count, (worker_index + 1) % delays_seconds.size(), /*may_drain=*/true};
  const double delay_seconds = delays_seconds[worker_index];
  const double mean_seconds = std::reduce(delays_seconds.begin(), delays_seconds.end()) /
                              static_cast<double>(delays_seconds.size());
  if (delay_seconds < std::max(kMinMovingDelaySeconds, mean_seconds)) return {};
  const auto target = std::ranges::min_element(delays_seconds);
  const double ratio = *target / delay_seconds;
  if (ratio > kMaxDelayRatioOfTarget) return {};
  const bool is_behind =
      delay_seconds >= kMinDrainingDelaySeconds && ratio <= kMaxDelayRatioOfDraining;
  const double fraction = (is_behind ? kFastMoveFraction : kMoveFraction) * (1 - ratio);
  return {.count = 1 + static_cast<std::size_t>(connection_count * fraction),
          .target_index = static_cast<std::size_t>(target - delays_seconds.begin()),
          .may_drain = is_behind};
}

}  // namespace keelkv::server
