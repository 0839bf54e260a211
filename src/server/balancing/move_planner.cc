#include "server/balancing/move_planner.h"

#include <algorithm>
#include <span>
#include <utility>

namespace keelkv::server {
namespace {

// Below this load, a worker's requests hardly wait for each other.
constexpr double kMinSourceCoreCount = 0.4;
// These are fractions of the source's load.
constexpr double kMinDifferenceFraction = 0.25;
constexpr double kMinGainFraction = 0.03;

// Lowers the load of the busiest worker whose load a move can lower, by as much as possible.
std::optional<PlannedMove> find_best_move(std::span<const PortLoad> ports,
                                          std::size_t worker_count) {
  std::vector<double> loads(worker_count);
  for (const PortLoad& port : ports) loads[port.worker_index] += port.core_count;
  const std::size_t target_index = std::ranges::min_element(loads) - loads.begin();
  std::optional<PlannedMove> best_move;
  std::pair<double, double> best_rank;
  for (const PortLoad& port : ports) {
    const double source_load = loads[port.worker_index];
    const double difference = source_load - loads[target_index];
    const double gain = std::min(port.core_count, difference - port.core_count);
    // Without the last condition, noise would move one port back and forth.
    const bool is_worthwhile =
        source_load >= kMinSourceCoreCount && difference >= kMinDifferenceFraction * source_load &&
        gain >= kMinGainFraction * source_load && gain >= port.core_count / 2;
    if (!port.is_movable || !is_worthwhile || std::pair(source_load, gain) <= best_rank) continue;
    best_rank = {source_load, gain};
    best_move = {port.port_index, port.worker_index, target_index};
  }
  return best_move;
}

}  // namespace

std::optional<PlannedMove> MovePlanner::plan_move(std::vector<PortLoad> ports) {
  ++period_index_;
  for (PortLoad& port : ports) {
    port.is_movable &= period_index_ >= next_period_by_port_[port.port_index];
  }
  const std::optional<PlannedMove> move = find_best_move(ports, worker_count_);
  if (!move || std::exchange(busiest_index_, move->source_index) != move->source_index) {
    unbalanced_period_count_ = 0;
  }
  if (move && unbalanced_period_count_ < kMinUnbalancedPeriodCount) ++unbalanced_period_count_;
  if (!move || unbalanced_period_count_ < kMinUnbalancedPeriodCount) return std::nullopt;
  next_period_by_port_[move->port_index] = period_index_ + kMinPeriodsBetweenMoves;
  return move;
}

}  // namespace keelkv::server
