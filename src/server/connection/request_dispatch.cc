// The path of one request through a ClientConnection: its checks, its channel and its reply.
#include "commands/argument_parsing.h"
#include "commands/slot_scope.h"
#include "server/connection/client_connection.h"
#include "server/endpoint/endpoint_channel.h"
#include "server/endpoint/routed_session.h"
#include "server/forwarding/blocking_timeout.h"
#include "server/forwarding/gateway_client.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;
using enum RequestState;

namespace {

// A session handler cannot leave the worker, so its arguments are limited instead.
constexpr std::size_t kMaxSubscriptionArgumentCount = 250'000;
constexpr std::size_t kMaxSessionArgumentCount = 20'000;
constexpr std::size_t kMaxUntimedBytes = 4 * kKiB;

std::size_t get_max_argument_count(const CommandSpec& session_command) {
  if (session_command.has_flag(kHasToken)) return SIZE_MAX;
  return session_command.has_flag(commands::kPubSub) ? kMaxSubscriptionArgumentCount
                                                     : kMaxSessionArgumentCount;
}

bool has_unlisted_new_shard(const control::Topology& topology) {
  return std::ranges::any_of(topology.growing_shards,
                             [&](ShardId id) { return topology.find_shard(id)->slots.empty(); });
}

}  // namespace

bool ClientConnection::execute_request(ClientRequest& request, MonotonicTime& now) {
  if (resume_request(request)) [[unlikely]] {
    return true;
  }
  if (tracker_ && request.spec != nullptr) [[unlikely]] {
    tracker_->begin_request(*request.spec, request.arguments);
  }
  if (!is_waiting()) [[likely]] {
    fan_out_guard_.begin_request();
    if (request.spec != nullptr && request.spec->has_flag(commands::kBlocking) && !channel_)
      resend_guard_.begin_blocking_command(request);
    if (request.spec != nullptr && is_audited(*request.spec)) [[unlikely]] {
      begin_audit(request);
    }
  }
  is_awaiting_lease_ = false;
  const std::size_t reply_begin = begin_attempt(request.spec, now);
  const Dispatch dispatch = dispatch_request(request);
  // Reading the clock would be a large part of the cost of forwarding a small request.
  if (dispatch != Dispatch::kForwarded || request.bytes.size() > kMaxUntimedBytes ||
      request.spec->has_flag(kExecutesQueue))
    now = get_port_executor().read_clock();
  if (!end_attempt(request, dispatch, reply_begin, now, [&] { finish_request(reply_begin); }))
    return false;
  if (dispatch == Dispatch::kForwarded) channel_->start_request(request, now);
  return true;
}

// Only the connection with the client's socket logs, so a forwarded request is logged once.
void ClientConnection::begin_audit(const ClientRequest& request) {
  AuditRecord& record = get_audit_record();
  if (routed_session_ != nullptr &&
      (routed_session_->is_resend() || !routed_session_->is_restored()))
    record.mark_as_resend();
  if (const CommandQueue* const queue = find_executed_queue(*request.spec)) {
    for (const QueuedCommand& command : queue->commands) {
      if (command.spec->is_audited)
        record.add_command(*command.spec, command.arguments.get(), "multi");
    }
    return;
  }
  const CommandSpec& spec = *request.spec;
  // Without its argument RESET, ACL LOG is a query.
  if (spec.name == "acl|log" && !commands::is_keyword(request.arguments.back(), "reset")) return;
  record.add_command(spec, request.arguments);
  // Another error can precede the check of the permissions.
  if (get_user() != nullptr && !get_user()->may_run(spec)) record.mark_as_unauthorized();
  // A restore or an import sends these for each slot.
  if (spec.name.starts_with("migration|")) record.skip_if_repeated(&last_migration_command_);
}

