#include "simulation/simulated_control_node.h"

#include "base/injection.h"

namespace keelkv::simulation {
namespace {

using namespace control;

// The logs that the controller creates must differ from those of the simulated cluster.
constexpr ShardId kFirstShardId = 100;
constexpr Duration kRetransmissionInterval = 100ms;

// Delivers a message as TCP would: once the path is open, however late that is, or never.
void transmit(Cluster& cluster, SimulatedControlNode::Registry& registry, const std::string& source,
              const std::string& destination,
              const std::function<void(SimulatedControlNode&)>& receive) {
  Scheduler& scheduler = cluster.get_scheduler();
  if (scheduler.draw_chance(cluster.get_network().conditions.loss_probability)) return;
  const bool is_cut = cluster.get_network().is_cut(source, destination);
  const Duration max_delay = scheduler.draw_chance(0.03) ? 1s : 3ms;
  scheduler.schedule(is_cut ? kRetransmissionInterval : scheduler.draw_duration(100us, max_delay),
                     [=, &cluster, &registry] {
                       if (is_cut) return transmit(cluster, registry, source, destination, receive);
                       if (registry.contains(destination)) receive(*registry.at(destination));
                     });
}

}  // namespace

SimulatedControlNode::SimulatedControlNode(Cluster& cluster, SimulatedDataNode& node,
                                           ShardId log_id, Registry& registry,
                                           const SharedStatePolicy& policy, Listener& listener)
    : cluster_(cluster),
      scheduler_(cluster.get_scheduler()),
      node_(node),
      log_id_(log_id),
      registry_(registry),
      listener_(listener),
      worker_delay_(scheduler_.draw_log_uniform_duration(10us, 5ms)),
      system_shard_({.node_name = node.get_name(),
                     .log = {cluster.make_session_options(node, log_id), 4 * kKiB},
                     .confirmation_interval = kConfirmationInterval,
                     .user_lease_duration = 4 * kConfirmationInterval},
                    {*this, node.get_log_client(), *this, view_, policy}) {
  registry_[node.get_name()] = this;
  request_poll();
  refresh_view();
}

SimulatedControlNode::~SimulatedControlNode() { registry_.erase(node_.get_name()); }

void SimulatedControlNode::post_to_worker(Action action) {
  node_.get_worker().schedule(worker_delay_, std::move(action));
}

void SimulatedControlNode::request_poll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  node_.get_worker().schedule({}, [this] { poll_system_shard(); });
}

void SimulatedControlNode::poll_system_shard() {
  is_poll_scheduled_ = false;
  initialize_map();
  const MonotonicTime deadline = system_shard_.poll();
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  node_.get_worker().schedule(node_.get_clock().get_delay_until(deadline), [this, deadline] {
    if (timer_deadline_ != deadline) return;
    timer_deadline_ = MonotonicTime::max();
    request_poll();
  });
}

void SimulatedControlNode::send_request(const std::string& node, PeerRequest request,
                                        Duration timeout, RequestCallback callback) {
  const std::uint64_t id = scheduler_.draw_integer();
  pending_requests_[id] = std::move(callback);
  const auto finish = [id](const Result<RequestResult>& result, SimulatedControlNode& sender) {
    sender.node_.get_worker().run([id, result, &sender] {
      if (const auto pending = sender.pending_requests_.extract(id)) pending.mapped()(result);
    });
  };
  const std::string& source = node_.get_name();
  // A connection that closes ends the wait before the timeout does.
  if (node != source) timeout = std::min(timeout, scheduler_.draw_log_uniform_duration(20ms, 1s));
  node_.get_worker().schedule(
      timeout, [this, finish] { finish(make_error(ErrorCode::kTimeout, "timed out"), *this); });
  if (node == source) {
    return system_shard_.handle_request(
        std::move(request), [this, finish](const auto& result) { finish(result, *this); });
  }
  const auto reply = [=, &cluster = cluster_, &registry = registry_](const auto& result) {
    transmit(cluster, registry, node, source, std::bind_front(finish, result));
  };
  transmit(cluster_, registry_, source, node, [request, reply](SimulatedControlNode& receiver) {
    receiver.node_.get_worker().run(
        [request, reply, &receiver] { receiver.system_shard_.handle_request(request, reply); });
  });
}

