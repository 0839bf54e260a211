#include "server/forwarding/worker_links.h"

#include <mutex>

#include "base/check.h"
#include "base/logging.h"
#include "io/backend.h"
#include "io/peer_link.h"
#include "server/client_port.h"
#include "server/port_placement.h"

namespace keelkv::server {
namespace {

// A connection that merely has to be opened, or reopened, needs no proxy.
constexpr Duration kProxyDelay = 50ms;
// A gateway needs a commit report only while its own member is slow (journal/forwarding-speed.md).
constexpr Duration kMaxDeferralDuration = 500us;
// A busy worker sends to other nodes at most this often (journal/peer-batches.md).
constexpr Duration kBatchInterval = 200us;
// No stream has the number 0, with which any other frame would start.
constexpr std::string_view kPlacementPrefix{"\0", 1};

// The service passes its connections to `workers` in turn.
io::PeerListener::Service make_service(std::vector<Worker*> workers,
                                       void (WorkerLinks::*accept)(io::ReleasedStream)) {
  using Channels = std::map<const io::PeerChannel*, std::unique_ptr<io::PeerChannel>>;
  return [workers = std::move(workers), accept, connection_count = 0UZ,
          owned_channels = std::make_shared<Channels>()](
             const io::PeerHello&, std::unique_ptr<io::PeerChannel> owned_channel) mutable {
    Worker* const worker = workers[connection_count++ % workers.size()];
    io::PeerChannel* const channel = owned_channel.get();
    Channels* const channels = owned_channels.get();
    channels->emplace(channel, std::move(owned_channel));
    channel->set_callbacks({.handle_close = [=](const Error&) { channels->erase(channel); }});
    channel->release([=](io::ReleasedStream connection) {
      worker->post([worker, accept, connection = std::move(connection)]() mutable {
        (worker->get_links().*accept)(std::move(connection));
      });
      channels->erase(channel);
    });
  };
}

}  // namespace

WorkerLinks::QueuedLink::QueuedLink(WorkerLinks& links, End end, bool is_batched)
    : Link(links.make_acceptor(), end), links_(links), is_batched_(is_batched) {}

void WorkerLinks::QueuedLink::schedule_flush() {
  unlink();
  if (is_batched_ && !needs_space()) {
    links_.batched_links_.push_back(*this);
    links_.batch_hook_.schedule();
  } else {
    links_.queued_links_.push_back(*this);
    links_.flush_hook_.schedule();
  }
}

void WorkerLinks::QueuedLink::schedule_deferred_flush() {
  if (is_linked()) return;
  if (links_.deferred_links_.empty())
    links_.deferred_flush_timer_.start_after(kMaxDeferralDuration);
  links_.deferred_links_.push_back(*this);
}

class WorkerLinks::LocalLink final : public QueuedLink {
 public:
  LocalLink(WorkerLinks& links, const std::unique_ptr<LocalLink>& other_end, End end)
      : QueuedLink(links, end), other_end_(other_end) {}

  bool is_local() const override { return true; }

 private:
  void flush() override {
    flush_items([this](std::string_view frame) { other_end_->handle_local_frame(frame); });
    set_queued_bytes(0);
  }

  const std::unique_ptr<LocalLink>& other_end_;
};

// Represents one end of the link between two workers of a process.
class WorkerLinks::WorkerLink final : public QueuedLink {
 public:
  WorkerLink(WorkerLinks& links, std::size_t peer_index)
      : QueuedLink(links,
                   links.worker_.get_index() < peer_index ? End::kConnecting : End::kAccepting),
        worker_(links.worker_),
        peer_index_(peer_index) {}

  void receive_items() {
    if (!inbox_.has_items.load(std::memory_order_acquire)) return;
    std::unique_lock lock(inbox_.mutex);
    received_frame_.swap(inbox_.frame);
    inbox_.has_items.store(false, std::memory_order_relaxed);
    const bool is_sender_waiting = std::exchange(inbox_.is_sender_waiting, false);
    lock.unlock();
    if (is_sender_waiting) get_peer().post([&sender = get_other_end()] { sender.flush(); });
    handle_local_frame(received_frame_);
    received_frame_.clear();
    if (received_frame_.capacity() > kMiB) received_frame_.shrink_to_fit();
  }

 private:
  // The other end's thread appends to this.
  struct alignas(64) Inbox {
    std::atomic<bool> has_items = false;
    std::mutex mutex;
    std::string frame;
    bool is_sender_waiting = false;
  };

  Worker& get_peer() const { return *worker_.get_node().workers[peer_index_]; }
  WorkerLink& get_other_end() const {
    return *get_peer().get_links().worker_links_[worker_.get_index()];
  }

