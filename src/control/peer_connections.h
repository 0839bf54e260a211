// This node's links to the other nodes, which keep their entries in the ClusterView current. A node
// is reachable from its first status until its link closes.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/cluster_view.h"
#include "control/messages.h"
#include "io/peer_link.h"

namespace keelkv::control {

std::unexpected<Error> make_request_timeout_error();

class PeerConnections {
 public:
  // `handle_view_change` follows the changes that routing or planning should see at once.
  PeerConnections(io::EventLoop& loop, io::PeerContext context, ClusterView& view,
                  std::function<void()> handle_view_change);

  // Connects to each of `nodes` except this one, and forgets all others.
  void set_nodes(const std::vector<NodeRecord>& nodes);

  // Periodic messages are this many times rarer, so that a node's traffic stops growing with the
  // size of the cluster. It is 1 up to 32 nodes.
  int get_interval_factor() const { return interval_factor_; }

  // See SystemShardHost::send_request. A log node answers any request with its fresh status.
  void send_request(const std::string& node, PeerRequest body, Duration timeout,
                    RequestCallback callback);

  // These drop the message for a data node that is unreachable or too far behind.
  void send_command(CopyCommand command);
  void broadcast(std::string payload);

 private:
  struct Peer {
    NodeRecord record;
    std::unique_ptr<io::PeerLink> link;
  };

  struct PendingRequest {
    std::string node;
    RequestCallback callback;
    std::optional<io::Timer> timeout;
  };

  void connect(const NodeRecord& node);
  io::PeerChannel* find_channel(const std::string& node, config::NodeRole role);
  void handle_data_node_frame(const std::string& node, std::string_view frame);
  void handle_log_node_frame(const std::string& node, std::string_view frame);
  void handle_close(const std::string& node);
  void set_reachable(const std::string& node, bool is_reachable);
  void finish_request(std::uint64_t request_id, const Result<RequestResult>& result);
  void finish_requests_to(const std::string& node, const Result<RequestResult>& result);
  void poll_log_node(const std::string& node);

  io::EventLoop& loop_;
  const io::PeerContext context_;
  ClusterView& view_;
  const std::function<void()> handle_view_change_;
  std::map<std::string, Peer> peers_;
  std::map<std::uint64_t, PendingRequest> requests_;
  std::uint64_t next_request_id_ = 0;
  int interval_factor_ = 1;
  io::Timer log_node_timer_;
};

}  // namespace keelkv::control
