// Decides when a worker lends sockets to another, and when it takes them back.
// journal/threading-model.md has the measurements.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

namespace keelkv::server {

struct WorkerLoad {
  std::size_t worker_index = 0;
  std::span<const double> utilizations;  // Of all workers, from 0 to 1.
  std::size_t active_local_count = 0;    // Connections with recent output that are not lent.
  std::size_t lent_count = 0;
};

struct BalancingStep {
  std::size_t lend_count = 0;
  std::size_t lend_to_index = 0;
  std::size_t recall_count = 0;
  std::optional<std::size_t> recall_from_index = std::nullopt;  // Empty: from any worker.
};

BalancingStep plan_balancing_step(const WorkerLoad& load);

}  // namespace keelkv::server
