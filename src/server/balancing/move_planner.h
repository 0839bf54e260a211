// Decides which client port to move to another worker. journal/moving-copies.md has the
// measurements.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace keelkv::server {

struct PortLoad {
  std::uint16_t port_index = 0;
  std::size_t worker_index = 0;
  double core_count = 0;  // The CPU time that the port needed, per unit of time.
  bool is_movable = true;
};

struct PlannedMove {
  std::uint16_t port_index = 0;
  std::size_t source_index = 0;
  std::size_t target_index = 0;

  bool operator==(const PlannedMove&) const = default;
};

class MovePlanner {
 public:
  // A move pauses the port's clients, so a shorter imbalance is left alone.
  static constexpr int kMinUnbalancedPeriodCount = 3;
  // A port is selected at most this often, also if its move fails each time.
  static constexpr int kMinPeriodsBetweenMoves = 30;

  explicit MovePlanner(std::size_t worker_count) : worker_count_(worker_count) {}

  // Takes the loads of one period.
  std::optional<PlannedMove> plan_move(std::vector<PortLoad> ports);

 private:
  const std::size_t worker_count_;
  std::int64_t period_index_ = 0;
  std::map<std::uint16_t, std::int64_t> next_period_by_port_;
  std::size_t busiest_index_ = 0;
  int unbalanced_period_count_ = 0;  // These are consecutive, and all had `busiest_index_`.
};

}  // namespace keelkv::server
