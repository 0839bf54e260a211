#include "control/peer_connections.h"

#include <algorithm>

#include "base/logging.h"
#include "log/node/node_status.h"

namespace keelkv::control {
namespace {

using config::NodeRole;

constexpr std::size_t kMaxQueuedBytes = 256 * kMiB;
// No sender of a request waits longer.
constexpr Duration kProxyTimeout = 10s;
constexpr std::size_t kMaxProxiedBroadcastBytes = 4 * kMiB;

std::string describe_log_node_problem(const log::LogNodeStatus& status) {
  if (status.is_disk_full) return "its disk is full, so it takes no more data";
  if (status.damaged_file_count == 0) return {};
  return fmt::format("{} damaged files wait for repair", status.damaged_file_count);
}

std::unexpected<Error> make_unreachable_error(std::string_view node) {
  return make_error(ErrorCode::kCancelled, "node {} is unreachable", node);
}

}  // namespace

std::unexpected<Error> make_request_timeout_error() {
  return make_error(ErrorCode::kTimeout,
                    "the request timed out, and may or may not have been applied");
}

PeerConnections::PeerConnections(io::EventLoop& loop, io::PeerContext context, ClusterView& view,
                                 StatusExchange& exchange)
    : loop_(loop), context_(std::move(context)), view_(view), exchange_(exchange) {}

void PeerConnections::set_nodes(const std::vector<NodeRecord>& nodes) {
  std::vector<std::string> obsolete_names;
  for (const auto& [name, peer] : peers_) {
    const auto node = std::ranges::find(nodes, name, &NodeRecord::name);
    if (node == nodes.end() || node->role != peer.record.role ||
        make_node_address(*node) != make_node_address(peer.record)) {
      obsolete_names.push_back(name);
    }
  }
  for (const std::string& name : obsolete_names) {
    peers_.erase(name);
    set_node_lost(name, false);
    handle_close(name);
    exchange_.remove_peer(name);
  }
  for (const NodeRecord& node : nodes) {
    if (node.name != context_.node && !peers_.contains(node.name)) connect(node);
  }
}

void PeerConnections::probe_unmapped_nodes(const ClusterMap& map,
                                           const std::vector<log::NodeAddress>& log_nodes) {
  const auto is_mapped = [&map](const auto& entry) { return map.nodes.contains(entry.first); };
  std::erase_if(unmapped_links_, is_mapped);
  std::erase_if(view_.unmapped_node_logs, is_mapped);
  for (const log::NodeAddress& node : log_nodes) {
    const std::string& name = node.name;
    if (map.nodes.contains(name) || unmapped_links_.contains(name)) continue;
    const auto record_logs = [this, name, cluster_id = map.cluster.id](std::string_view frame) {
      const Result<log::LogNodeStatus> status = decode<log::LogNodeStatus>(frame);
      if (status && status->cluster_id == cluster_id)
        view_.unmapped_node_logs[name] = status->shards;
    };
    // Such a node gets no new log, so one request suffices. This one changes nothing on it.
    const auto request_status = [this, name] {
      if (io::PeerChannel* channel = unmapped_links_.at(name)->get_channel()) {
        channel->send_message(log::LogNodeStatusRequest{.is_map_unconfirmed = true});
      }
    };
    unmapped_links_[name] = std::make_unique<io::PeerLink>(
        loop_, context_, io::PeerAddress{name, node.site, {node.host, node.port}},
        std::string(log::kLogNodeStatusService),
        io::PeerChannel::Callbacks{
            .handle_frame = record_logs,
            .handle_close = [this, name](const Error&) { view_.unmapped_node_logs.erase(name); },
            .handle_open = request_status},
        StatusTransport::kLinkTimeout);
  }
}

void PeerConnections::require_version(ClusterVersion version, ClusterVersion log_node_version) {
  log_node_version_ = std::max(log_node_version_, log_node_version);
  context_.versions->require_cluster_version(version);
}

void PeerConnections::set_confirmed_map(const ClusterMap* map, bool may_send_id) {
  member_shards_.clear();
  if (map != nullptr) {
    for (const auto& [id, log] : map->logs) {
      if (id != kSystemShardId && map->shards.at(id).state == ShardState::kCreating) continue;
      for (const std::string& node : log.nodes) member_shards_[node].push_back(id);
    }
  }
  const std::string cluster_id = map != nullptr ? map->cluster.id : "";
  const bool could_send_id = std::exchange(may_send_id_, may_send_id);
  if (std::exchange(cluster_id_, cluster_id) == cluster_id && (could_send_id || !may_send_id))
    return;
  for (const auto& [name, peer] : peers_) poll_log_node(name);
}

void PeerConnections::send_request(const std::string& node, PeerRequest body, Duration timeout,
                                   RequestCallback callback) {
  if (is_connected(node))
    return send_on_link(node, {.body = std::move(body)}, timeout, std::move(callback));
  const NodeRecord* const proxy = find_proxy(node);
  if (proxy == nullptr) return callback(make_unreachable_error(node));
  send_on_link(proxy->name, {.body = std::move(body), .target_node = node}, timeout,
               std::move(callback));
}

void PeerConnections::pass_request(const std::string& node, PeerRequest body,
                                   RequestCallback callback) {
  if (!view_.get_node(node).is_reachable) return callback(make_unreachable_error(node));
  send_on_link(node, {.body = std::move(body)}, kProxyTimeout, std::move(callback));
}

bool PeerConnections::is_connected(const std::string& node) {
  return find_channel(node, NodeRole::kData) != nullptr ||
         find_channel(node, NodeRole::kLog) != nullptr;
}

std::string PeerConnections::get_next_hop(const std::string& node) const {
  const auto peer = peers_.find(node);
  const bool has_link = peer != peers_.end() && peer->second.link->get_channel() != nullptr;
  const NodeRecord* const proxy = has_link ? nullptr : find_proxy(node);
  return proxy == nullptr ? node : proxy->name;
}

const NodeRecord* PeerConnections::find_proxy(const std::string& node) const {
  const auto target = peers_.find(node);
  if (target == peers_.end()) return nullptr;
  for (const auto& [name, peer] : peers_) {
    const NodeRecord& record = peer.record;
    if (record.role == NodeRole::kData && record.site != context_.site &&
        record.site != target->second.record.site && view_.is_available(name)) {
      return &record;
    }
  }
  return nullptr;
}

void PeerConnections::send_on_link(const std::string& node, Request message, Duration timeout,
                                   RequestCallback callback) {
  if (!is_connected(node)) return callback(make_unreachable_error(node));
  const std::uint64_t id = message.id = next_request_id_++;
  PendingRequest& request = requests_[id];
  request.node = node;
  request.callback = std::move(callback);
  request.timeout.emplace(loop_, [this, id] { finish_request(id, make_request_timeout_error()); });
  request.timeout->start_after(timeout);
  exchange_.set_awaiting_answer(node, true);
  io::PeerChannel* const channel = find_channel(node, NodeRole::kData);
  if (channel == nullptr) return poll_log_node(node);
  channel->send_message(ClientMessage(std::move(message)));
}

void PeerConnections::send_message(const std::string& node, const ClientMessage& message) {
  // A subscription is not repeated on an open link, so it must not be dropped.
  io::PeerChannel* channel = std::holds_alternative<StatusSubscription>(message)
                                 ? peers_.at(node).link->get_channel()
                                 : find_channel(node, NodeRole::kData);
  if (channel != nullptr) channel->send_message(message);
}

void PeerConnections::set_link_monitored(const std::string& node, bool is_monitored) {
  if (io::PeerChannel* channel = peers_.at(node).link->get_channel()) {
    channel->set_idle_check_enabled(is_monitored);
  }
}

void PeerConnections::broadcast(std::string payload, const ShardRoute* route,
                                std::size_t max_queued_bytes) {
  const std::size_t node_count = std::ranges::count(
      peers_, NodeRole::kData, [](const auto& entry) { return entry.second.record.role; });
  Broadcast message{.payload = std::move(payload)};
  message.source_node = context_.node;
  message.process_id = process_id_;
  message.sequence = ++broadcast_count_;
  std::map<std::string, std::vector<std::string>> targets_by_hop;
  for (const auto& [name, peer] : peers_) {
    if (peer.record.role != NodeRole::kData) continue;
    if (route != nullptr && route->find_copy(name) == nullptr) continue;
    const std::string next_hop = get_next_hop(name);
    std::vector<std::string>& targets = targets_by_hop[next_hop];
    if (next_hop != name) targets.push_back(name);
  }
  const std::string frame = encode(ClientMessage(message));
  for (auto& [name, targets] : targets_by_hop) {
    io::PeerChannel* channel = find_channel(name, NodeRole::kData);
    if (channel == nullptr || channel->get_queued_bytes() * node_count >= max_queued_bytes)
      continue;
    message.target_nodes = std::move(targets);
    message.target_nodes.empty() ? channel->send_frame(frame)
                                 : channel->send_message(ClientMessage(message));
  }
}

bool PeerConnections::accept_broadcast(Broadcast& message) {
  for (const std::string& node : std::exchange(message.target_nodes, {})) {
    io::PeerChannel* channel = find_channel(node, NodeRole::kData);
    if (channel != nullptr && channel->get_queued_bytes() < kMaxProxiedBroadcastBytes)
      channel->send_message(ClientMessage(message));
  }
  if (!peers_.contains(message.source_node)) return true;
  auto& latest = latest_broadcasts_[message.source_node];
  if (latest.first == message.process_id && latest.second >= message.sequence) return false;
  latest = {message.process_id, message.sequence};
  return true;
}

void PeerConnections::connect(const NodeRecord& node) {
  const bool is_data_node = node.role == NodeRole::kData;
  const std::string& name = node.name;
  io::PeerChannel::Callbacks callbacks{
      .handle_frame =
          [this, name, is_data_node](std::string_view frame) {
            is_data_node ? handle_data_node_frame(name, frame) : handle_log_node_frame(name, frame);
          },
      .handle_close =
          [this, name, is_data_node](const Error& error) {
            // A crash closes the link at once. A partition or a pause lets it time out.
            set_node_lost(name, is_data_node && error.code != ErrorCode::kTimeout);
            handle_close(name);
          },
      .handle_open =
          [this, name] {
            set_node_lost(name, false);
            exchange_.handle_link_open(name);
          }};
  const std::string_view service = is_data_node ? kControlServiceName : log::kLogNodeStatusService;
  peers_[name] = {
      node, std::make_unique<io::PeerLink>(
                loop_, context_, io::PeerAddress{name, node.site, {node.host, node.peer_port}},
                std::string(service), std::move(callbacks), StatusTransport::kLinkTimeout)};
  exchange_.add_peer(node, MonotonicClock::now());
}

void PeerConnections::set_node_lost(const std::string& node, bool is_lost) {
  const std::lock_guard lock(lost_nodes_mutex_);
  lost_nodes_.erase(node);
  if (is_lost) lost_nodes_[node] = {peers_.at(node).record.site, MonotonicClock::now()};
}

std::set<std::string> PeerConnections::list_sites_with_lost_nodes(MonotonicTime min_time) const {
  const std::lock_guard lock(lost_nodes_mutex_);
  std::set<std::string> sites;
  for (const auto& [name, node] : lost_nodes_) {
    if (node.time >= min_time) sites.insert(node.site);
  }
  return sites;
}

io::PeerChannel* PeerConnections::find_channel(const std::string& node, NodeRole role) {
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || peer->second.record.role != role) return nullptr;
  io::PeerChannel* channel = peer->second.link->get_channel();
  return channel != nullptr && channel->get_queued_bytes() < kMaxQueuedBytes ? channel : nullptr;
}