[[gnu::always_inline]] inline Dispatch ClientConnection::dispatch_request(ClientRequest& request) {
  if (routed_session_ != nullptr) {
    if (const auto dispatch = routed_session_->check_request(request)) return *dispatch;
  }
  if (request.spec == nullptr) [[unlikely]] {
    return refuse_request(
        make_rejection(get_command_table().describe_rejection(request.arguments)));
  }
  const CommandSpec& spec = *request.spec;
  if (const auto dispatch = check_client(request)) return *dispatch;
  if (const auto dispatch = check_keys(request)) return *dispatch;
  if (find_command_queue() != nullptr) [[unlikely]] {
    if (!spec.has_flag(kNotQueued)) return queue_command(request);
    if (const auto dispatch = check_publishing_block(spec)) return *dispatch;
  }
  if (!channel_ || !channel_->accepts_request(spec)) return execute_locally(request);
  get_executor().get_reply_guard().begin_request(request);
  return channel_->submit_request(request);
}

[[gnu::always_inline]] inline std::optional<Dispatch> ClientConnection::check_client(
    const ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  if (const auto dispatch = check_abandoned_pop(spec)) return dispatch;
  if (channel_ && channel_->must_wait(request)) {
    if (spec.has_keys()) mark_key_use();
    return postpone_request();  // The forwarded requests have their own timeouts.
  }
  if (spec.has_flag(kExecutesQueue)) [[unlikely]] {
    begin_block();
  }
  if (const auto dispatch = check_users(request)) [[unlikely]] {
    // Stock clients renew their subscriptions only after a disconnection.
    if (dispatch == Dispatch::kRefused && (spec.name == "subscribe" || spec.name == "psubscribe"))
      close_after_replies();
    return dispatch;
  }
  if (get_user() == nullptr || !get_user()->is_unrestricted() ||
      get_user()->has_write_requirement() || has_subscriptions()) [[unlikely]] {
    if (const auto dispatch = check_restrictions(request)) return dispatch;
  }
  return check_pause(spec);
}

std::optional<Dispatch> ClientConnection::check_restrictions(const ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  if (const auto error = check_permissions(spec, request.arguments))
    return refuse_request(make_rejection(*error));
  if (!has_subscriptions() || get_reply().is_resp3() || spec.has_flag(kAllowSubscribed)) {
    const auto error = get_user() == nullptr ? std::nullopt : check_write_requirements(spec);
    return error ? std::optional(refuse_request(make_rejection(*error))) : std::nullopt;
  }
  return refuse_request(make_rejection(
      fmt::format("ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / "
                  "RESET are allowed in this context",
                  spec.name)));
}

// Clients send commands without keys, such as SCRIPT LOAD, by themselves. A gateway checks its own
// clients, because the primary has lost their watches after a change of stream.
std::optional<std::string> ClientConnection::check_write_requirements(const CommandSpec& spec) {
  const CommandQueue* const queue = find_command_queue();
  if (!get_user()->has_write_requirement() ||
      (queue != nullptr && (!spec.has_flag(kExecutesQueue) || queue->has_rejected_command))) {
    return std::nullopt;
  }
  const auto writes_keys = [](const CommandSpec& command) {
    return command.handler != nullptr && command.has_keys() && command.may_write();
  };
  if (queue == nullptr ? !writes_keys(spec)
                       : std::ranges::none_of(queue->commands, [&](const QueuedCommand& command) {
                           return writes_keys(*command.spec);
                         })) {
    return std::nullopt;
  }
  if (get_user()->requires_token() && (queue == nullptr || (queue->flags & kHasToken) == 0))
    return fmt::format("NOPERM User {} must send each write with IDEMPOTENT", get_user_name());
  if (get_user()->requires_watch() && queue != nullptr && get_watches().is_empty()) {
    return fmt::format("NOPERM User {} must send WATCH on the connection of each transaction",
                       get_user_name());
  }
  return std::nullopt;
}