  void flush() override {
    WorkerLink& other_end = get_other_end();
    Inbox& inbox = other_end.inbox_;
    std::unique_lock lock(inbox.mutex);
    const bool was_empty = inbox.frame.empty();
    flush_items([&](std::string& frame) {
      was_empty ? inbox.frame.swap(frame) : void(inbox.frame += frame);
    });
    const std::size_t queued_bytes = inbox.frame.size();
    inbox.has_items.store(queued_bytes > 0, std::memory_order_release);
    inbox.is_sender_waiting = queued_bytes > 0 && needs_space();
    lock.unlock();
    if (was_empty && queued_bytes > 0) get_peer().post([&other_end] { other_end.receive_items(); });
    set_queued_bytes(queued_bytes);
  }

  Worker& worker_;
  const std::size_t peer_index_;
  std::string received_frame_;
  Inbox inbox_;
};

class WorkerLinks::NetworkLink : public QueuedLink {
 public:
  NetworkLink(WorkerLinks& links, End end) : QueuedLink(links, end, /*is_batched=*/true) {}

  virtual io::PeerChannel* find_channel() = 0;

 protected:
  Status dispatch_frame(std::string_view frame) {
    return frame.starts_with(kPlacementPrefix)
               ? apply_placement(frame.substr(kPlacementPrefix.size()))
               : handle_frame(frame);
  }

 private:
  virtual Status apply_placement(std::string_view bytes) = 0;

  void flush() override {
    io::PeerChannel* const channel = find_channel();
    if (channel == nullptr) return;
    flush_items([&](std::string_view items) {
      cut_frames(items, io::kMaxFrameBytes,
                 [channel](std::string_view frame) { channel->send_frame(frame); });
    });
    set_queued_bytes(channel->get_queued_bytes());
    if (needs_space() || channel->get_queued_bytes() > kMaxChunkBytes) {
      channel->request_drain_notification();
    }
  }
};

class WorkerLinks::IncomingLink final : public NetworkLink {
 public:
  IncomingLink(WorkerLinks& links, io::ReleasedStream connection)
      : NetworkLink(links, End::kAccepting),
        links_(links),
        channel_(links.worker_.get_loop(), std::move(connection),
                 {.handle_frame = std::bind_front(&IncomingLink::receive_frame, this),
                  .handle_close = [this](const Error&) { links_.incoming_links_.erase(this); },
                  .handle_output_drained = [this] { set_queued_bytes(0); }},
                 kLinkIdleTimeout) {
    send_placement();
  }

  void send_placement() { channel_.send_frame(kPlacementPrefix, encode(links_.placement_)); }

  // Returns whether the connecting worker has the copy of `shard_id` on `node_name`.
  bool leads_to_copy(const std::string& node_name, ShardId shard_id) const {
    const auto entry = connector_.placement.worker_indexes.find(shard_id);
    return connector_.node_name == node_name &&
           entry != connector_.placement.worker_indexes.end() &&
           entry->second == connector_.sender_index;
  }

 private:
  io::PeerChannel* find_channel() override { return &channel_; }

  void receive_frame(std::string_view frame) {
    if (const Status status = dispatch_frame(frame); !status) {
      log_warning("closing the link from a gateway: {}", status.error().message);
      links_.incoming_links_.erase(this);
    }
  }

  Status apply_placement(std::string_view bytes) override {
    KEELKV_ASSIGN_OR_RETURN(connector_, decode<ConnectorPlacement>(bytes));
    return {};
  }

  WorkerLinks& links_;
  ConnectorPlacement connector_;
  io::PeerChannel channel_;
};

class WorkerLinks::OutgoingLink final : public NetworkLink {
 public:
  OutgoingLink(Worker& worker, Peer& peer, std::size_t worker_index,
               std::optional<log::NodeAddress> proxy = {})
      : NetworkLink(worker.get_links(), End::kConnecting),
        worker_(worker),
        peer_(peer),
        worker_index_(worker_index),
        proxy_(std::move(proxy)) {
    connect();
  }

  io::PeerChannel* find_channel() override { return connection_->get_channel(); }
  // Returns nothing once the peer's worker has answered.
  std::optional<MonotonicTime> get_outage_start_time() const { return outage_start_time_; }

  void send_placement() {
    const WorkerLinks& links = worker_.get_links();
    io::PeerChannel* const channel = find_channel();
    if (channel == nullptr) return;
    channel->send_frame(kPlacementPrefix,
                        encode(ConnectorPlacement{worker_.get_node().self.name, worker_.get_index(),
                                                  links.placement_}));
  }

 private:
  void connect() {
    const log::NodeAddress& node = proxy_ ? *proxy_ : peer_.address;
    connection_.emplace(
        worker_.get_loop(), worker_.get_node().peer_context,
        io::PeerAddress{node.name, node.site, {node.host, node.port}},
        proxy_ ? std::string(kProxyServiceName) : make_forwarding_service_name(worker_index_),
        io::PeerChannel::Callbacks{
            .handle_frame = std::bind_front(&OutgoingLink::receive_frame, this),
            .handle_close = [this](const Error&) { handle_close(); },
            .handle_open = [this] { handle_open(); },
            .handle_output_drained = [this] { set_queued_bytes(0); }},
        kLinkIdleTimeout);
  }

