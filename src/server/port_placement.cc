#include "server/port_placement.h"

#include <algorithm>

namespace keelkv::server {
namespace {

// A primary serves the clients. The second choice becomes one when a site is lost.
std::size_t get_expected_load(const control::CopyAssignment& copy) {
  if (copy.preference_rank == 0) return 16;
  return copy.preference_rank == 1 ? 4 : 1;
}

// With at least this many copies for each worker, the shard IDs alone spread the load evenly.
constexpr std::size_t kMinAlignedCopyCount = 3;
// A shard's aligned worker may have this much more load than the least loaded one.
constexpr std::size_t kMaxAlignedExcessLoad = 24;

// If a shard has the same worker on every node, a worker needs one link to each other node instead
// of one to each of its workers. Consecutive shards have their primaries in different sites.
std::size_t get_aligned_worker_index(ShardId shard_id, std::size_t worker_count) {
  return (worker_count % config::kSiteCount == 0 ? shard_id / config::kSiteCount : shard_id) %
         worker_count;
}

}  // namespace

std::vector<PortPlacement::PortIndexes> PortPlacement::assign_copies(Copies copies) {
  const std::lock_guard lock(mutex_);
  std::ranges::stable_sort(copies, {}, [this](const control::CopyAssignment& copy) {
    return std::pair(!worker_index_by_port_.contains(copy.port_index), copy.preference_rank);
  });
  std::vector<PortIndexes> new_ports_by_worker(worker_count_);
  std::vector<std::size_t> loads(worker_count_);
  port_index_by_shard_.clear();
  for (const control::CopyAssignment& copy : copies) {
    const std::size_t least_loaded_index = std::ranges::min_element(loads) - loads.begin();
    const std::size_t aligned_index = get_aligned_worker_index(copy.shard_id, worker_count_);
    const bool is_aligned =
        copies.size() >= kMinAlignedCopyCount * worker_count_ &&
        loads[aligned_index] <= loads[least_loaded_index] + kMaxAlignedExcessLoad;
    const auto [entry, is_new] = worker_index_by_port_.try_emplace(
        copy.port_index, is_aligned ? aligned_index : least_loaded_index);
    loads[entry->second] += get_expected_load(copy);
    port_index_by_shard_[copy.shard_id] = copy.port_index;
    if (is_new) new_ports_by_worker[entry->second].push_back(copy.port_index);
  }
  return new_ports_by_worker;
}

std::optional<std::size_t> PortPlacement::find_worker_index(ShardId shard_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = port_index_by_shard_.find(shard_id);
  if (entry == port_index_by_shard_.end()) return std::nullopt;
  return worker_index_by_port_.at(entry->second);
}

std::size_t PortPlacement::assign_connection() {
  const std::lock_guard lock(mutex_);
  std::size_t best_index = next_worker_index_;
  for (std::size_t distance = 1; distance < worker_count_; ++distance) {
    const std::size_t index = (next_worker_index_ + distance) % worker_count_;
    if (connection_counts_[index] < connection_counts_[best_index]) best_index = index;
  }
  ++connection_counts_[best_index];
  next_worker_index_ = (best_index + 1) % worker_count_;
  return best_index;
}

void PortPlacement::release_connection(std::size_t worker_index) {
  const std::lock_guard lock(mutex_);
  --connection_counts_[worker_index];
}

void PortPlacement::add_connection(std::uint64_t session_id, ConnectionOwner owner) {
  const std::lock_guard lock(mutex_);
  connections_.emplace(session_id, Connection{owner, owner.worker_index});
  ++connection_counts_[owner.worker_index];
}

void PortPlacement::remove_connection(std::uint64_t session_id) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = connections_.extract(session_id))
    --connection_counts_[entry.mapped().accepting_worker_index];
}

std::optional<PortPlacement::ConnectionOwner> PortPlacement::find_connection(
    std::uint64_t session_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = connections_.find(session_id);
  return entry == connections_.end() ? std::nullopt : std::optional(entry->second.owner);
}

void PortPlacement::suspend_moves() {
  const std::lock_guard lock(mutex_);
  ++suspension_count_;
}

void PortPlacement::resume_moves() {
  const std::lock_guard lock(mutex_);
  --suspension_count_;
}

bool PortPlacement::try_move_connection(std::uint64_t session_id, std::size_t worker_index,
                                        absl::FunctionRef<void()> post_connection) {
  const std::lock_guard lock(mutex_);
  if (suspension_count_ > 0) return false;
  connections_.at(session_id).owner.worker_index = worker_index;
  post_connection();
  return true;
}

}  // namespace keelkv::server
