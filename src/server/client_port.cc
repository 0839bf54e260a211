#include "server/client_port.h"

#include <sys/socket.h>

#include "base/logging.h"
#include "control/messages.h"
#include "server/connection/client_socket.h"
#include "server/endpoint/router_socket.h"
#include "server/port_placement.h"
#include "server/worker_offload_thread.h"

namespace keelkv::server {
namespace {

constexpr Duration kPeriodicWorkInterval = 1s;
// A compiled script takes a few times the size of its source, so the caches of all ports stay
// within a few percent of max_memory.
constexpr std::size_t kMemoryBytesPerScriptByte = 64;
constexpr std::size_t kMinScriptSourceBytes = kMiB;

EndpointKind find_endpoint_kind(std::uint16_t port_index) {
  const auto* const kind = std::ranges::find(kEndpointKinds, port_index, get_endpoint_port_index);
  return kind == kEndpointKinds.end() ? EndpointKind::kNone : *kind;
}

ExecutorContext make_executor_context(Worker& worker, std::uint16_t port_index,
                                      OffloadThread& offload_thread) {
  NodeContext& node = worker.get_node();
  return {.commands = node.commands,
          .state = worker.get_state(),
          .users = worker.get_user_directory(),
          .settings = worker.get_settings(),
          .data_bytes = node.data_bytes,
          .scheduler = worker.get_scheduler(),
          .buffer_totals = node.buffer_totals,
          .node_name = node.self.name,
          .site = node.self.site,
          .client_id_base = node.client_id_base,
          .max_output_bytes = node.configuration.server.max_output_bytes,
          .reads_committed_version = node.configuration.server.read_committed_version,
          .offers_early_replies = node.configuration.server.early_replies,
          .detects_suspensions = node.configuration.log.read_mode != ReadMode::kLease,
          .offload_thread = &offload_thread,
          .memory_budget = &node.memory_budget,
          .fan_outs = &node.fan_outs,
          .endpoint_kind = find_endpoint_kind(port_index)};
}

bool has_revoked_monitor(const ClientConnection& connection) {
  return connection.is_monitor() &&
         (connection.get_user() == nullptr ||
          !connection.get_user()->may_run(*connection.get_command_table().find_command("monitor")));
}

control::CopyAddress make_copy_address(const NodeContext& node, std::uint16_t port_index) {
  if (const EndpointKind kind = find_endpoint_kind(port_index); kind != EndpointKind::kNone)
    return {.host = node.self.client_host, .port = node.self.endpoint_ports.get_port(kind)};
  return {.host = node.self.client_host,
          .port = static_cast<std::uint16_t>(node.self.client_port + port_index)};
}

}  // namespace

ClientPort::ClientPort(Worker& worker, std::uint16_t port_index)
    : ClientPort(worker, port_index, std::make_unique<WorkerOffloadThread>(worker.get_loop())) {}

ClientPort::ClientPort(Worker& worker, std::uint16_t port_index,
                       std::unique_ptr<OffloadThread> offload_thread)
    : PortExecutor(make_executor_context(worker, port_index, *offload_thread),
                   make_copy_address(worker.get_node(), port_index), MonotonicClock::now()),
      worker_(worker),
      index_(port_index),
      offload_thread_(std::move(offload_thread)),
      listeners_(worker.get_loop(), worker.get_node().self.bind_host,
                 [this](control::ViewId view, io::FileDescriptor socket) {
                   is_endpoint() ? distribute_connection(std::move(socket))
                                 : accept_connection(view, std::move(socket));
                 }),
      deferred_work_hook_(worker.get_loop(), [this] { handle_deferred_work(); }),
      deferred_work_timer_(worker.get_loop(), [this] { deferred_work_hook_.schedule(); }),
      period_start_(MonotonicClock::now()) {
  if (is_endpoint()) get_subscriptions().share_counts(get_node().endpoint_subscribers);
}

ClientPort::~ClientPort() {
  routers_.clear();
  get_node().client_count -= connections_.size();
  connections_.clear();
  set_shard(nullptr);
  copy_.reset();
}

Status ClientPort::open_listener() {
  if (is_endpoint() && worker_.get_index() > 0) return {};
  return listeners_.set_port(control::kDirectView, get_self().port);
}

void ClientPort::update_listeners() {
  const bool is_in_first_block =
      index_ < control::get_port_block_size(get_node().self.client_port_count);
  std::array<std::uint16_t, control::kViewCount> ports{get_self().port};
  for (const control::SiteView& view : get_topology().site_views) {
    if (view.local_port_offset == 0) continue;
    if (is_in_first_block) {
      ports.at(view.id) = get_self().port + view.local_port_offset;
    } else {
      ports[control::kDirectView] = 0;  // This port has no copy, and another copy needs its number.
    }
  }
  for (control::ViewId view = 0; view < control::kViewCount; ++view) {
    if (const Status status = listeners_.set_port(view, ports[view]); !status) {
      log_error("{}", status.error().message);
    }
  }
  // The number of a closed port may become another's, to which its clients would be redirected in
  // vain while they keep their connections.
  if (std::exchange(view_ports_, ports) == ports) return;
  for (const auto& [id, connection] : connections_) {
    if (ports[connection->get_view()] == 0) connection->close_after_next_reply();
  }
}

void ClientPort::apply_assignment(const control::CopyAssignment* assignment) {
  if (copy_ && (assignment == nullptr || assignment->shard_id != find_shard()->get_id())) {
    log_info("shard {}: stopping the copy on port {}", find_shard()->get_id(), get_self().port);
    set_shard(nullptr);
    copy_.reset();
    handle_shard_change();
  }
  const control::CopyAddress& idle_address = get_topology().idle_address;
  if (get_self().port == idle_address.port) get_locator().set_self(idle_address);
  if (assignment == nullptr) return;
  if (copy_) {
    copy_->apply_assignment(*assignment);
  } else {
    log_info("shard {}: starting a copy on port {}", assignment->shard_id, get_self().port);
    // The new copy may be behind what an earlier copy has shown to these clients.
    for (const auto& [id, connection] : connections_) {
      if (has_had_copy_ && connection->is_read_only()) connection->close_after_replies();
    }
    has_had_copy_ = true;
    copy_ = std::make_unique<ShardCopy>(*this, *assignment);
    set_shard(&copy_->get_shard());
    // A shard without slots is new, and has had no clients.
    const control::ShardRoute* const route = get_topology().find_shard(assignment->shard_id);
    if (route != nullptr && !route->slots.empty())
      get_node().fan_outs.record_copy_start(MonotonicClock::now());
  }
  const control::ShardRoute* route = get_locator().find_route(std::nullopt);
  const control::CopyAddress* own_address =
      route ? route->find_copy(get_node().self.name) : nullptr;
  if (own_address != nullptr) get_locator().set_self(*own_address);
  update_listeners();
  get_locator().update_gateways();
  get_gateway().wake_blocked_clients();
  end_redirected_subscriptions();
}

bool ClientPort::redirects_subscriptions(const ClientConnection& connection) {
  return !get_locator().is_gateway(connection.get_view()) &&
         connection.get_library().needs_ended_subscriptions;
}

bool ClientPort::redirects_shard_channel(const ClientConnection& connection,
                                         std::string_view channel) {
  return !get_locator().is_gateway(connection.get_view()) &&
         connection.get_library().needs_closed_shard_subscriber &&
         !get_locator().may_forward(get_key_slot(channel), connection.get_view());
}

void ClientPort::end_redirected_subscriptions() {
  using enum SubscriptionKind;
  if (get_subscriptions().is_empty()) return;
  for (const auto& [id, connection] : connections_) {
    if (!connection->has_subscriptions() || get_locator().is_gateway(connection->get_view()))
      continue;
    // After a mere confirmation, ioredis would not subscribe again if it read an old topology.
    for (const std::string_view channel : connection->get_subscriptions(kShardChannel)) {
      if (redirects_shard_channel(*connection, channel)) connection->close_after_replies();
    }
    if (!redirects_subscriptions(*connection)) continue;
    for (const SubscriptionKind kind : {kShardChannel, kChannel, kPattern}) {
      while (!connection->get_subscriptions(kind).empty())
        unsubscribe(*connection, kind, *connection->get_subscriptions(kind).begin());
    }
    connection->wake();
  }
}

void ClientPort::apply_state(const SharedState& previous) {
  if (get_context().state.users != previous.users) apply_users();
  if (get_context().state.settings != previous.settings) apply_settings();
  if (get_topology().shard_index_by_slot != previous.topology->shard_index_by_slot ||
      get_topology().growing_shards != previous.topology->growing_shards) {
    unsubscribe_from_moved_channels();
  }
  is_endpoint() ? apply_endpoint_state(previous) : update_listeners();
  const std::size_t copy_count = std::max<std::size_t>(get_topology().local_copies.size(), 1);
  get_script_engine().set_max_source_bytes(
      std::max(kMinScriptSourceBytes,
               get_settings().max_memory_bytes / kMemoryBytesPerScriptByte / copy_count));
}

void ClientPort::apply_users() {
  get_primary_streams().apply_users();
  for (const auto& [id, connection] : connections_) {
    if (!connection->apply_users() || has_revoked_monitor(*connection))
      connection->close_after_replies();
  }
  schedule_retry_of_blocked_commands();
}

void ClientPort::confirm_users(std::uint64_t session_id, Duration timeout) {
  get_node().control_plane->confirm_topology(
      timeout, [post = make_session_poster(session_id)](bool is_confirmed) {
        post([is_confirmed](Session& session) { session.handle_confirmation(is_confirmed); });
      });
}

void ClientPort::confirm_fan_out(std::uint64_t session_id, const FanOutKey& key,
                                 shard::MoveId move_id) {
  const Duration age = MonotonicClock::now() - find_session(session_id)->get_info().created_at;
  get_node().control_plane->confirm_fan_out(
      {key.client_host, key.command, move_id, static_cast<std::uint64_t>(age / 1ms)},
      [post = make_session_poster(session_id), move_id](bool is_confirmed) {
        post([=](Session& session) {
          session.find_connection()->get_fan_out_guard().handle_confirmation(move_id, is_confirmed);
        });
      });
}

void ClientPort::deliver_message(const Message& message) {
  if (!get_context().users.has_lease(MonotonicClock::now())) [[unlikely]] {
    has_dropped_message_ = true;
    return;
  }
  get_subscriptions().deliver_message(message);
}

void ClientPort::close_subscribers() const {
  for (const auto& [id, connection] : connections_) {
    if (connection->has_subscriptions() || connection->is_monitor())
      connection->close_after_replies();
  }
}

EndpointStreams* ClientPort::find_endpoint_streams() { return &worker_.get_endpoint_streams(); }

Link* ClientPort::find_link(const std::string& node_name) {
  return get_worker().get_links().find_link(node_name, find_shard()->get_id());
}

// A port exists for as long as the loop of its worker runs tasks.
std::function<void(PortExecutor::SessionTask)> ClientPort::make_session_poster(
    std::uint64_t session_id) {
  return [this, session_id, mailbox = worker_.get_loop().get_mailbox()](SessionTask task) {
    mailbox->post([this, session_id, task = std::move(task)]() mutable {
      if (Session* session = find_session(session_id)) task(*session);
    });
  };
}

void ClientPort::run_short_task(std::function<void()> task) {
  get_node().short_task_pool.submit((2 * index_) + 1, std::move(task));
}

void ClientPort::record_redirection(std::uint64_t session_id, Slot slot) {
  if (WorkerShutdown* shutdown = worker_.find_shutdown())
    shutdown->get_redirections().record_redirection(session_id, slot, MonotonicClock::now());
}

// Connecting to every copy in advance keeps the handshakes out of a failover.
void ClientPort::prepare_links() {
  if (!copy_ || !get_gateway().has_clients()) return;
  const control::ShardRoute* const route = get_topology().find_shard(find_shard()->get_id());
  if (route == nullptr) return;
  for (const control::CopyAddress& copy : route->copies) find_link(copy.node_name);
}

void ClientPort::apply_settings() {
  for (const auto& [id, connection] : connections_) connection->refresh_input_limits();
  update_key_observer();
}

void ClientPort::tick(MonotonicTime now) {
  if (copy_) {
    copy_->tick(now);
    update_suspension_detector();
    get_feeds().tick(now);
  } else if (is_endpoint()) {
    update_endpoint();
  }
  get_gateway().set_overloaded(worker_.get_scheduler().is_overloaded());
  get_gateway().report_reply_limit();
  // The LoadShedder sees a waiting request only when it is woken.
  get_gateway().wake_room_waiters();
  for (const control::SiteView& view : get_topology().site_views) {
    if (get_locator().is_gateway(view.id)) view_usage_.record_service(view.id, now);
  }
  evict_slow_sessions(now);
  if (now - period_start_ >= kPeriodicWorkInterval) run_periodic_work(now);
}

void ClientPort::run_periodic_work(MonotonicTime now) {
  const std::uint64_t command_count =
      get_statistics().command_count -
      std::exchange(period_start_command_count_, get_statistics().command_count);
  commands_per_second_ = command_count / to_seconds(now - std::exchange(period_start_, now));
  get_hot_keys().advance_time(now);
  get_load_sampler().finish_window(get_hot_keys(), now);
  prepare_links();
  const bool has_user_lease = get_context().users.has_lease(now);
  // A node that is cut off does not learn of the changes of its clients' cached keys.
  if (std::exchange(had_user_lease_, has_user_lease) && !has_user_lease)
    get_tracking().handle_discontinuity();
  if (std::exchange(has_dropped_message_, false) || !has_user_lease) {
    close_subscribers();
    schedule_retry_of_blocked_commands();
  }
  if (misses_messages()) close_subscribers();
  update_key_observer();
  if (get_settings().idle_timeout > Duration::zero()) close_idle_connections(now);
  free_idle_buffers(now);
  listeners_.retry_failed_ports();
}

void ClientPort::close_idle_connections(MonotonicTime now) {
  for (const auto& [id, connection] : connections_) {
    if (connection->measure_idle_time(now) > get_settings().idle_timeout &&
        connection->can_execute() && !connection->has_forwarded_request() &&
        !connection->is_waiting() && !connection->is_monitor() &&
        connection->get_output().get_gate().is_empty() && !connection->has_subscriptions() &&
        !get_pause().is_active()) {
      connection->close_after_input();
    }
  }
}

// Several calls visit each session, because a forwarded one has to wait for its gateway's call.
void ClientPort::free_idle_buffers(MonotonicTime now) {
  for (const auto& [id, session] : get_sessions()) {
    const Duration idle_duration = now - session->get_last_request_time();
    if (idle_duration >= 1s && idle_duration < 5s) session->free_empty_buffers();
  }
}

void ClientPort::evict_slow_sessions(MonotonicTime now, std::uint64_t needed_bytes) {
  const MemoryBudget& budget = get_node().memory_budget;
  std::int64_t missing_bytes =
      static_cast<std::int64_t>(needed_bytes) - budget.get_available_bytes(MemoryUse::kRead);
  if (missing_bytes <= 0) return;
  const bool is_urgent = needed_bytes > 0 || budget.needs_lent_memory();
  std::multimap<std::pair<bool, std::size_t>, Session*, std::greater<>> candidates;
  for (const auto& [id, session] : get_sessions()) {
    if (session->get_reserved_bytes() == 0) continue;
    const bool is_protected = session->holds_removed_data();
    const bool is_stalled =
        session->check_stall(now, is_protected ? ClientConnection::kOutputStallTimeout
                                               : BufferAccount::kStallTimeoutAtLimit);
    if (session->is_slow(now) && (is_stalled || (is_urgent && !is_protected))) {
      candidates.emplace(std::pair(is_stalled, session->get_reserved_bytes()), session);
    }
  }
  for (const auto& [rank, session] : candidates) {
    if (missing_bytes <= 0) break;
    missing_bytes -= static_cast<std::int64_t>(session->get_reserved_bytes());
    session->get_executor().get_reply_guard().abandon_replies();
    session->abort_at_limit(fmt::format("its {} buffered bytes {}, and the node is at max_memory",
                                        session->get_reserved_bytes(),
                                        rank.first ? "do not move" : "move too slowly"));
  }
}

void ClientPort::close_sessions_after_next_reply() {
  listeners_.close_all();
  routers_.clear();  // They resume their sessions elsewhere.
  for (const auto& [id, connection] : connections_) connection->close_after_next_reply();
}

void ClientPort::close_sessions() {
  resume_clients();
  for (const auto& [id, connection] : connections_) connection->close_after_input();
}

void ClientPort::handle_shard_change() {
  unsubscribe_from_moved_channels();
  schedule_retry_of_blocked_commands();
}

void ClientPort::accept_connection(control::ViewId view, io::FileDescriptor socket) {
  NodeContext& node = get_node();
  const std::uint64_t max_clients = node.configuration.server.max_clients;
  const std::uint64_t client_count = ++node.client_count;
  if (client_count > max_clients + get_max_overflow_count(max_clients)) {
    --node.client_count;
    ++get_statistics().rejected_connection_count;
    const std::string reply = fmt::format("-{}\r\n", kMaxClientsError);
    if (!node.client_tls) send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
    return;
  }
  if (client_count <= max_clients) ++get_statistics().accepted_connection_count;
  const std::uint64_t id = allocate_session_id();
  std::string address = io::format_endpoint(io::get_remote_endpoint(socket.get()));
  const io::Endpoint local_address =
      is_endpoint() ? io::get_local_endpoint(socket.get()) : io::Endpoint();
  auto connection = std::make_unique<ClientConnection>(*this, id, [&](io::StreamHandler& handler) {
    return std::make_unique<ClientSocket>(worker_.get_exchange(), id, std::move(socket), handler,
                                          io::StreamOptions{.tls = node.client_tls},
                                          /*may_lend=*/!is_endpoint());
  });
  connection->get_info().address = std::move(address);
  connection->set_view(view);
  if (view != control::kDirectView) connection->use_gateway();
  if (is_endpoint()) prepare_endpoint_connection(*connection, local_address);
  if (client_count > max_clients) connection->require_operator(worker_.get_loop());
  register_connection(std::move(connection));
}

ClientConnection& ClientPort::register_connection(std::unique_ptr<ClientConnection> connection) {
  // Until a confirmation, a password that is set later could not be told from one that was missed.
  if (connection->get_user() != nullptr)
    get_node().control_plane->confirm_topology({}, [](bool) {});
  return insert_connection(std::move(connection));
}

ClientConnection& ClientPort::insert_connection(std::unique_ptr<ClientConnection> connection) {
  count_client(connection->get_view());
  const std::uint64_t id = connection->get_id();
  return *connections_.emplace_hint(connections_.end(), id, std::move(connection))->second;
}

// The other nodes must know of a substitute's clients before the copy in their site returns.
void ClientPort::count_client(control::ViewId view) {
  const MonotonicTime now = MonotonicClock::now();
  const std::uint32_t previous_mask = view_usage_.get_used_view_mask(now);
  view_usage_.add_client(view);
  const control::SiteView* const site_view = get_topology().find_site_view(view);
  if (!copy_ || site_view == nullptr || site_view->site == get_node().self.site) return;
  if (get_locator().is_gateway(view)) view_usage_.record_service(view, now);
  if (view_usage_.get_used_view_mask(now) != previous_mask) {
    get_node().control_plane->report_copies({copy_->get_status()});
  }
}

void ClientPort::destroy_connection(std::uint64_t id) {
  if (!connections_.contains(id)) return;
  if (is_endpoint()) get_node().placement->remove_connection(id);
  erase_connection(id);
  --get_node().client_count;
}

void ClientPort::erase_connection(std::uint64_t id) {
  view_usage_.remove_client(connections_.at(id)->get_view());
  connections_.erase(id);
}

void ClientPort::schedule_connection_destruction(std::uint64_t id) {
  aborted_connection_ids_.push_back(id);
  deferred_work_hook_.schedule();
}

void ClientPort::handle_deferred_work() {
  for (const std::uint64_t id : std::exchange(aborted_connection_ids_, {})) destroy_connection(id);
  run_deferred_work();
}

void ClientPort::reset_statistics() {
  PortStatistics& statistics = get_statistics();
  statistics = {.commands = std::vector<CommandStatistics>(statistics.commands.size())};
  period_start_command_count_ = 0;
  if (!copy_) return;
  const store::DatabaseStatistics& database = copy_->get_committed_statistics().database;
  statistics.expired_key_count_at_reset = database.expired_key_count;
  statistics.expired_field_count_at_reset = database.expired_field_count;
}

}  // namespace keelkv::server