  void handle_open() {
    if (!proxy_) return send_placement();
    find_channel()->send_message(ProxyTarget{peer_.address.name, worker_index_});
  }

  void handle_close() {
    if (!outage_start_time_) outage_start_time_ = MonotonicClock::now();
    close_streams();
  }

  void receive_frame(std::string_view frame) {
    const Status status = dispatch_frame(frame);
    if (status) return;
    log_warning("reopening the link to node {:?}: {}", peer_.address.name, status.error().message);
    handle_close();
    connect();
  }

  Status apply_placement(std::string_view bytes) override {
    KEELKV_ASSIGN_OR_RETURN(peer_.placement, decode<Placement>(bytes));
    const std::size_t end_index = std::max(peer_.placement.worker_count, worker_index_ + 1);
    peer_.links.erase(peer_.links.lower_bound(end_index), peer_.links.end());
    outage_start_time_.reset();
    std::erase_if(peer_.proxied_links, [&](const auto& entry) {
      const std::size_t index = entry.first.first;
      return index >= end_index || (!proxy_ && index == worker_index_);
    });
    worker_.get_links().connect_in_advance();
    return {};
  }

  Worker& worker_;
  Peer& peer_;
  const std::size_t worker_index_;
  const std::optional<log::NodeAddress> proxy_;
  std::optional<MonotonicTime> outage_start_time_ = MonotonicClock::now();
  std::optional<io::PeerLink> connection_;
};

WorkerLinks::WorkerLinks(Worker& worker)
    : worker_(worker),
      flush_hook_(worker.get_loop(), [this] { flush_links(); }),
      deferred_flush_timer_(worker.get_loop(),
                            [this] {
                              queued_links_.splice(queued_links_.end(), deferred_links_);
                              flush_hook_.schedule();
                            }),
      batch_hook_(worker.get_loop(), kBatchInterval, [this] { send_batch(); }) {
  local_gateway_end_ =
      std::make_unique<LocalLink>(*this, local_primary_end_, Link::End::kConnecting);
  local_primary_end_ =
      std::make_unique<LocalLink>(*this, local_gateway_end_, Link::End::kAccepting);
  for (std::size_t index = 0; index < worker.get_node().workers.size(); ++index)
    worker_links_.push_back(std::make_unique<WorkerLink>(*this, index));
}

WorkerLinks::~WorkerLinks() = default;

void WorkerLinks::flush_links() {
  while (!queued_links_.empty()) {
    QueuedLink& link = queued_links_.front();
    queued_links_.pop_front();
    link.flush();
  }
  if (deferred_links_.empty()) deferred_flush_timer_.cancel();
}

// Requests that other workers have queued during this iteration would otherwise miss the batch.
void WorkerLinks::send_batch() {
  for (const auto& link : worker_links_) link->receive_items();
  queued_links_.splice(queued_links_.end(), batched_links_);
  send_queued_items();
}

void WorkerLinks::send_queued_items() {
  if (queued_links_.empty()) return;
  flush_links();
  worker_.get_loop().flush_urgent_streams();
}

Link::Acceptor WorkerLinks::make_acceptor() {
  return [this](Link& link, StreamNumber number, ShardId shard_id, const StreamRequest& request) {
    ClientPort* const port = worker_.find_port(shard_id);
    if (port != nullptr && request.feed_topic)
      return port->get_feeds().accept_feed(link, number, *request.feed_topic);
    return port != nullptr && port->get_primary_streams().accept_stream(link, number, request);
  };
}

Link* WorkerLinks::find_link(const std::string& node_name, ShardId shard_id) {
  if (node_name == worker_.get_node().self.name) {
    const auto entry = placement_.worker_indexes.find(shard_id);
    if (entry != placement_.worker_indexes.end() && entry->second != worker_.get_index())
      return worker_links_[entry->second].get();
    return local_gateway_end_.get();
  }
  if (node_name < worker_.get_node().self.name) {
    for (const auto& [key, link] : incoming_links_) {
      if (link->leads_to_copy(node_name, shard_id)) return link.get();
    }
  }
  Peer* const peer = find_peer(node_name);
  if (peer == nullptr) return nullptr;
  // Every node has a worker 0, which reports the placement if the others have ceased to exist.
  find_worker_link(*peer, 0, shard_id);
  const auto worker_index = peer->placement.worker_indexes.find(shard_id);
  if (worker_index == peer->placement.worker_indexes.end()) return nullptr;
  return find_worker_link(*peer, worker_index->second, shard_id);
}

void WorkerLinks::connect_in_advance() {
  const control::Topology& topology = *worker_.get_state().topology;
  for (const auto& [shard_id, worker_index] : placement_.worker_indexes) {
    const control::ShardRoute* const route = topology.find_shard(shard_id);
    if (worker_index != worker_.get_index() || route == nullptr) continue;
    for (const control::CopyAddress& copy : route->copies) {
      Peer* const peer =
          worker_.get_node().self.name < copy.node_name ? find_peer(copy.node_name) : nullptr;
      if (peer == nullptr) continue;
      get_direct_link(*peer, 0);
      const auto entry = peer->placement.worker_indexes.find(shard_id);
      if (entry != peer->placement.worker_indexes.end()) get_direct_link(*peer, entry->second);
    }
  }
}

WorkerLinks::Peer* WorkerLinks::find_peer(const std::string& node_name) {
  const log::NodeAddress* const address = find_data_node(node_name);
  return address == nullptr ? nullptr : &peers_.try_emplace(node_name, *address).first->second;
}

WorkerLinks::OutgoingLink& WorkerLinks::get_direct_link(Peer& peer, std::size_t worker_index) {
  std::unique_ptr<OutgoingLink>& link = peer.links[worker_index];
  if (!link) link = std::make_unique<OutgoingLink>(worker_, peer, worker_index);
  return *link;
}

Link* WorkerLinks::find_worker_link(Peer& peer, std::size_t worker_index, ShardId shard_id) {
  OutgoingLink& direct_link = get_direct_link(peer, worker_index);
  const std::optional<MonotonicTime> outage_start_time = direct_link.get_outage_start_time();
  if (!outage_start_time) return &direct_link;
  const control::ShardRoute* const route = worker_.get_state().topology->find_shard(shard_id);
  if (route == nullptr || MonotonicClock::now() < *outage_start_time + kProxyDelay) return nullptr;
  for (const control::CopyAddress& copy : route->copies) {
    const log::NodeAddress* const proxy = find_data_node(copy.node_name);
    if (proxy == nullptr || copy.site == peer.address.site ||
        copy.site == worker_.get_node().self.site) {
      continue;
    }
    std::unique_ptr<OutgoingLink>& link = peer.proxied_links[{worker_index, proxy->name}];
    if (!link) link = std::make_unique<OutgoingLink>(worker_, peer, worker_index, *proxy);
    if (!link->get_outage_start_time()) return link.get();
  }
  return nullptr;
}

const log::NodeAddress* WorkerLinks::find_data_node(const std::string& node_name) const {
  const std::vector<log::NodeAddress>& addresses = worker_.get_state().topology->data_nodes;
  const auto address = std::ranges::find(addresses, node_name, &log::NodeAddress::name);
  return address == addresses.end() ? nullptr : &*address;
}

void WorkerLinks::accept_proxy_connection(io::ReleasedStream connection) {
  auto proxy = std::make_unique<LinkProxy>(worker_, std::move(connection),
                                           [this](const LinkProxy* key) { proxies_.erase(key); });
  const LinkProxy* const key = proxy.get();
  proxies_.emplace(key, std::move(proxy));
}

void WorkerLinks::accept_connection(io::ReleasedStream connection) {
  auto link = std::make_unique<IncomingLink>(*this, std::move(connection));
  const IncomingLink* const key = link.get();
  incoming_links_.emplace(key, std::move(link));
}

void WorkerLinks::apply_topology() {
  const control::Topology& topology = *worker_.get_state().topology;
  std::erase_if(peers_, [&topology](const auto& entry) {
    return std::ranges::count(topology.data_nodes, entry.second.address) == 0;
  });
  const NodeContext& node = worker_.get_node();
  Placement placement{.worker_count = node.workers.size()};
  for (const control::CopyAssignment& copy : topology.local_copies) {
    if (const auto worker_index = node.placement->find_worker_index(copy.shard_id)) {
      placement.worker_indexes[copy.shard_id] = *worker_index;
    }
  }
  if (std::exchange(placement_, placement) != placement) {
    for (const auto& [key, link] : incoming_links_) link->send_placement();
    for (const auto& [node_name, peer] : peers_) {
      for (const auto& [worker_index, link] : peer.links) link->send_placement();
    }
  }
  connect_in_advance();
}

std::map<std::string, io::PeerListener::Service> make_forwarding_services(NodeContext& node) {
  std::map<std::string, io::PeerListener::Service> services;
  for (Worker* worker : node.workers) {
    services[make_forwarding_service_name(worker->get_index())] =
        make_service({worker}, &WorkerLinks::accept_connection);
  }
  services.emplace(kProxyServiceName,
                   make_service(node.workers, &WorkerLinks::accept_proxy_connection));
  return services;
}

}  // namespace keelkv::server
