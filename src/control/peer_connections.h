// This node's links to the other nodes. They carry its requests, and pass the status that arrives
// on them to the StatusExchange.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/random.h"
#include "control/status_exchange.h"
#include "io/peer_link.h"

namespace keelkv::control {

std::unexpected<Error> make_request_timeout_error();

class PeerConnections {
 public:
  PeerConnections(io::EventLoop& loop, io::PeerContext context, ClusterView& view,
                  StatusExchange& exchange);

  // Connects to each of `nodes` except this one, and forgets all others.
  void set_nodes(const std::vector<NodeRecord>& nodes);

  // Maintains ClusterView::unmapped_node_logs for those of `log_nodes` that `map` lacks.
  void probe_unmapped_nodes(const ClusterMap& map, const std::vector<log::NodeAddress>& log_nodes);

  // Makes this process refuse peers that lack `version`, and each log node that it polls those that
  // lack `log_node_version`.
  void require_version(ClusterVersion version, ClusterVersion log_node_version);
  // Supplies the fields of LogNodeStatusRequest. `map` is null while no map is confirmed.
  // A log node with another ID exits, so `may_send_id` needs evidence that the cluster is current.
  void set_confirmed_map(const ClusterMap* map, bool may_send_id);

  // See SystemShardHost::send_request. A log node answers any request with its fresh status.
  // Without a link to a data node, the request goes through a data node in a third site.
  void send_request(const std::string& node, PeerRequest body, Duration timeout,
                    RequestCallback callback);
  // Sends a request for which this node is the proxy. It uses no further proxy.
  void pass_request(const std::string& node, PeerRequest body, RequestCallback callback);
  bool is_connected(const std::string& node);
  // Returns `node`, or a proxy in a third site if there is no link to it.
  std::string get_next_hop(const std::string& node) const;

  // Thread-safe. Returns the sites of the data nodes whose links have closed since `min_time`, and
  // have not reopened.
  std::set<std::string> list_sites_with_lost_nodes(MonotonicTime min_time) const;

  // These drop the message for a data node that is unreachable or too far behind.
  void send_message(const std::string& node, const ClientMessage& message);
  // Sends to the copies of `route`, or to all data nodes if that is null. Skips each node for which
  // its share of `max_queued_bytes` is queued.
  void broadcast(std::string payload, const ShardRoute* route, std::size_t max_queued_bytes);
  // Passes `message` to its target nodes. Returns false if a later message has arrived before it.
  bool accept_broadcast(Broadcast& message);

  // See StatusTransport.
  void set_link_monitored(const std::string& node, bool is_monitored);
  void poll_log_node(const std::string& node);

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

  struct LostNode {
    std::string site;
    MonotonicTime time;
  };

  void connect(const NodeRecord& node);
  void set_node_lost(const std::string& node, bool is_lost);
  const NodeRecord* find_proxy(const std::string& node) const;
  void send_on_link(const std::string& node, Request message, Duration timeout,
                    RequestCallback callback);
  io::PeerChannel* find_channel(const std::string& node, config::NodeRole role);
  void handle_data_node_frame(const std::string& node, std::string_view frame);
  void handle_log_node_frame(const std::string& node, std::string_view frame);
  void handle_close(const std::string& node);
  void finish_request(std::uint64_t request_id, const Result<RequestResult>& result);
  void finish_requests_to(const std::string& node, const Result<RequestResult>& result);

  io::EventLoop& loop_;
  const io::PeerContext context_;
  ClusterView& view_;
  StatusExchange& exchange_;
  std::map<std::string, Peer> peers_;
  std::map<std::string, std::unique_ptr<io::PeerLink>> unmapped_links_;
  mutable std::mutex lost_nodes_mutex_;
  std::map<std::string, LostNode> lost_nodes_;
  std::map<std::uint64_t, PendingRequest> requests_;
  std::uint64_t next_request_id_ = 0;
  const std::uint64_t process_id_ = generate_random_integer();
  std::uint64_t broadcast_count_ = 0;
  // This has the process ID and the sequence number of each node's latest broadcast.
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> latest_broadcasts_;
  ClusterVersion log_node_version_ = ClusterVersion::k1;
  std::string cluster_id_;
  bool may_send_id_ = false;
  std::map<std::string, std::vector<ShardId>> member_shards_;  // The key is the log node.
};

}  // namespace keelkv::control