void PeerConnections::handle_data_node_frame(const std::string& node, std::string_view frame) {
  Result<ServerMessage> message = decode<ServerMessage>(frame);
  if (!message) return log_warning("control message from {}: {}", node, message.error().message);
  if (const Reply* reply = std::get_if<Reply>(&*message)) {
    exchange_.set_awaiting_answer(node, false);
    return finish_request(reply->request_id, reply->error ? std::unexpected(*reply->error)
                                                          : Result<RequestResult>(reply->result));
  }
  exchange_.handle_data_node_status(node, std::get<NodeStatus>(*std::move(message)),
                                    MonotonicClock::now());
}

void PeerConnections::handle_log_node_frame(const std::string& node, std::string_view frame) {
  Result<log::LogNodeStatus> status = decode<log::LogNodeStatus>(frame);
  if (!status) return log_warning("status from {}: {}", node, status.error().message);
  NodeView& view = view_.nodes[node];
  view.disk_used_bytes = status->disk_used_bytes;
  view.is_disk_full = status->is_disk_full;
  view.has_damaged_files = status->damaged_file_count > 0;
  view.stored_bytes = status->stored_bytes;
  view.sync_latency = status->sync_latency;
  view.capacity_bytes = status->disk_capacity_bytes;
  view.problem = describe_log_node_problem(*status);
  view.certificate_expiry_time = status->certificate_expiry_time;
  view.quarantined_log_count = status->quarantined_log_count;
  view.stored_logs = std::move(status->shards);
  view.held_logs = std::move(status->held_shards);
  view.archive_holds = std::move(status->archive_holds);
  view.unarchived_lsns = std::move(status->unarchived_lsns);
  view.required_snapshot_lsns = std::move(status->required_snapshot_lsns);
  view.version = std::move(status->release);
  view.supported_version = status->supported_version;
  view.cluster_id = std::move(status->cluster_id);
  view.stored_version = status->stored_version;
  view.outdated_peers = std::move(status->outdated_peers);
  exchange_.handle_complete_status(node, MonotonicClock::now());
  finish_requests_to(node, RequestResult());
}

