// Clients send DBSIZE, SCAN and FLUSHALL to the shards that one data node lists. So a new shard
// takes its first slots only once every data node lists it, or refuses to list any shard.
// journal/cut-off-node-omits-new-shard.md has the protocol. Performs no I/O.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/cluster_view.h"
#include "control/messages.h"

namespace keelkv::control {

// Returns whether `map` makes every data node list the target of `move`, whatever its view.
bool is_target_announced(const ClusterMap& map, const SlotMove& move);

// Announces the new shards that have the cluster's functions, and forgets the finished moves.
std::vector<MapChange> plan_announcements(const ClusterMap& map, const ClusterView& view);

// Runs on the controller, and finds out when the announcements have taken effect.
class ShardAnnouncer {
 public:
  // Succeeds once a majority of the data nodes has the committed map and, if `waits_for_leases`,
  // the others have it too or have lost their leases.
  using MapPublisher = std::function<void(bool waits_for_leases, const RequestCallback& callback)>;

  ShardAnnouncer(MapPublisher publish_map, std::function<MonotonicTime()> read_clock)
      : publish_map_(std::move(publish_map)), read_clock_(std::move(read_clock)) {}

  // Starts the publications that are due. `map` is the committed one.
  void publish_announcements(const ClusterMap& map);

  // Returns whether the target of `move` must not take its slots yet.
  bool is_target_unlisted(const ClusterMap& map, const SlotMove& move) const;

 private:
  struct Announcement {
    MonotonicTime retry_time = MonotonicTime::min();
    std::optional<MonotonicTime> publication_time;
  };

  struct State {
    std::map<std::uint64_t, Announcement> announcements;  // The key is the move's ID.
    // Every data node with a lease knows the shards below this ID. While one of them has no slots,
    // it confirms its map for each topology reply, and so finds the announcement.
    ShardId known_shard_limit = 0;
  };

  const MapPublisher publish_map_;
  const std::function<MonotonicTime()> read_clock_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();  // A publication may outlive it.
};

}  // namespace keelkv::control