[[gnu::always_inline]] inline std::optional<Dispatch> ClientConnection::check_keys(
    ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  if (!locate_request(request)) [[unlikely]] {
    if (endpoint_channel_ == nullptr) return refuse_request(make_rejection(kCrossSlotError));
    request.has_several_slots = true;
  }
  if (request.slot) {
    mark_key_use();
    last_slot_ = *request.slot;
    if (is_redirected_) [[unlikely]] {
      is_redirected_ = get_port_executor().get_successor().has_value();
      if (is_redirected_) return refuse_request(make_successor_redirection());
    }
  }
  if (spec.has_flag(commands::kChannelKeys) && request.slot && endpoint_channel_ == nullptr &&
      !get_locator().serves_channels(*request.slot, get_view())) [[unlikely]] {
    return refuse_request(make_redirection(request.slot));
  }
  if (spec.handler == nullptr && request.arguments.size() > get_max_argument_count(spec))
      [[unlikely]] {
    return refuse_request(
        make_rejection(fmt::format("ERR '{}' has {} arguments, the limit is {}", spec.name,
                                   request.arguments.size(), get_max_argument_count(spec))));
  }
  if (request.slot && !spec.has_flag(kHasToken)) [[likely]] {
    const bool is_script = (spec.categories & commands::kScriptingCategory) != 0;
    if (!is_script || endpoint_channel_ == nullptr) return std::nullopt;
  }
  return check_moves(request);
}

std::optional<Dispatch> ClientConnection::check_moves(ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  if (commands::is_scoped_request(spec)) [[unlikely]] {
    return refuse_request(
        make_rejection(fmt::format("ERR only an endpoint may send '{}' to a shard", spec.name)));
  }
  if (endpoint_channel_ != nullptr) return dispatch_cluster_command(request);
  const ShardScope scope = find_scope(request);
  if (scope.is_empty() && spec.has_flag(kHasToken | kExecutesQueue)) return std::nullopt;
  // Slots can move while an earlier request blocks, so the check below must follow its reply.
  if (gateway_client_ && !scope.keyspace_command.empty() && gateway_client_->has_blocking_request())
    return postpone_request();
  if (const auto dispatch = fan_out_guard_.check_request(spec, scope)) return dispatch;
  if (scope.is_empty() || (find_command_queue() != nullptr && !spec.has_flag(kExecutesQueue)))
    return std::nullopt;
  if (gateway_client_) {
    if (!gateway_client_->try_set_move_check(record_move_check())) return postpone_request();
  } else if (has_missed_move(scope)) {
    return fan_out_guard_.report_missed_move();
  }
  return std::nullopt;
}

// The command is counted when EXEC runs it.
Dispatch ClientConnection::queue_command(const ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  CommandQueue& queue = get_command_queue();
  if (spec.has_flag(commands::kNoMulti)) {
    return refuse_request(make_rejection(
        fmt::format("ERR Command '{}' not allowed inside a transaction", spec.name)));
  }
  if (const std::size_t max_bytes = get_port_executor().get_settings().max_request_bytes;
      queue.memory_bytes > max_bytes) {
    return refuse_request(
        make_rejection(fmt::format("ERR transaction exceeds {} bytes", max_bytes)));
  }
  // Clients expect the redirection in the reply to the first command with a key.
  if (gateway_client_) {
    if (request.slot && !get_locator().may_forward(request.slot, get_view()))
      return refuse_request(make_redirection(request.slot));
  } else if (!channel_ && request.slot && !spec.has_flag(commands::kChannelKeys)) {
    ShardExecutor& executor = get_executor();
    if (const auto dispatch =
            executor.check_admission(executor.make_operation(spec.flags, request.slot))) {
      queue.has_rejected_command |= dispatch == Dispatch::kRefused;
      return *dispatch;
    }
  }
  queue.add_command(spec, request.arguments, request.slot);
  queue.has_several_slots |= request.has_several_slots;
  get_reply().write_raw("+QUEUED\r\n");
  return Dispatch::kQueued;
}

