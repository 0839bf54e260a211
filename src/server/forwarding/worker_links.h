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

// Carries the links of one worker: one to each worker of another node with which it shares a shard,
// one to each other worker of this node, and one to itself. The node with the lesser name connects
// in advance, and both open their streams on that connection, so that requests and replies share
// frames. The other connects only without it. While a direct connection is down, the link leads
// through a LinkProxy in the third site.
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
  // Sends the items for this node's workers now instead of at the end of the iteration.
  void send_queued_items();
  // Follows a change of the worker's topology.
  void apply_topology();

 private:
  // This link is in one of the three lists below while it has items to send.
  class QueuedLink : public Link,
                     public boost::intrusive::list_base_hook<
                         boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    QueuedLink(WorkerLinks& links, End end, bool is_batched = false);

    virtual void flush() = 0;

   private:
    void schedule_flush() override;
    void schedule_deferred_flush() override;

    WorkerLinks& links_;
    const bool is_batched_;
  };
  class LocalLink;
  class WorkerLink;
  class NetworkLink;
  class IncomingLink;
  class OutgoingLink;

  using LinkList = boost::intrusive::list<QueuedLink, boost::intrusive::constant_time_size<false>>;

  // The accepting worker sends this on each new link, and again after each change.
  struct Placement {
    std::size_t worker_count = 0;
    std::map<ShardId, std::size_t> worker_indexes;

    bool operator==(const Placement&) const = default;
  };

  // The connecting worker sends this at the same times, except to a proxy.
  struct ConnectorPlacement {
    std::string node_name;
    std::size_t sender_index = 0;
    Placement placement;
  };

  struct Peer {
    log::NodeAddress address;
    Placement placement;
    // The keys are the peer's worker indexes.
    std::map<std::size_t, std::unique_ptr<OutgoingLink>> links;
    // The key is the peer's worker index and the name of the proxy's node.
    std::map<std::pair<std::size_t, std::string>, std::unique_ptr<OutgoingLink>> proxied_links;
  };

  Peer* find_peer(const std::string& node_name);
  OutgoingLink& get_direct_link(Peer& peer, std::size_t worker_index);
  Link* find_worker_link(Peer& peer, std::size_t worker_index, ShardId shard_id);
  void connect_in_advance();
  Link::Acceptor make_acceptor();
  void flush_links();
  void send_batch();

  Worker& worker_;
  LinkList queued_links_;
  LinkList batched_links_;   // These wait for `batch_hook_`.
  LinkList deferred_links_;  // These have only deferrable items.
  io::IterationHook flush_hook_;
  io::Timer deferred_flush_timer_;
  io::BatchHook batch_hook_;
  Placement placement_;
  std::unique_ptr<LocalLink> local_gateway_end_;
  std::unique_ptr<LocalLink> local_primary_end_;
  std::vector<std::unique_ptr<WorkerLink>> worker_links_;  // The vector is indexed by worker.
  std::map<std::string, Peer> peers_;
  std::map<const IncomingLink*, std::unique_ptr<IncomingLink>> incoming_links_;
  std::map<const LinkProxy*, std::unique_ptr<LinkProxy>> proxies_;
};

// Returns one service of the peer port for each worker, which passes its connections to that
// worker, and the service of the proxies.
std::map<std::string, io::PeerListener::Service> make_forwarding_services(NodeContext& node);

}  // namespace keelkv::server