void SimulatedControlNode::handle_system_log_change() {
  const SystemLog& system_log = system_shard_.get_log();
  if (std::exchange(observed_lsn_, system_log.get_map_lsn()) == system_log.get_map_lsn()) return;
  listener_.observe_map(observed_lsn_, system_log.get_map());
  node_.get_worker().schedule(3ms, [this] { publish_map([] {}); });
}

void SimulatedControlNode::publish_map(std::function<void()> callback) {
  const SystemLog& system_log = system_shard_.get_log();
  if (std::exchange(published_lsn_, system_log.get_map_lsn()) != system_log.get_map_lsn()) {
    post_to_worker([this, map = system_log.get_map()] { listener_.apply_map(map); });
  }
  post_to_worker(std::move(callback));
}

void SimulatedControlNode::publish_confirmation(MonotonicTime time) {
  publish_map([this, time] { listener_.apply_confirmation(time); });
}

void SimulatedControlNode::upload(const log::SessionStatus& /*status*/, MapSnapshot snapshot) {
  cluster_.publish_snapshot(node_, log_id_,
                            {snapshot.position, encode_map_record(snapshot.map.list_records())});
}

void SimulatedControlNode::download(const log::SessionStatus& status,
                                    std::function<void(MapSnapshot)> callback) {
  is_downloading_ = true;
  const auto finish = [this, min_lsn = status.snapshot.lsn, callback = std::move(callback)] {
    is_downloading_ = false;
    const std::optional<StoredSnapshot> stored = cluster_.download_snapshot(node_, log_id_);
    if (!stored || stored->position.lsn < min_lsn) return;
    reach_injection_point("simulation_map_snapshot_loaded");
    MapSnapshot snapshot{stored->position};
    const std::vector<MapChange> changes = decode_map_record(stored->bytes).value();
    for (const MapChange& change : changes) snapshot.map.apply_change(change);
    callback(std::move(snapshot));
  };
  node_.get_worker().schedule(scheduler_.draw_log_uniform_duration(1ms, 200ms), finish);
}

void SimulatedControlNode::refresh_view() {
  node_.get_worker().schedule(scheduler_.draw_log_uniform_duration(10ms, 500ms),
                              [this] { refresh_view(); });
  const auto update_node = [this](const std::string& name, bool is_running) -> NodeView& {
    NodeView& view = view_.nodes[name];
    view.capacity_bytes = kGiB;
    view.set_reachable(is_running && !cluster_.get_network().is_cut(name, node_.get_name()),
                       get_time());
    return view;
  };
  for (const auto& node : cluster_.get_log_nodes()) {
    update_node(node->get_address().name, node->get_service() != nullptr);
  }
  for (const auto& node : cluster_.get_data_nodes()) {
    const auto peer = registry_.find(node->get_name());
    NodeView& view = update_node(node->get_name(), peer != registry_.end());
    if (!view.is_reachable) continue;
    view.copies[kSystemShardId] = peer->second->system_shard_.get_log().make_status();
  }
  system_shard_.schedule_planning();
}

void SimulatedControlNode::initialize_map() {
  SystemLog& system_log = system_shard_.get_log();
  if (!system_log.can_propose() || system_log.get_map().is_initialized()) return;
  std::vector<MapChange> changes{
      ClusterRecord{.id = "simulated", .target_shard_count = 1, .next_shard_id = kFirstShardId + 1},
      LogRecord{.id = kSystemShardId},
      make_version_entry(kRequiredVersionKey, kNewestClusterVersion),
      make_version_entry(kVersionKey, kNewestClusterVersion)};
  ShardRecord shard{.id = kFirstShardId, .slots = {{0, kSlotCount - 1}}};
  LogRecord shard_log{.id = kFirstShardId};
  for (const auto& node : cluster_.get_log_nodes()) {
    const log::NodeAddress& address = node->get_address();
    changes.emplace_back(
        NodeRecord{address.name, config::NodeRole::kLog, address.site, address.host, address.port});
    if (shard_log.nodes.size() < log::kMemberCount) shard_log.nodes.push_back(address.name);
  }
  for (const auto& node : cluster_.get_data_nodes()) {
    changes.emplace_back(
        NodeRecord{.name = node->get_name(), .site = node->get_site(), .client_port_count = 8});
    if (shard.copies.size() < log::kMemberCount) shard.copies.push_back({node->get_name()});
  }
  shard.preferred_node = shard.copies.front().node;
  changes.insert(changes.end(), {shard, shard_log});
  system_log.propose(changes, [](const Result<Lsn>&) {});
}

}  // namespace keelkv::simulation
