#include "control/control_node.h"

#include <algorithm>

#include "base/logging.h"
#include "base/overloaded.h"
#include "control/topology_builder.h"
#include "shard/shard.h"

namespace keelkv::control {
namespace {

using config::NodeRole;

constexpr Duration kTickInterval = 250ms;
// When many shards fail over at once, the Topology is rebuilt this often and not once for each.
constexpr Duration kMinUpdateInterval = 3ms;
constexpr std::uint64_t kMaxSystemLogBytes = 4 * kMiB;
constexpr Duration kRefreshTimeout = 250ms;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRequestRetryDelay = 50ms;

log::LogClientOptions make_client_options(const config::LogSettings& settings,
                                          const NodeRecord& self) {
  return {.node_name = self.name,
          .site = self.site,
          .lease_duration = settings.lease_duration,
          .worker_stall_timeout = settings.worker_stall_timeout};
}

std::vector<NodeRecord> list_configured_nodes(const config::Configuration& configuration) {
  std::vector<NodeRecord> nodes;
  std::ranges::transform(configuration.nodes, std::back_inserter(nodes), make_node_record);
  return nodes;
}

std::vector<log::NodeAddress> list_log_nodes(const std::vector<NodeRecord>& nodes) {
  std::vector<log::NodeAddress> addresses;
  for (const NodeRecord& node : nodes) {
    if (node.role == NodeRole::kLog) addresses.push_back(make_node_address(node));
  }
  return addresses;
}

log::SessionOptions make_session_options(const config::Configuration& configuration,
                                         const NodeRecord& self) {
  const std::vector<NodeRecord> nodes = list_configured_nodes(configuration);
  const auto precedes_self = [&self](const NodeRecord& node) {
    return node.role == NodeRole::kData && node.site == self.site && node.name < self.name;
  };
  const auto is_earlier_site = [&self](const NodeRecord& node) { return node.site < self.site; };
  const auto is_later_site = [&self](const NodeRecord& node) { return node.site > self.site; };
  // The first data node of each site has rank 0, 1 or 2, and the others follow those.
  std::uint32_t rank = config::kSiteCount * std::ranges::count_if(nodes, precedes_self);
  if (std::ranges::any_of(nodes, is_earlier_site)) {
    rank += std::ranges::any_of(nodes, is_later_site) ? 1 : 2;
  }
  return {.shard_id = kSystemShardId, .seeds = list_log_nodes(nodes), .election_rank = rank};
}

// Handles the operations that need only a log session.
void operate_on_session(log::LogSession& session, const CopyOperation& operation) {
  if (const auto* replace = std::get_if<ReplaceLogMember>(&operation)) {
    session.replace_member(replace->node);
  } else if (const auto* discard = std::get_if<DiscardLogMember>(&operation)) {
    session.discard_former_member(discard->node);
  } else if (std::holds_alternative<ForceRecover>(operation)) {
    session.force_recover();
  }
}

void operate_on_copy(shard::Shard& copy, const CopyOperation& operation) {
  const auto hand_over = [&copy](const HandOver& handover) {
    if (copy.get_role() == shard::Role::kPrimary && copy.get_epoch() == handover.epoch) {
      copy.hand_over(handover.successor_node);
    }
  };
  const auto start_move = [&copy](const StartSlotMove& start) {
    copy.start_slot_move({start.move.id, start.move.target, start.move.slots});
  };
  const auto deliver = [&copy](const DeliverMoveMessage& delivery) {
    copy.handle_move_message(delivery.message);
  };
  const auto pass_on = [&](const auto&) { operate_on_session(copy.get_log_session(), operation); };
  std::visit(Overloaded{hand_over, start_move, deliver, pass_on}, operation);
}

// Returns one log node of each site, for a new system log.
Result<std::array<log::NodeAddress, log::kMemberCount>> choose_system_log_nodes(
    const std::vector<log::NodeAddress>& log_nodes, const ClusterView& view) {
  std::map<std::string, log::NodeAddress> node_by_site;
  for (const log::NodeAddress& node : log_nodes) {
    if (!view.is_available(node.name)) {
      return make_error(ErrorCode::kUnavailable, "log node {} at {}:{} is unreachable", node.name,
                        node.host, node.port);
    }
    const auto is_data_log = [](ShardId id) { return id != kSystemShardId; };
    if (std::ranges::any_of(view.get_node(node.name).stored_logs, is_data_log)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "the cluster is already initialized: log node {} stores shard logs",
                        node.name);
    }
    node_by_site.emplace(node.site, node);
  }
  std::array<log::NodeAddress, log::kMemberCount> nodes;
  std::ranges::transform(node_by_site, nodes.begin(),
                         [](const auto& entry) { return entry.second; });
  return nodes;
}

}  // namespace

