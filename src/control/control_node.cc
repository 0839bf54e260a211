#include "control/control_node.h"

#include <algorithm>
#include <cstdlib>

#include "base/logging.h"
#include "base/overloaded.h"
#include "base/release.h"
#include "control/election_order.h"
#include "control/planning/draining.h"
#include "control/planning/trimming.h"
#include "control/planning/upgrading.h"
#include "control/removed_log_nodes.h"
#include "control/topology_builder.h"
#include "shard/shard.h"

namespace keelkv::control {
namespace {

using config::NodeRole;

// When many shards fail over at once, the Topology is rebuilt this often and not once for each.
constexpr Duration kMinUpdateInterval = 3ms;
constexpr std::uint64_t kMaxSystemLogBytes = 4 * kMiB;
constexpr Duration kRefreshTimeout = 250ms;
constexpr Duration kFanOutQueryTimeout = 1s;

log::LogClientOptions make_client_options(const config::LogSettings& settings,
                                          const config::NodeConfiguration& self,
                                          DataNodeHost& host) {
  return {.node_name = self.name,
          .site = self.site,
          .machine_id = config::get_machine_id(self),
          .has_explicit_machine = self.has_explicit_machine,
          .lease_duration = settings.lease_duration,
          .worker_stall_timeout = settings.worker_stall_timeout,
          .witness_store = &host.get_witness_store()};
}

// Other data nodes can confirm the map of a node that is left over from an earlier cluster, but the
// system log of the current one does not contain that node's position.
bool is_following_leader(const log::LogSession& session) {
  const log::SessionStatus& status = session.get_status();
  const log::Position commit = session.get_commit_position();
  return status.has_live_leader &&
         std::ranges::any_of(status.members, [commit](const log::MemberStatus& member) {
           return member.end.epoch == commit.epoch && member.end.lsn >= commit.lsn;
         });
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

// A node times the members of the logs that it is meant to lead, also after it has handed them
// over. If there are none, those of its first copy show how fast it would be.
std::vector<log::NodeAddress> list_probed_nodes(const std::vector<CopyAssignment>& copies) {
  std::set<log::NodeAddress> nodes;
  for (const CopyAssignment& copy : copies) {
    if (copy.preference_rank == 0) nodes.insert(copy.log_seeds.begin(), copy.log_seeds.end());
  }
  if (nodes.empty() && !copies.empty()) return copies.front().log_seeds;
  return {nodes.begin(), nodes.end()};
}

bool awaits_creation(const std::vector<NodeRecord>& nodes, const ClusterView& view) {
  std::set<std::string_view> empty_sites;
  for (const NodeRecord& node : nodes) {
    const CopyStatus* const map_copy = view.find_copy(node.name, kSystemShardId);
    if (map_copy != nullptr && map_copy->commit_lsn > 0) return false;
    if (node.role != NodeRole::kLog || !view.is_available(node.name)) continue;
    if (!view.get_node(node.name).stored_logs.empty()) return false;
    empty_sites.insert(node.site);
  }
  return empty_sites.size() >= log::kQuorumSize;
}

// Handles the operations that need only a log session.
void operate_on_session(log::LogSession& session, const CopyOperation& operation) {
  if (const auto* replace = std::get_if<ReplaceLogMember>(&operation)) {
    session.replace_member(replace->node);
  } else if (const auto* discard = std::get_if<DiscardLogMember>(&operation)) {
    session.discard_former_member(discard->node);
  } else if (const auto* recovery = std::get_if<ForceRecover>(&operation)) {
    session.force_recover(recovery->required_nodes);
  }
}

void operate_on_copy(shard::Shard& copy, const CopyOperation& operation) {
  const auto hand_over = [&copy](const HandOver& handover) {
    if (copy.get_role() == shard::Role::kPrimary && copy.get_epoch() == handover.epoch) {
      copy.hand_over(handover.successor_node);
    }
  };
  const auto start_move = [&copy](const StartSlotMove& start) {
    copy.start_slot_move(
        {start.move.id, start.move.target, start.move.slots, start.is_target_unlisted});
  };
  const auto deliver = [&copy](const DeliverMoveMessage& delivery) {
    copy.handle_move_message(delivery.message);
  };
  const auto correct_slots = [&copy](const CorrectSlots& correction) {
    if (copy.get_epoch() == correction.epoch) {
      copy.correct_slots(correction.finished_move_id, correction.owned_slots);
    }
  };
  const auto pass_on = [&](const auto&) { operate_on_session(copy.get_log_session(), operation); };
  std::visit(Overloaded{hand_over, start_move, deliver, correct_slots, pass_on}, operation);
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

// A data node that has outlived the system log reports its commit LSN to the members of a new one,
// which then elect no leader.
Status check_no_earlier_map(const std::vector<NodeRecord>& nodes, const ClusterView& view) {
  std::vector<std::string_view> names;
  std::size_t member_count = 0;
  for (const NodeRecord& node : nodes) {
    if (!view.is_available(node.name)) continue;
    member_count += std::ranges::count(view.get_node(node.name).stored_logs, kSystemShardId);
    const CopyStatus* const map_copy = view.find_copy(node.name, kSystemShardId);
    if (map_copy != nullptr && map_copy->commit_lsn > 0) names.push_back(node.name);
  }
  // With a quorum of members, the map is that of an interrupted or concurrent `init`.
  if (names.empty() || member_count >= log::kQuorumSize) return {};
  return make_error(
      ErrorCode::kAlreadyExists,
      "the system log is missing, but data nodes still have its cluster map ({}); start the log "
      "nodes with their directories, or, if those are lost, stop all data nodes, which discards "
      "their keys, start them again, and repeat `keelkv cluster init`",
      fmt::join(names, ", "));
}

}  // namespace

ControlNode::ControlNode(io::EventLoop& loop, config::Configuration configuration,
                         const config::NodeConfiguration& node, const io::PeerContext& context,
                         log::LeaseTable& lease_table, DataNodeHost& host)
    : loop_(loop),
      configuration_(std::move(configuration)),
      self_(make_node_record(node)),
      host_(host),
      lease_table_(lease_table),
      local_status_(view_.nodes[node.name]),
      update_timer_(loop, [this] { run_update(); }),
      tick_timer_(loop, [this] { run_tick(); }),
      poll_timer_(loop, [this] { poll_system_shard(); }),
      poll_hook_(loop, [this] { poll_system_shard(); }),
      waiter_([this] { request_poll(); }),
      service_(exchange_,
               {.handle_request = std::bind_front(&ControlNode::handle_request, this),
                .handle_command = std::bind_front(&ControlNode::handle_command, this),
                .handle_broadcast = std::bind_front(&ControlNode::handle_broadcast, this)}),
      peer_versions_(context.versions),
      peers_(loop, context, view_, exchange_),
      log_client_(loop, context, make_client_options(configuration_.log, node, host), lease_table),
      snapshots_(loop, context),
      system_shard_(
          {.node_name = self_.name,
           .log = {make_session_options(configuration_, self_),
                   std::min(configuration_.snapshots.min_log_bytes, kMaxSystemLogBytes)},
           .controller = configuration_.controller},
          {*this, log_client_.get_client(), snapshots_, view_, host.get_shared_state_policy()}) {
  NodeView& self = view_.nodes[self_.name];
  self.set_reachable(true, MonotonicClock::now());
  self.version = get_release();
  self.endpoint_ports = node.endpoint_ports;
  self.capacity_bytes = config::resolve_max_memory_bytes(node);
  log_client_.get_client().set_log_nodes(list_known_log_nodes(get_map(), configuration_));
  tick_timer_.start_periodic(StatusExchange::kTickInterval);
  request_poll();
  schedule_update();
}

Status ControlNode::listen(const io::PeerContext& context, const io::Endpoint& endpoint) {
  KEELKV_RETURN_IF_ERROR(service_.listen(loop_, context, endpoint));
  service_.get_listener().add_service(
      kAdminServiceName, [this](const io::PeerHello&, std::unique_ptr<io::PeerChannel> channel) {
        admin_service_.accept_channel(std::move(channel));
      });
  for (auto& [name, service] : host_.make_peer_services()) {
    service_.get_listener().add_service(name, std::move(service));
  }
  return {};
}

void ControlNode::query_quorum(std::function<void(bool)> callback) {
  system_log_.query_end([callback = std::move(callback)](const log::LogEnd& end) {
    callback(end.position.has_value());
  });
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

void ControlNode::report_resident_memory(std::uint64_t resident_bytes) {
  if (local_status_.set_resident_bytes(resident_bytes)) schedule_update();
  publish_memory_headroom();
}

void ControlNode::unload_copy(ShardId shard_id, Lsn min_snapshot_lsn) {
  fit_monitor_.unload_copy(shard_id, min_snapshot_lsn);
  host_.apply_unloaded_shards(fit_monitor_.list_unloaded_shards());
}

void ControlNode::begin_shutdown() {
  local_status_.mark_shutting_down();
  schedule_update();
}

void ControlNode::send_command(CopyCommand command) {
  if (command.node == self_.name) return execute_command(std::move(command));
  const std::string next_hop = peers_.get_next_hop(command.node);
  peers_.send_message(next_hop, std::move(command));
}

void ControlNode::handle_command(CopyCommand command) {
  if (command.node == self_.name || peers_.is_connected(command.node))
    send_command(std::move(command));
}

// Peers close their channels to a suspended node. A message from after a revocation that this node
// has missed therefore arrives on a new channel, and waits until the users are confirmed.
void ControlNode::handle_broadcast(Broadcast message) {
  if (!peers_.accept_broadcast(message)) return;
  const MonotonicTime accept_time = service_.get_last_accept_time();
  if (held_broadcasts_.empty() && confirmed_time_ >= accept_time) {
    return host_.deliver_broadcast(std::move(message.payload));
  }
  constexpr std::size_t kMaxHeldBytes = 16 * kMiB;
  if (held_broadcast_bytes_ >= kMaxHeldBytes) return host_.handle_dropped_broadcast();
  if (held_broadcasts_.empty() || held_broadcasts_.back().accept_time < accept_time)
    confirm_map({}, [](bool) {});
  held_broadcast_bytes_ += sizeof(HeldBroadcast) + message.payload.size();
  held_broadcasts_.push_back({accept_time, std::move(message.payload)});
}

void ControlNode::send_to_shard(ShardId shard_id, std::string message) {
  const ShardRoute* const route = topology_->find_shard(shard_id);
  if (route == nullptr) return;
  // This node does not learn of an election that a copy behind a failed route has won.
  for (const CopyAddress& copy : route->copies) {
    if (!route->has_live_primary && !copy.is_reachable && &copy != &route->get_primary())
      send_command({copy.node_name, shard_id, DeliverMoveMessage{message}});
  }
  send_command({route->get_primary().node_name, shard_id, DeliverMoveMessage{std::move(message)}});
}

void ControlNode::refresh_node(const std::string& node, std::function<void()> callback) {
  // A proxy passes no status on.
  if (node != self_.name && !peers_.is_connected(node)) return callback();
  send_request(node, PublishMap{}, kRefreshTimeout,
               [callback = std::move(callback)](const auto&) { callback(); });
}

void ControlNode::refresh_view(std::function<void()> callback) {
  const std::vector<NodeRecord> nodes = list_nodes();
  const auto pending_count = std::make_shared<std::size_t>(nodes.size());
  const auto count_reply = [pending_count, callback = std::move(callback)] {
    if (--*pending_count == 0) callback();
  };
  for (const NodeRecord& node : nodes) {
    refresh_node(node.name, count_reply);
  }
}

void ControlNode::confirm_fan_out(const FanOutQuery& query,
                                  const std::function<void(bool)>& callback) {
  if (topology_->shards.empty()) return callback(false);
  NodeNames nodes;
  for (const ShardRoute& route : topology_->shards) {
    for (const CopyAddress& copy : route.copies) {
      if (!copy.is_reachable) return callback(false);
      nodes.insert(copy.node_name);
    }
  }
  struct Answers {
    std::size_t pending_count = 0;
    std::uint64_t fan_out_count = 0;
    bool has_error = false;
  };
  const auto answers = std::make_shared<Answers>(nodes.size());
  const auto record_answer = [answers, callback](const Result<RequestResult>& result) {
    answers->has_error |= !result;
    if (result) answers->fan_out_count += result->change_count;
    if (--answers->pending_count == 0) callback(!answers->has_error && answers->fan_out_count > 0);
  };
  for (const std::string& node : nodes) {
    send_request(node, query, kFanOutQueryTimeout, record_answer);
  }
}

Result<RequestResult> ControlNode::answer_fan_out_query(const FanOutQuery& query) {
  if (const std::optional<std::size_t> count = host_.count_informed_fan_outs(query)) {
    return RequestResult{.change_count = *count};
  }
  return make_error(ErrorCode::kUnavailable, "a client at {} was not told of move {}",
                    query.client_host, query.move_id);
}

void ControlNode::answer_node_query(const NodeQuery& query, const RequestCallback& callback) {
  host_.answer_query(query, [mailbox = loop_.get_mailbox(), callback](std::string reply) {
    mailbox->post(
        [callback, result = RequestResult{.reply = std::move(reply)}] { callback(result); });
  });
}

// A node of release 0.4 would close its link.
std::vector<std::string> ControlNode::list_data_nodes() const {
  std::vector<std::string> names{self_.name};
  if (topology_->cluster_version < ClusterVersion::k4) return names;
  for (const auto& [name, node] : get_map().nodes) {
    if (node.role == NodeRole::kData && name != self_.name) names.push_back(name);
  }
  return names;
}

bool ControlNode::is_map_confirmed() const {
  return MonotonicClock::now() < confirmed_time_ + kUserLeaseDuration;
}

void ControlNode::create_system_log(StatusCallback callback) {
  const auto has_records = [](const log::MemberStatus& member) { return member.end.lsn > 0; };
  if (std::ranges::any_of(system_log_.get_session().get_status().members, has_records)) {
    return callback({});
  }
  const auto nodes = choose_system_log_nodes(list_log_nodes(list_nodes()), view_);
  if (!nodes) return callback(std::unexpected(nodes.error()));
  if (const Status status = check_no_earlier_map(list_nodes(), view_); !status)
    return callback(status);
  log_client_.get_client().create_log(kSystemShardId, *nodes, std::move(callback));
}

void ControlNode::send_request(const std::string& node, PeerRequest request, Duration timeout,
                               RequestCallback callback) {
  if (node != self_.name) {
    return peers_.send_request(node, std::move(request), timeout, std::move(callback));
  }
  const auto result = std::make_shared<std::optional<Result<RequestResult>>>();
  waiter_.wait_until([result] { return result->has_value(); }, MonotonicClock::now() + timeout,
                     [result, callback = std::move(callback)](bool is_answered) {
                       callback(is_answered ? **result : make_request_timeout_error());
                     });
  system_shard_.handle_request(std::move(request), [this, result](const auto& answer) {
    *result = answer;
    request_poll();
  });
}

void ControlNode::handle_request(const std::string& target_node, PeerRequest request,
                                 RequestCallback callback) {
  target_node.empty() ? system_shard_.handle_request(std::move(request), std::move(callback))
                      : peers_.pass_request(target_node, std::move(request), std::move(callback));
}

void ControlNode::publish_map(std::function<void()> callback) {
  if (has_unpublished_map()) run_update();
  report_system_log();
  host_.request_reports(
      [mailbox = loop_.get_mailbox(), callback = std::move(callback)] { mailbox->post(callback); });
}

void ControlNode::publish_confirmation(MonotonicTime time) {
  if (has_unpublished_map()) run_update();
  confirmed_time_ = time;
  host_.apply_confirmation(time);
  while (!held_broadcasts_.empty() && held_broadcasts_.front().accept_time <= time) {
    std::string& payload = held_broadcasts_.front().payload;
    held_broadcast_bytes_ -= sizeof(HeldBroadcast) + payload.size();
    host_.deliver_broadcast(std::move(payload));
    held_broadcasts_.pop_front();
  }
}

void ControlNode::poll_system_shard() {
  const MonotonicTime query_time = node_queries_.poll(MonotonicClock::now());
  const MonotonicTime waiter_deadline = waiter_.poll(MonotonicClock::now());
  poll_timer_.start_at(std::min({query_time, waiter_deadline, system_shard_.poll()}));
}

bool ControlNode::has_unpublished_map() const {
  return published_lsn_ != system_log_.get_map_lsn() ||
         was_loaded_when_published_ != system_log_.is_loaded();
}

void ControlNode::schedule_update() {
  if (!update_timer_.is_running()) update_timer_.start_at(last_update_time_ + kMinUpdateInterval);
}

void ControlNode::run_update() {
  last_update_time_ = MonotonicClock::now();
  if (has_unpublished_map())
    forget_removed_log_nodes(get_map(), mapped_node_names_, configuration_);
  const ClusterMap& map = get_map();
  const std::vector<NodeRecord> nodes = list_nodes();
  peers_.require_version(map.get_required_version(), choose_log_node_version(map, view_));
  peers_.set_nodes(nodes);
  if (has_unpublished_map() && map.is_initialized()) {
    system_log_.get_session().set_seeds(list_log_nodes(nodes));
    peers_.probe_unmapped_nodes(map, list_known_log_nodes(map, configuration_));
  }
  system_log_.set_eligible(may_be_controller(map, view_, self_));

  local_status_.set_drained(is_drained(map, self_.name));
  publish_topology();
  publish_memory_headroom();
  check_copy_sizes();
  report_pauses();
  exchange_.publish_status();
  system_shard_.schedule_planning();
}

void ControlNode::check_copy_sizes() {
  const std::set<ShardId> previous_ids = fit_monitor_.list_unloaded_shards();
  for (const ShardId id : fit_monitor_.check_copies(self_.name, view_)) {
    if (std::optional<CopyCommand> command = plan_snapshot(view_, id))
      send_command(*std::move(command));
  }
  const std::set<ShardId> ids = fit_monitor_.list_unloaded_shards();
  if (ids != previous_ids) host_.apply_unloaded_shards(ids);
}

// A snapshot that a stalled log needs is published without a digest record. Rebuilding a diverged
// copy cancels it before that.
void ControlNode::check_snapshot_digests() {
  for (const auto& [id, status] : view_.get_node(self_.name).copies) {
    if (!status.is_taking_snapshot || !view_.is_digest_outvoted(status)) continue;
    host_.run_on_copy(id, [lsn = status.commit_lsn](shard::Shard* copy) {
      if (copy == nullptr || copy->get_role() != shard::Role::kReplica) return;
      copy->get_rebuilder().report_corruption(
          {ErrorCode::kCorruption,
           fmt::format("state digest differs from the other copies' at LSN {}", lsn)});
    });
  }
}

void ControlNode::check_version_floor() {
  if (topology_->is_initialized) return;
  const std::optional<std::string> old_node = is_map_confirmed() && get_map().is_initialized()
                                                  ? find_unsupported_node(get_map(), view_)
                                                  : std::nullopt;
  const auto is_reachable = [this](const log::NodeAddress& node) {
    return view_.get_node(node.name).is_reachable;
  };
  // The log nodes of a release before 0.4 refuse this node, so it cannot read their map.
  const std::optional<std::string> refused_node =
      std::ranges::none_of(list_log_nodes(list_nodes()), is_reachable)
          ? peer_versions_->find_unsupported_node(MonotonicClock::now())
          : std::nullopt;
  if (!old_node && !refused_node) return;
  log_error("{}", io::describe_refused_upgrade(old_node ? *old_node : *refused_node));
  std::_Exit(EXIT_FAILURE);
}

void ControlNode::run_tick() {
  check_version_floor();
  check_snapshot_digests();
  publish_memory_headroom();
  check_copy_sizes();
  report_system_log();
  local_status_.set_certificate_expiry_time(host_.get_certificate_expiry_time());
  local_status_.mark_stalled_copies(MonotonicClock::now());
  local_status_.set_path_delays(lease_table_.list_path_delays());
  report_slowness();
  report_pauses();
  peers_.set_confirmed_map(is_map_confirmed() ? &get_map() : nullptr,
                           is_following_leader(system_log_.get_session()));
  exchange_.run_tick();
  if (!view_.has_current_details) return;
  lag_monitor_.update_view(view_, MonotonicClock::now());
  if (slow_copy_monitor_.update_view(get_map(), view_, MonotonicClock::now())) {
    system_shard_.schedule_planning();
  }
}

void ControlNode::handle_system_log_change() {
  exchange_.set_controller(system_log_.get_session().is_leader());
  report_system_log();
  if (has_unpublished_map()) schedule_update();
}

void ControlNode::report_pauses() {
  const MonotonicTime now = MonotonicClock::now();
  local_status_.set_paused(now < lease_table_.get_last_pause_time(now) +
                                     configuration_.controller.spread_primaries_after);
}

void ControlNode::report_slowness() {
  const MonotonicTime now = MonotonicClock::now();
  for (const std::string& node : slow_node_monitor_.check_delays(get_map(), view_, now)) {
    if (!exchange_.is_observer()) exchange_.request_status(node);
  }
  const bool is_slow = slow_node_monitor_.is_slow(now);
  if (!local_status_.set_responds_slowly(is_slow)) return;
  is_slow ? log_warning("this node reaches all log nodes much more slowly than another data node")
          : log_info("this node is no longer slow");
  schedule_update();
}

void ControlNode::report_system_log() { report_copies({system_log_.make_status()}); }

void ControlNode::publish_topology() {
  published_lsn_ = system_log_.get_map_lsn();
  was_loaded_when_published_ = system_log_.is_loaded();
  // While a forced recovery replays the system log, the copies keep running.
  if (!system_log_.is_loaded() && topology_->is_initialized) return;
  Topology topology =
      build_topology(configuration_.cluster.name, get_map(), view_, self_, *topology_);
  topology.log_nodes = list_known_log_nodes(get_map(), configuration_);
  // A stored password replaces that of the configuration file as soon as this node has read it.
  if (!system_log_.is_loaded()) topology.users = system_log_.get_map().users;
  topology.awaits_creation = !topology.is_initialized && awaits_creation(list_nodes(), view_);
  if (topology == *topology_) return;
  log_client_.get_client().set_log_nodes(topology.log_nodes);
  log_client_.get_client().set_cluster_version(topology.cluster_version);
  log_client_.get_client().set_cluster_id(topology.cluster_id);
  local_status_.set_assignments(topology.local_copies);
  exchange_.set_topology(topology);
  lease_table_.set_probed_nodes(list_probed_nodes(topology.local_copies));
  topology_ = std::make_shared<Topology>(std::move(topology));
  host_.apply_topology(topology_);
}

void ControlNode::publish_memory_headroom() {
  MemoryHeadroom headroom = compute_memory_headroom(*topology_, view_);
  if (headroom == memory_headroom_) return;
  memory_headroom_ = std::move(headroom);
  host_.apply_memory_headroom(memory_headroom_);
}

void ControlNode::execute_command(CopyCommand command) {
  const bool is_system_shard = command.shard_id == kSystemShardId;
  if (const auto* request = std::get_if<TakeSnapshot>(&command.operation)) {
    if (request->is_for_forced_recovery && !is_system_shard) {
      host_.run_on_copy(command.shard_id, [](shard::Shard* copy) {
        if (copy != nullptr) copy->accept_loss_of_open_group();
      });
    }
    return is_system_shard ? system_log_.request_snapshot()
                           : host_.request_snapshot(command.shard_id);
  }
  if (is_system_shard && std::holds_alternative<ForceRecover>(command.operation)) {
    system_log_.set_recovery_unrecorded(true);
  }
  if (is_system_shard) return operate_on_session(system_log_.get_session(), command.operation);
  host_.run_on_copy(command.shard_id,
                    [operation = std::move(command.operation)](shard::Shard* copy) {
                      if (copy != nullptr) operate_on_copy(*copy, operation);
                    });
}

}  // namespace keelkv::control
