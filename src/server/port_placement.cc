#include "server/port_placement.h"

#include <algorithm>

namespace keelkv::server {
namespace {

// A primary serves the clients. The second choice becomes one when a site is lost.
std::size_t get_expected_load(const control::CopyAssignment& copy) {
  if (copy.preference_rank == 0) return 16;
  return copy.preference_rank == 1 ? 4 : 1;
}

}  // namespace

std::vector<PortPlacement::Copies> PortPlacement::assign_copies(Copies copies) {
  std::ranges::stable_sort(copies, {}, [this](const control::CopyAssignment& copy) {
    return std::pair(!worker_index_by_port_.contains(copy.port_index), copy.preference_rank);
  });
  std::vector<Copies> copies_by_worker(worker_count_);
  std::vector<std::size_t> loads(worker_count_);
  worker_index_by_shard_.clear();
  for (control::CopyAssignment& copy : copies) {
    const std::size_t least_loaded_index = std::ranges::min_element(loads) - loads.begin();
    const std::size_t worker_index =
        worker_index_by_port_.try_emplace(copy.port_index, least_loaded_index).first->second;
    loads[worker_index] += get_expected_load(copy);
    worker_index_by_shard_[copy.shard_id] = worker_index;
    copies_by_worker[worker_index].push_back(std::move(copy));
  }
  return copies_by_worker;
}

std::optional<std::size_t> PortPlacement::find_worker_index(ShardId shard_id) const {
  const auto entry = worker_index_by_shard_.find(shard_id);
  return entry == worker_index_by_shard_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace keelkv::server
