#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/peer_listener.h"
#include "log/protocol/membership.h"
#include "server/forwarding/link.h"
#include "server/forwarding/link_proxy.h"

namespace keelkv::server {

class Worker;
struct NodeContext;

// Carries the links of one worker: one connection to each worker of another node that has a shard
// for which this one is a gateway, those that such gateways open to it, and one link to itself.
// While a direct connection is down, the link leads through a LinkProxy in the third site.
class WorkerLinks {
 public:
  explicit WorkerLinks(Worker& worker);
  ~WorkerLinks();

  // Returns the link to the worker that has the shard's copy on `node_name`. While there is none,
  // it starts connecting and returns null.
  Link* find_link(const std::string& node_name, ShardId shard_id);
  const log::NodeAddress* find_data_node(const std::string& node_name) const;

  void accept_connection(io::ReleasedStream connection);
  void accept_proxy_connection(io::ReleasedStream connection);
  // Sends the links' items now instead of at the end of the iteration.
  void send_queued_items();
  // Follows a change of the worker's topology.
  void apply_topology();

 private:
  // This link is in `queued_links_` while it has items to send.
  class QueuedLink : public Link,
                     public boost::intrusive::list_base_hook<
                         boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    QueuedLink(WorkerLinks& links, Acceptor acceptor);

    virtual void flush() = 0;

   private:
    void schedule_flush() override;

    WorkerLinks& links_;
  };
  class LocalLink;
  class NetworkLink;
  class IncomingLink;
  class OutgoingLink;

  // A node sends this on each link that it has accepted, and again after each change.
  struct Placement {
    std::size_t worker_count = 0;
    std::map<ShardId, std::size_t> worker_indexes;

    bool operator==(const Placement&) const = default;
  };

  struct Peer {
    log::NodeAddress address;
    Placement placement;
    std::map<std::size_t, std::unique_ptr<OutgoingLink>> links;  // By the peer's worker index.
    // The key is the peer's worker index and the name of the proxy's node.
    std::map<std::pair<std::size_t, std::string>, std::unique_ptr<OutgoingLink>> proxied_links;
  };

  Link* find_worker_link(Peer& peer, std::size_t worker_index, ShardId shard_id);
  Link::Acceptor make_acceptor();
  void flush_links();

  Worker& worker_;
  boost::intrusive::list<QueuedLink, boost::intrusive::constant_time_size<false>> queued_links_;
  io::IterationHook flush_hook_;
  Placement placement_;
  std::unique_ptr<LocalLink> local_gateway_end_;
  std::unique_ptr<LocalLink> local_primary_end_;
  std::map<std::string, Peer> peers_;
  std::map<const IncomingLink*, std::unique_ptr<IncomingLink>> incoming_links_;
  std::map<const LinkProxy*, std::unique_ptr<LinkProxy>> proxies_;
};

// Returns one service of the peer port for each worker, which passes its connections to that
// worker, and the service of the proxies.
std::map<std::string, io::PeerListener::Service> make_forwarding_services(NodeContext& node);

}  // namespace keelkv::server