void PeerConnections::handle_close(const std::string& node) {
  // The link may reopen to a later cluster, before a resumed process has noticed anything else.
  may_send_id_ = false;
  exchange_.handle_link_close(node, MonotonicClock::now());
  finish_requests_to(node, make_error(ErrorCode::kTimeout,
                                      "the connection to {} closed; the request may or may not "
                                      "have been applied",
                                      node));
}

void PeerConnections::finish_request(std::uint64_t request_id,
                                     const Result<RequestResult>& result) {
  if (const auto request = requests_.extract(request_id)) {
    request.mapped().callback(result);
  }
}

void PeerConnections::finish_requests_to(const std::string& node,
                                         const Result<RequestResult>& result) {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, request] : requests_) {
    if (request.node == node) ids.push_back(id);
  }
  for (const std::uint64_t id : ids) finish_request(id, result);
}

void PeerConnections::poll_log_node(const std::string& node) {
  if (io::PeerChannel* channel = find_channel(node, NodeRole::kLog)) {
    channel->send_message(log::LogNodeStatusRequest{.required_version = log_node_version_,
                                                    .cluster_id = may_send_id_ ? cluster_id_ : "",
                                                    .member_shards = member_shards_[node],
                                                    .is_map_unconfirmed = cluster_id_.empty()});
  }
}

}  // namespace keelkv::control