ControlNode::ControlNode(io::EventLoop& loop, config::Configuration configuration,
                         const config::NodeConfiguration& node, const io::PeerContext& context,
                         log::LeaseTable& lease_table, DataNodeHost& host)
    : loop_(loop),
      configuration_(std::move(configuration)),
      self_(make_node_record(node)),
      host_(host),
      local_status_(view_.nodes[node.name]),
      update_timer_(loop, [this] { run_update(); }),
      tick_timer_(loop, [this] { run_tick(); }),
      waiter_(loop),
      service_(local_status_,
               {.handle_request = std::bind_front(&ControlNode::handle_request, this),
                .handle_command = std::bind_front(&ControlNode::execute_command, this),
                .handle_broadcast = std::bind_front(&DataNodeHost::deliver_broadcast, &host)}),
      peers_(loop, context, view_, [this] { schedule_update(); }),
      log_client_(loop, context, make_client_options(configuration_.log, self_), lease_table),
      snapshots_(loop, context),
      system_log_(log_client_.get_client(), snapshots_,
                  {make_session_options(configuration_, self_),
                   std::min(configuration_.snapshots.min_log_bytes, kMaxSystemLogBytes),
                   [this] { handle_system_log_change(); }}) {
  NodeView& self = view_.nodes[self_.name];
  self.set_reachable(true, MonotonicClock::now());
  self.version = KEELKV_VERSION;
  self.capacity_bytes = config::resolve_max_memory_bytes(node);
  log_client_.get_client().set_log_nodes(list_known_log_nodes(get_map(), configuration_));
  tick_timer_.start_periodic(kTickInterval);
  schedule_update();
}

Status ControlNode::listen(const io::PeerContext& context, const io::Endpoint& endpoint) {
  return service_.listen(loop_, context, endpoint);
}

const ClusterMap& ControlNode::get_map() const {
  static const ClusterMap kEmptyMap;
  return system_log_.is_loaded() ? system_log_.get_map() : kEmptyMap;
}

std::vector<NodeRecord> ControlNode::list_nodes() const {
  if (!get_map().is_initialized()) return list_configured_nodes(configuration_);
  std::vector<NodeRecord> nodes;
  for (const auto& [name, node] : get_map().nodes) nodes.push_back(node);
  return nodes;
}

void ControlNode::report_copies(std::vector<CopyStatus> copies) {
  const MonotonicTime now = MonotonicClock::now();
  for (CopyStatus& copy : copies) {
    if (local_status_.update_copy(std::move(copy), now)) schedule_update();
  }
}

void ControlNode::begin_shutdown() {
  local_status_.mark_shutting_down();
  schedule_update();
}

void ControlNode::send_command(CopyCommand command) {
  if (command.node == self_.name) return execute_command(std::move(command));
  peers_.send_command(std::move(command));
}

void ControlNode::send_to_shard(ShardId shard_id, std::string message) {
  if (const ShardRoute* route = topology_->find_shard(shard_id)) {
    send_command(
        {route->get_primary().node_name, shard_id, DeliverMoveMessage{std::move(message)}});
  }
}

void ControlNode::refresh_view(std::function<void()> callback) {
  const std::vector<NodeRecord> nodes = list_nodes();
  const auto pending_count = std::make_shared<std::size_t>(nodes.size());
  const auto count_reply = [this, pending_count](const Result<Lsn>&) {
    --*pending_count;
    waiter_.notify();
  };
  waiter_.wait_until([pending_count] { return *pending_count == 0; },
                     MonotonicClock::now() + kRefreshTimeout,
                     [callback = std::move(callback)](bool) { callback(); });
  for (const NodeRecord& node : nodes) {
    if (node.name == self_.name) {
      handle_request(std::nullopt, count_reply);
    } else {
      peers_.send_request(node.name, std::nullopt, kRefreshTimeout, count_reply);
    }
  }
}

void ControlNode::submit_request(const MapRequest& request, const StatusCallback& callback) {
  const MonotonicTime deadline = MonotonicClock::now() + kRequestTimeout;
  send_to_controller(request, deadline, callback);
}

void ControlNode::create_system_log(StatusCallback callback) {
  const auto has_records = [](const log::MemberStatus& member) { return member.end.lsn > 0; };
  if (std::ranges::any_of(system_log_.get_session().get_status().members, has_records)) {
    return callback({});
  }
  const auto nodes = choose_system_log_nodes(list_log_nodes(list_nodes()), view_);
  if (!nodes) return callback(std::unexpected(nodes.error()));
  log_client_.get_client().create_log(kSystemShardId, *nodes, std::move(callback));
}

void ControlNode::schedule_update() {
  if (!update_timer_.is_running()) update_timer_.start_at(last_update_time_ + kMinUpdateInterval);
}

