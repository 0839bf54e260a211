// Decides whether a directory without a cluster ID belongs to the cluster of the other log nodes.
// Incarnations are random, so two logs whose memberships share one are of the same cluster. Every
// release answers the requests. See journal/disk-without-cluster-id.md.
#pragma once

#include <map>
#include <vector>

#include "log/protocol/service_context.h"

namespace keelkv::log {

class IdentityCheck {
 public:
  // `memberships` has an entry for each of the directory's logs that has had a record.
  IdentityCheck(ServiceContext& context, std::map<ShardId, Membership> memberships);

  void handle_connected(ConnectionId connection) { send_requests(connection); }
  void handle_disconnected(ConnectionId connection);
  void handle_result(ConnectionId connection, ShardId shard_id, const StatusResult& result);

  // Returns true, and closes its connections, once the node may serve its logs. Fails if the
  // directory belongs to another cluster.
  Result<bool> poll(MonotonicTime now);
  MonotonicTime get_next_poll_time() const { return next_request_time_; }

 private:
  struct Peer {
    NodeAddress node;
    bool is_member = false;  // The configuration lists it, and so does one of the memberships.
    std::map<ShardId, StatusResult> results;
  };
  struct Evidence;

  void send_requests(ConnectionId connection);
  Evidence collect_evidence(ShardId shard_id) const;
  Result<bool> evaluate_results(MonotonicTime now) const;

  ServiceContext& context_;
  const std::map<ShardId, Membership> memberships_;
  std::map<ConnectionId, Peer> peers_;
  // From this time on, the check no longer waits for all peers.
  MonotonicTime answer_deadline_ = MonotonicTime::max();
  MonotonicTime next_request_time_;
  MonotonicTime warning_time_;
};

}  // namespace keelkv::log