[[gnu::always_inline]] inline Dispatch ClientConnection::execute_locally(
    const ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  if (spec.handler == nullptr || get_port_executor().get_role() != shard::Role::kPrimary)
      [[unlikely]] {
    if (const auto dispatch = check_lease(request)) {
      is_awaiting_lease_ = dispatch == Dispatch::kWaiting;
      return *dispatch;
    }
    if (spec.handler == nullptr && spec.has_flag(commands::kPublishes) && follows_failed_write())
      return refuse_request(publish_guard_.get_publish_failure());
    if (get_port_executor().is_endpoint() && !get_port_executor().prepare_feeds(get_id(), request))
      return postpone_request();
  }
  return get_executor().submit_request(request);
}

std::optional<Dispatch> ClientConnection::check_lease(const ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  PortExecutor& port = get_port_executor();
  const CommandQueue* const queue = find_executed_queue(spec);
  const std::uint32_t flags = queue ? queue->flags : spec.flags;
  const bool is_replica_read =
      port.get_role() == shard::Role::kReplica &&
      (queue ? get_executor().needs_keyspace(*queue) : spec.handler != nullptr) &&
      (is_read_only() || !(queue ? queue->slot.has_value() : spec.has_keys()));
  const bool shows_protected_state = (queue ? !get_executor().needs_keyspace(*queue)
                                            : spec.handler == nullptr && shows_node_state(spec)) &&
                                     !get_authorization().may_diagnose_unconfirmed();
  if ((flags & kNeedsConfirmation) != 0 ||
      (!is_replica_read && !shows_protected_state &&
       (flags & (commands::kPublishes | commands::kAdmin)) == 0 && !lists_shards(spec))) {
    return std::nullopt;
  }
  // The scheduler refreshes no time for a session that only forwards.
  if (gateway_client_ && spec.handler == nullptr) port.refresh_shard_time();
  shard::TimeWait& time_wait = get_output().get_gate().get_time_wait();
  // The announcement of such a shard does not wait for this node's lease; see ShardAnnouncer.
  const bool may_omit_shard = lists_shards(spec) && has_unlisted_new_shard(port.get_topology());
  if (may_omit_shard) time_wait.record_arrival_time(port.read_clock());
  const std::optional<MonotonicTime> min_time =
      may_omit_shard ? time_wait.find_arrival_time() : get_executor().await_min_lease_time();
  if (!min_time) return Dispatch::kWaiting;
  if (port.get_context().users.get_confirmed_time() >= *min_time) return std::nullopt;
  time_wait.record_arrival_time(port.read_clock());
  const MonotonicTime deadline =
      *time_wait.find_arrival_time() + SuspensionDetector::kVerificationTimeout;
  if (port.read_clock() >= deadline)
    return refuse_request(make_unconfirmed_users_failure(request.slot));
  enter_state(kAuthorizing);
  port.confirm_users(get_id(), deadline - port.read_clock());
  return Dispatch::kWaiting;
}

void ClientConnection::begin_block() {
  const CommandQueue* const queue = find_command_queue();
  is_writing_block_ = queue != nullptr && (queue->flags & kWriteFlags) != 0;
  // No error of an endpoint makes a client resend a block.
  if (endpoint_channel_ == nullptr) resend_guard_.begin_block();
}

bool ClientConnection::prepare_shedding(const CommandSpec& spec, Arguments arguments) {
  // A gateway holds a refusal until the earlier requests have their replies.
  if (channel_ && channel_->get_buffered_bytes() > 2 * kMaxForwardedRequestBytes) return false;
  if (tracker_) tracker_->begin_request(spec, arguments);
  if (spec.has_flag(kExecutesQueue)) begin_block();
  return true;
}

bool ClientConnection::try_reroute_request(shard::Admission /*admission*/) {
  if (!gateway_client_) return false;
  gateway_client_->forbid_local_read();
  wake();
  return true;
}

// --- The reply ---