void ControlNode::run_update() {
  last_update_time_ = MonotonicClock::now();
  const ClusterMap& map = get_map();
  const std::vector<NodeRecord> nodes = list_nodes();
  peers_.set_nodes(nodes);
  if (published_lsn_ != system_log_.get_map_lsn() && map.is_initialized()) {
    system_log_.get_session().set_seeds(list_log_nodes(nodes));
  }
  const bool is_member = !map.is_initialized() || map.find_node(self_.name) != nullptr;
  system_log_.set_eligible(is_member && view_.is_available(self_.name));

  publish_topology();
  service_.publish_status();
  waiter_.notify();
  if (controller_) controller_->schedule_step();
}

void ControlNode::run_tick() {
  system_log_.tick(MonotonicClock::now());
  report_system_log();
  local_status_.mark_stalled_copies(MonotonicClock::now());
  lag_monitor_.update_view(view_, MonotonicClock::now());
  if (++tick_count_ % peers_.get_interval_factor() == 0) service_.publish_status();
}

void ControlNode::handle_system_log_change() {
  const bool is_leader = system_log_.get_session().is_leader();
  if (is_leader != controller_.has_value()) {
    log_info("this node is {} the controller", is_leader ? "now" : "no longer");
    controller_.reset();
  }
  if (is_leader && !controller_) {
    controller_.emplace(Controller::Dependencies{
        loop_, log_client_.get_client(), system_log_, view_, configuration_.controller,
        [this](const CopyCommand& command) { send_command(command); }});
  }
  report_system_log();
  if (published_lsn_ != system_log_.get_map_lsn()) schedule_update();
}

void ControlNode::report_system_log() { report_copies({system_log_.make_status()}); }

void ControlNode::publish_topology() {
  // While a forced recovery replays the system log, the copies keep running.
  if (!system_log_.is_loaded() && topology_->is_initialized) return;
  if (system_log_.is_loaded()) published_lsn_ = system_log_.get_map_lsn();
  Topology topology =
      build_topology(configuration_.cluster.name, get_map(), view_, self_, *topology_);
  topology.log_nodes = list_known_log_nodes(get_map(), configuration_);
  if (topology == *topology_) return;
  log_client_.get_client().set_log_nodes(topology.log_nodes);
  local_status_.set_assignments(topology.local_copies);
  topology_ = std::make_shared<Topology>(std::move(topology));
  host_.apply_topology(topology_);
}

void ControlNode::handle_request(std::optional<MapRequest> request, CommitCallback callback) {
  if (!request) {
    report_system_log();
    host_.request_reports([mailbox = loop_.get_mailbox(), callback = std::move(callback)] {
      mailbox->post([callback] { callback(Lsn{0}); });
    });
  } else if (controller_) {
    controller_->submit_request(std::move(*request), std::move(callback));
  } else {
    callback(make_error(ErrorCode::kCancelled, "node {} is not the controller", self_.name));
  }
}

void ControlNode::execute_command(CopyCommand command) {
  if (command.shard_id == kSystemShardId) {
    return operate_on_session(system_log_.get_session(), command.operation);
  }
  if (std::holds_alternative<TakeSnapshot>(command.operation)) {
    return host_.request_snapshot(command.shard_id);
  }
  host_.run_on_copy(command.shard_id,
                    [operation = std::move(command.operation)](shard::Shard* copy) {
                      if (copy != nullptr) operate_on_copy(*copy, operation);
                    });
}

void ControlNode::send_to_controller(const MapRequest& request, MonotonicTime deadline,
                                     const StatusCallback& callback) {
  const auto handle_reply = [=, this](const Result<Lsn>& lsn) {
    if (lsn) return wait_until_published(*lsn, callback);
    if (lsn.error().code != ErrorCode::kCancelled) return callback(std::unexpected(lsn.error()));
    const MonotonicTime retry_time = MonotonicClock::now() + kRequestRetryDelay;
    if (retry_time >= deadline) {
      return callback(make_error(ErrorCode::kUnavailable,
                                 "no controller is reachable; see `keelkv cluster status`"));
    }
    waiter_.wait_until([] { return false; }, retry_time,
                       [=, this](bool) { send_to_controller(request, deadline, callback); });
  };
  const std::optional<LocatedCopy> leader = view_.find_primary(kSystemShardId);
  if (!leader || leader->node == self_.name) return handle_request(request, handle_reply);
  peers_.send_request(leader->node, request, kRequestTimeout, handle_reply);
}

void ControlNode::wait_until_published(Lsn lsn, StatusCallback callback) {
  waiter_.wait_until(
      [this, lsn] { return published_lsn_ >= lsn; }, MonotonicClock::now() + kRequestTimeout,
      [callback = std::move(callback)](bool is_published) {
        if (is_published) return callback({});
        callback(make_error(ErrorCode::kTimeout,
                            "the change is committed, but has not reached this node"));
      });
}

}  // namespace keelkv::control
