#include "server/client_port.h"

#include <sys/socket.h>

#include "base/logging.h"

namespace keelkv::server {
namespace {

constexpr Duration kPeriodicWorkInterval = 1s;

// Prefers a reachable copy to a failed primary: it holds the request until the election is over.
const control::Endpoint* select_reachable_copy(const control::ShardRoute& route) {
  if (route.get_primary().is_reachable) return &route.get_primary();
  const auto copy = std::ranges::find_if(route.copies, &control::Endpoint::is_serving);
  return copy == route.copies.end() ? &route.get_primary() : &*copy;
}

}  // namespace

ClientPort::ClientPort(Worker& worker, std::uint16_t port_index)
    : worker_(worker),
      hot_keys_(MonotonicClock::now()),
      pause_timer_(worker.get_loop(), [this] { resume_clients(); }),
      self_{.host = worker.get_node().self.client_host,
            .port = static_cast<std::uint16_t>(worker.get_node().self.client_port + port_index)},
      deferred_work_hook_(worker.get_loop(), [this] { run_deferred_work(); }),
      period_start_(MonotonicClock::now()) {
  reset_statistics();
}

ClientPort::~ClientPort() {
  get_node().client_count -= sessions_.size();
  sessions_.clear();
  copy_.reset();
}

Status ClientPort::open_listener() {
  auto listener = io::Listener::open(worker_.get_loop(), {get_node().self.bind_host, self_.port},
                                     std::bind_front(&ClientPort::accept_connection, this));
  if (!listener) {
    listener_problem_ = listener.error().message;
    return std::unexpected(listener.error());
  }
  listener_ = *std::move(listener);
  listener_problem_.clear();
  return {};
}

void ClientPort::apply_assignment(const control::CopyAssignment* assignment) {
  if (copy_ && (assignment == nullptr || assignment->shard_id != find_shard()->get_id())) {
    log_info("shard {}: stopping the copy on port {}", find_shard()->get_id(), self_.port);
    copy_.reset();
    watches_.invalidate_all_keys();
    handle_shard_change();
  }
  if (self_.port == get_topology().idle_endpoint.port) self_ = get_topology().idle_endpoint;
  if (assignment == nullptr) return;
  if (copy_) {
    copy_->apply_assignment(*assignment);
  } else {
    log_info("shard {}: starting a copy on port {}", assignment->shard_id, self_.port);
    // The new copy may be behind what an earlier copy has shown to these clients.
    for (const auto& [id, session] : sessions_) {
      if (has_had_copy_ && session->is_read_only()) session->close_after_replies();
    }
    has_had_copy_ = true;
    copy_ = std::make_unique<ShardCopy>(*this, *assignment);
    update_key_observer();
  }
  const control::ShardRoute* route = find_route(std::nullopt);
  const control::Endpoint* own_endpoint = route ? route->find_copy(get_node().self.name) : nullptr;
  if (own_endpoint != nullptr) self_ = *own_endpoint;
}

void ClientPort::apply_users(bool must_authenticate_again) {
  for (const auto& [id, session] : sessions_) session->refresh_user(must_authenticate_again);
}

void ClientPort::apply_settings() {
  for (const auto& [id, session] : sessions_) session->refresh_input_limits();
  update_key_observer();
}

void ClientPort::tick(MonotonicTime now) {
  if (copy_) copy_->tick(now);
  if (now - period_start_ >= kPeriodicWorkInterval) run_periodic_work(now);
}

void ClientPort::run_periodic_work(MonotonicTime now) {
  const std::uint64_t command_count =
      statistics_.command_count -
      std::exchange(period_start_command_count_, statistics_.command_count);
  commands_per_second_ = command_count / to_seconds(now - std::exchange(period_start_, now));
  hot_keys_.advance_time(now);
  update_key_observer();
  if (get_settings().idle_timeout > Duration::zero()) close_idle_sessions(now);
  if (!listener_ && !is_closing_ && open_listener()) log_info("listening on port {}", self_.port);
}

void ClientPort::close_idle_sessions(MonotonicTime now) {
  for (const auto& [id, session] : sessions_) {
    if (now - session->get_last_request_time() > get_settings().idle_timeout &&
        session->can_execute() && !session->has_subscriptions() && !has_client_pause()) {
      session->close_after_input();
    }
  }
}

void ClientPort::close_sessions() {
  is_closing_ = true;
  listener_.reset();
  resume_clients();
  for (const auto& [id, session] : sessions_) session->close_after_input();
}

void ClientPort::handle_shard_change() {
  unsubscribe_from_moved_channels();
  must_serve_all_blocked_ = true;
  deferred_work_hook_.schedule();
}

const control::ShardRoute* ClientPort::find_route(std::optional<Slot> slot) const {
  const shard::Shard* const shard = find_shard();
  if (shard != nullptr && (!slot || owns_slot(*slot))) {
    return get_topology().find_shard(shard->get_id());
  }
  if (!slot) return nullptr;
  const std::optional<ShardId> new_owner =
      shard == nullptr ? std::nullopt : shard->get_slot_ownership().find_new_owner(*slot);
  const control::ShardRoute* route = new_owner ? get_topology().find_shard(*new_owner) : nullptr;
  return route != nullptr ? route : get_topology().find_slot_owner(*slot);
}

const control::Endpoint* ClientPort::find_redirection_target(std::optional<Slot> slot) const {
  const control::ShardRoute* const route = find_route(slot);
  if (route == nullptr) return nullptr;
  const shard::Shard* const shard = find_shard();
  const bool is_own_shard = shard != nullptr && route->id == shard->get_id();
  // The log knows this shard's primary sooner than the Topology does.
  const control::Endpoint* target =
      is_own_shard ? route->find_copy(shard->get_primary_node()) : nullptr;
  if (target == nullptr && slot && !route->has_reachable_copy_besides(get_node().self.name)) {
    target = &route->get_primary();  // This node may be the isolated one, and the client not.
  } else if (!is_own_shard) {
    target = select_reachable_copy(*route);
  }
  return target != nullptr && target->cluster_node_id != self_.cluster_node_id ? target : nullptr;
}

std::string ClientPort::describe_refusal(std::optional<Slot> slot) const {
  if (const control::Endpoint* target = find_redirection_target(slot)) {
    return slot ? fmt::format("MOVED {} {}:{}", *slot, target->host, target->port)
                : std::string(kReadOnlyError);
  }
  if (!get_topology().is_initialized) return std::string(kUninitializedError);
  if (find_route(slot) == nullptr) {
    return slot ? "CLUSTERDOWN Hash slot not served" : "CLUSTERDOWN This port has no shard";
  }
  return fmt::format("CLUSTERDOWN Shard {} has no primary that can commit; nothing was executed",
                     find_route(slot)->id);
}

void ClientPort::accept_connection(io::FileDescriptor socket) {
  NodeContext& node = get_node();
  if (node.client_count++ >= node.configuration.server.max_clients) {
    --node.client_count;
    ++statistics_.rejected_connection_count;
    constexpr std::string_view kReply = "-ERR max number of clients reached\r\n";
    if (!node.client_tls) send(socket.get(), kReply.data(), kReply.size(), MSG_NOSIGNAL);
    return;
  }
  ++statistics_.accepted_connection_count;
  const std::uint64_t id = node.next_client_id++;
  std::string address = io::format_endpoint(io::get_remote_endpoint(socket.get()));
  auto session = std::make_unique<Session>(*this, id, std::move(socket));
  session->get_info().address = std::move(address);
  sessions_.emplace_hint(sessions_.end(), id, std::move(session));
}

Session* ClientPort::find_session(std::uint64_t id) const {
  const auto entry = sessions_.find(id);
  return entry == sessions_.end() ? nullptr : entry->second.get();
}

void ClientPort::destroy_session(std::uint64_t id) {
  get_node().client_count -= sessions_.erase(id);
}

void ClientPort::schedule_session_destruction(std::uint64_t id) {
  aborted_session_ids_.push_back(id);
  deferred_work_hook_.schedule();
}

void ClientPort::run_deferred_work() {
  for (const std::uint64_t id : std::exchange(aborted_session_ids_, {})) destroy_session(id);
  if (std::exchange(must_serve_all_blocked_, false)) blocked_sessions_.serve_all_sessions();
  serve_blocked_sessions();
}

void ClientPort::pause_clients(Duration duration, bool pauses_reads) {
  MonotonicTime deadline = MonotonicClock::now() + duration;
  if (has_client_pause()) deadline = std::max(deadline, pause_timer_.get_deadline());
  are_reads_paused_ |= pauses_reads;
  pause_timer_.start_at(deadline);
}

void ClientPort::resume_clients() {
  pause_timer_.cancel();
  are_reads_paused_ = false;
  for (const auto& [id, session] : sessions_) {
    if (session->is_request_deferred()) session->wake();
  }
}

std::size_t ClientPort::count_paused_sessions() const {
  if (!has_client_pause()) return 0;
  return std::ranges::count_if(
      sessions_, [](const auto& entry) { return entry.second->is_request_deferred(); });
}

void ClientPort::update_key_observer() {
  if (!copy_) return;
  const bool needs_expiry_events =
      get_settings().commands.enabled_event_classes != 0 && !subscriptions_.is_empty();
  const bool is_needed =
      needs_expiry_events || !watches_.is_empty() || !blocked_sessions_.is_empty();
  copy_->get_shard().set_key_observer(is_needed ? this : nullptr);
}

void ClientPort::on_key_changed(std::string_view name) {
  if (!watches_.is_empty()) watches_.invalidate_key(name);
  if (blocked_sessions_.is_empty()) return;
  blocked_sessions_.mark_key_ready(name);
  // The change may come from the log or from expiry instead of a request.
  if (blocked_sessions_.has_ready_keys()) deferred_work_hook_.schedule();
}

void ClientPort::on_all_keys_changed() {
  watches_.invalidate_existing_keys();
  must_serve_all_blocked_ = true;
  deferred_work_hook_.schedule();
}

void ClientPort::reset_statistics() {
  statistics_ = {.commands =
                     std::vector<CommandStatistics>(get_node().commands.get_commands().size())};
  period_start_command_count_ = 0;
  if (!copy_) return;
  const store::DatabaseStatistics& database = copy_->get_committed_statistics().database;
  statistics_.expired_key_count_at_reset = database.expired_key_count;
  statistics_.expired_field_count_at_reset = database.expired_field_count;
}

void ClientPort::record_failure(const commands::CommandSpec& spec, std::string_view reply) {
  ++statistics_.commands[spec.index].failed_count;
  statistics_.record_error(reply.substr(1));
}

}  // namespace keelkv::server