void ClientConnection::finish_request(std::size_t reply_begin) {
  finish_audit(reply_begin);
  end_execution();
  const std::unique_ptr<Failure> failure = get_executor().get_environment().take_failure();
  if (failure || get_reply().has_error_at(reply_begin)) [[unlikely]] {
    handle_error_reply(failure.get(), reply_begin);
  }
  if (resend_guard_.guards_request()) [[unlikely]] {
    resend_guard_.finish_request(failure.get(), reply_begin);
  }
  if (routed_session_ != nullptr) routed_session_->finish_request(failure.get(), reply_begin);
  if (get_output().get_mode() != ReplyMode::kOn) [[unlikely]] {
    discard_muted_reply(reply_begin);
    if (get_request_state() == kIdle) get_output().advance_mode();
  }
  pending_requests_.hold_local_reply(reply_begin);
  if (tracker_) [[unlikely]] {
    if (get_request_state() == kIdle) tracker_->finish_request(reply_begin);
    if (is_blocked()) tracker_->handle_blocking();
  }
  if (routed_session_ != nullptr) routed_session_->record_request();
}

void ClientConnection::handle_error_reply(const Failure* failure, std::size_t reply_begin) {
  if (failure != nullptr && get_last_command() != nullptr) {
    const bool is_block = get_last_command()->has_flag(kExecutesQueue);
    const bool may_write = is_block ? is_writing_block_ : get_last_command()->has_flag(kWriteFlags);
    // Like Outcome::kBehindFailedWrite, a gateway's own refusal of a block is no further failure.
    if (may_write && !(channel_ && is_block && failure->repeats_earlier_failure))
      record_write_failure(*failure);
    if (endpoint_channel_ != nullptr) endpoint_channel_->record_own_reply();
  }
  if (find_command_queue() != nullptr && endpoint_channel_ == nullptr)
    resend_guard_.handle_queuing_error(failure, reply_begin);
}

bool ClientConnection::record_write_failure(const Failure& failure) {
  return publish_guard_.record_failure(failure, get_input().get_total_bytes());
}

void ClientConnection::write_failed_reply(const shard::FailedReply& reply, std::string& output) {
  const Failure failure = describe_failed_reply(reply);
  if (reply.is_write) record_write_failure(failure);
  resp::ReplyWriter writer(output, get_reply().get_protocol());
  resend_guard_.write_reply(reply.kind, failure, writer);
}

Failure ClientConnection::make_unconfirmed_users_failure(std::optional<Slot> slot) const {
  if (endpoint_channel_ != nullptr) return Session::make_unconfirmed_users_failure(slot);
  Failure failure = get_locator().make_refusal(slot, get_view());
  return failure.outcome == Outcome::kMoved ? failure
                                            : Session::make_unconfirmed_users_failure(slot);
}

void ClientConnection::report_script_reads(const ScriptReads& reads) {
  tracker_->add_script_writes(reads, /*request_index=*/0);
  if (tracker_->is_request_cached()) tracker_->add_script_reads(reads, /*may_have_changed=*/false);
}

void ClientConnection::handle_repeated_blocking() {
  if (tracker_) tracker_->handle_blocking();
}

// On the primary, the requests of a gateway's client arrive again through a forwarded client.
// An endpoint's monitors get the requests from the primaries.
bool ClientConnection::is_monitored() const {
  return !channel_ || (gateway_client_ && get_port_executor().get_role() != shard::Role::kPrimary);
}

Failure ClientConnection::make_successor_redirection() {
  get_port_executor().record_redirection(get_id(), last_slot_);
  const io::Endpoint& successor = *get_port_executor().get_successor();
  return {Outcome::kMoved,
          fmt::format("MOVED {} {}:{}", last_slot_, successor.host, successor.port), last_slot_};
}

void ClientConnection::redirect_blocked_request() {
  if (get_info().is_routed) return;
  unblock(endpoint_channel_->has_long_timed_pop() ? make_rejection(kInterruptedPopError)
                                                  : make_successor_redirection());
}

void ClientConnection::unblock(std::optional<Failure> failure) {
  channel_ ? channel_->unblock(std::move(failure)) : get_executor().unblock(std::move(failure));
}

}  // namespace keelkv::server
