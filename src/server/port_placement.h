#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/endpoint_kind.h"
#include "control/topology.h"

namespace keelkv::server {

// Records which worker owns each client port, and selects the worker of a new one and of each
// connection to an endpoint. Port index 0 starts on worker 0. Thread-safe.
class PortPlacement {
 public:
  using Copies = std::vector<control::CopyAssignment>;
  using PortIndexes = std::vector<std::uint16_t>;

  explicit PortPlacement(std::size_t worker_count)
      : worker_count_(worker_count), connection_counts_(worker_count) {}

  // Returns the ports that each worker must open. A new port goes to the worker with the least
  // expected load.
  std::vector<PortIndexes> assign_copies(Copies copies);

  std::optional<std::size_t> find_worker_index(ShardId shard_id) const;

  // Returns the index of a worker that has accepted the fewest of the open endpoint connections,
  // and counts one more there. Workers with the same count take turns.
  std::size_t assign_connection();
  // The worker has accepted or refused that connection.
  void release_connection(std::size_t worker_index);

  struct ConnectionOwner {
    std::size_t worker_index = 0;
    EndpointKind kind = EndpointKind::kNone;
  };
  void add_connection(std::uint64_t session_id, ConnectionOwner owner);
  void remove_connection(std::uint64_t session_id);
  std::optional<ConnectionOwner> find_connection(std::uint64_t session_id) const;

  // No connection moves between these two calls, so a task for all workers meets each one once.
  void suspend_moves();
  void resume_moves();
  // Unless moves are suspended, records the move and calls `post_connection`.
  bool try_move_connection(std::uint64_t session_id, std::size_t worker_index,
                           absl::FunctionRef<void()> post_connection);

 private:
  struct Connection {
    ConnectionOwner owner;
    std::size_t accepting_worker_index = 0;
  };

  const std::size_t worker_count_;
  mutable std::mutex mutex_;
  std::map<std::uint16_t, std::size_t> worker_index_by_port_ = {{0, 0}};
  std::map<ShardId, std::uint16_t> port_index_by_shard_;
  std::vector<std::size_t> connection_counts_;
  std::size_t next_worker_index_ = 0;
  absl::flat_hash_map<std::uint64_t, Connection> connections_;
  std::size_t suspension_count_ = 0;
};

}  // namespace keelkv::server
