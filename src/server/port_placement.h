#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/topology.h"

namespace keelkv::server {

// Decides which worker owns each client port. A port never changes its worker, because its sessions
// outlive its copy. Port index 0 belongs to worker 0.
class PortPlacement {
 public:
  using Copies = std::vector<control::CopyAssignment>;

  explicit PortPlacement(std::size_t worker_count) : worker_count_(worker_count) {}

  // Returns the copies of each worker. A new port goes to the worker with the least expected load.
  std::vector<Copies> assign_copies(Copies copies);

  std::optional<std::size_t> find_worker_index(ShardId shard_id) const;

 private:
  const std::size_t worker_count_;
  std::map<std::uint16_t, std::size_t> worker_index_by_port_ = {{0, 0}};
  std::map<ShardId, std::size_t> worker_index_by_shard_;
};

}  // namespace keelkv::server
