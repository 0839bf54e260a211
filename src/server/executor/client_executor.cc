#include "server/executor/client_executor.h"

#include "commands/command_error.h"
#include "commands/log_space.h"
#include "server/fan_out_registry.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;
using enum RequestState;

namespace {

// A session handler cannot leave the worker, so its arguments are limited instead.
constexpr std::size_t kMaxSubscriptionArgumentCount = 250'000;
constexpr std::size_t kMaxSessionArgumentCount = 20'000;

bool has_single_key(const CommandSpec& spec) {
  return spec.keys.first == 1 && spec.keys.last == 1 && !spec.has_movable_keys();
}

std::size_t get_max_argument_count(const CommandSpec& session_command) {
  if (session_command.has_flag(kHasToken)) return SIZE_MAX;
  return session_command.has_flag(commands::kPubSub) ? kMaxSubscriptionArgumentCount
                                                     : kMaxSessionArgumentCount;
}

constexpr auto kTopologyCommands =
    std::to_array<std::string_view>({"cluster|nodes", "cluster|shards", "cluster|slots"});

FanOutKey make_fan_out_key(const ClientInfo& client, std::string_view command) {
  return {client.address.substr(0, client.address.rfind(':')), std::string(command)};
}

// Every move with a lower id than the result has ended.
shard::MoveId get_finished_move_limit(const control::Topology& topology) {
  return topology.moving_slots.none() ? topology.next_move_id : 0;
}

// Shard ids only grow, so the result changes whenever CLUSTER SLOTS lists another shard.
std::pair<std::size_t, ShardId> get_listed_shard_count_and_last_id(
    const control::Topology& topology) {
  std::pair<std::size_t, ShardId> result;
  for (const control::ShardRoute& route : topology.shards) {
    if (!route.slots.empty()) result = {result.first + 1, route.id};
  }
  return result;
}

bool has_unlisted_new_shard(const control::Topology& topology) {
  return std::ranges::any_of(topology.growing_shards,
                             [&](ShardId id) { return topology.find_shard(id)->slots.empty(); });
}

// Returns the last move that changed the slots of the port's shard, or nothing while it is unknown.
std::optional<shard::MoveId> find_last_move_id(const PortExecutor& port) {
  if (port.get_role() == shard::Role::kLoading) return std::nullopt;
  return port.find_shard()->get_slot_ownership().get_state().finished.attempt.move_id;
}

}  // namespace

bool merge_key_slots(const CommandSpec& spec, Arguments arguments, std::optional<Slot>& slot) {
  const auto merge_slot = [&](Slot key_slot) {
    return std::exchange(slot, key_slot).value_or(key_slot) == key_slot;
  };
  const auto merge_key = [&](std::uint32_t index) {
    return merge_slot(get_key_slot(arguments[index]));
  };
  if (has_single_key(spec)) return merge_key(1);
  if (!spec.has_keys()) return true;
  if (const LargeRequest* owner = LargeRequest::find_owner(arguments)) [[unlikely]] {
    if (const LargeRequest::KeySlots* keys = owner->find_key_slots(arguments.size())) {
      return !keys->slot || (merge_slot(*keys->slot) && !keys->has_several_slots);
    }
  }
  return std::ranges::all_of(commands::get_key_indexes(spec, arguments), merge_key);
}

ClientExecutor::ClientExecutor(PortExecutor& port, std::uint64_t id) : RequestRunner(port, id) {
  port.clients_.emplace_hint(port.clients_.end(), id, this);
  known_move_id_ = find_last_move_id(port);
  mark_shards_as_reported();
}

ClientExecutor::~ClientExecutor() {
  get_port_executor().get_offloader().detach_client(*this);
  get_port_executor().clients_.erase(get_id());
  if (has_recorded_fan_out_) {
    for (const std::string_view command : kKeyspaceCommands) {
      get_port_executor().get_context().fan_outs->close_connection(
          make_fan_out_key(get_info(), command), get_id(), get_port_executor().read_clock());
    }
  }
  // These members of a base class refer to the whole object.
  blocked_command_.reset();
  tracker_.reset();
  gateway_client_.reset();
}

void ClientExecutor::use_gateway() {
  gateway_client_ = std::make_unique<GatewayClient>(get_port_executor().get_gateway(), *this);
}

void ClientExecutor::wait_for_current_users() {
  state_.enter_state(kExecuting);
  state_.enter_state(kAuthorizing);
  get_port_executor().confirm_users(get_id(), get_shard().get_options().reply_timeout);
}

bool ClientExecutor::require_current_users(const CommandSpec& spec, Arguments arguments) {
  using Decision = ClientAuthorization::Decision;
  std::optional<std::uint32_t> transaction_flags;
  if (find_command_queue() != nullptr && spec.has_flag(kExecutesQueue))
    transaction_flags = get_command_queue().flags;
  const Decision decision = get_authorization().decide_request(spec, arguments, transaction_flags,
                                                               get_last_request_time());
  if (decision == Decision::kConfirm) {
    state_.enter_state(kAuthorizing);
    get_port_executor().confirm_users(get_id(), get_authorization().get_confirmation_timeout());
  } else if (decision == Decision::kRefuse) {
    std::optional<Slot> slot;
    if (get_user() != nullptr) merge_key_slots(spec, arguments, slot);
    reject_request(&spec, describe_unconfirmed_users(slot));
    if (spec.name == "subscribe" || spec.name == "psubscribe") handle_refused_subscription();
  }
  return decision == Decision::kProceed;
}

bool ClientExecutor::require_valid_lease(const CommandSpec& spec, std::optional<Slot> slot) {
  PortExecutor& port = get_port_executor();
  if (forwarded_client_ != nullptr) return true;
  const CommandQueue* const queue = spec.has_flag(kExecutesQueue) ? find_command_queue() : nullptr;
  const std::uint32_t flags = queue ? queue->flags : spec.flags;
  const bool is_replica_read =
      port.get_role() == shard::Role::kReplica &&
      (queue ? needs_keyspace(*queue) : spec.handler != nullptr) &&
      (is_read_only() || !(queue ? queue->slot.has_value() : spec.has_keys()));
  if ((flags & kNeedsConfirmation) != 0 ||
      (!is_replica_read && (flags & (commands::kPublishes | commands::kAdmin)) == 0 &&
       !lists_shards(spec))) {
    return true;
  }
  // The scheduler refreshes no time for a session that only forwards.
  if (gateway_client_ && spec.handler == nullptr) port.refresh_shard_time();
  shard::TimeWait& time_wait = get_output().get_gate().get_time_wait();
  // The announcement of such a shard does not wait for this node's lease; see ShardAnnouncer.
  const bool may_omit_shard = lists_shards(spec) && has_unlisted_new_shard(port.get_topology());
  if (may_omit_shard) time_wait.record_arrival_time(read_clock());
  const std::optional<MonotonicTime> min_time =
      may_omit_shard ? time_wait.find_arrival_time() : await_min_lease_time();
  if (!min_time) return false;
  if (port.get_context().users.get_confirmed_time() >= *min_time) return true;
  time_wait.record_arrival_time(read_clock());
  const MonotonicTime deadline =
      *time_wait.find_arrival_time() + SuspensionDetector::kVerificationTimeout;
  if (read_clock() >= deadline) return reject_request(&spec, describe_unconfirmed_users(slot));
  state_.enter_state(kAuthorizing);
  port.confirm_users(get_id(), deadline - read_clock());
  return false;
}

void ClientExecutor::handle_confirmation(bool is_confirmed) {
  get_authorization().record_confirmation(is_confirmed, read_clock());
  state_.enter_state(kWaiting);
  wake();
}

bool ClientExecutor::execute_request(const CommandSpec* spec, Arguments arguments,
                                     const store::KeyLocation* first_key, MonotonicTime& now,
                                     std::string_view request_bytes) {
  CallRecorder& recorder = get_port_executor().get_recorder();
  if (is_waiting() || slow_request_cost_) [[unlikely]] {
    has_left_during_wait_ |= is_leaving();
  }
  if (slow_request_cost_) [[unlikely]] {
    slow_request_cost_->request_bytes = request_bytes.size();
    recorder.record_cost(*spec, arguments, *std::exchange(slow_request_cost_, {}), get_info());
    if (recorder.has_monitors()) report_to_monitors(*spec, arguments);
    serve_blocked_clients();
    return true;
  }
  if (tracker_ && spec != nullptr) [[unlikely]] {
    tracker_->begin_request(*spec, arguments);
  }
  if (!is_waiting()) [[likely]] {
    has_checked_moves_ = has_move_check_ = false;
    if (spec != nullptr && spec->has_flag(commands::kBlocking)) [[unlikely]] {
      begin_blocking_command(*spec, arguments);
    }
  }
  is_awaiting_lease_ = false;
  if (shard::TimeWait& time_wait = get_output().get_gate().get_time_wait();
      time_wait.has_arrival_time() && !is_waiting() &&
      get_port_executor().get_role() == shard::Role::kPrimary) [[unlikely]] {
    time_wait.forget_effective_time();
  }
  state_.enter_state(kExecuting);
  const std::size_t reply_begin = get_reply().get_position();
  set_last_request_time(now);
  last_command_ = spec;
  const bool was_executed =
      spec == nullptr ? reject_request(nullptr, get_command_table().describe_rejection(arguments))
                      : dispatch_request(*spec, arguments, first_key, request_bytes);
  now = read_clock();
  if (!state_.is_in(kExecuting) && !state_.is_in(kDelegated)) [[unlikely]] {
    return false;
  }
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  if (was_executed) [[likely]] {
    const Duration duration = now - get_last_request_time();
    get_port_executor().get_statistics().record_call(spec->index, reply, duration);
    recorder.record_cost(*spec, arguments, {duration, request_bytes.size(), reply.size()},
                         get_info());
  } else if (reply.starts_with('-')) {
    recorder.record_rejection(std::exchange(spec, nullptr), reply.substr(1));
  }
  finish_request(reply_begin);
  if (recorder.has_monitors() && spec != nullptr) [[unlikely]] {
    report_to_monitors(*spec, arguments);
  }
  serve_blocked_clients();
  return true;
}

[[gnu::always_inline]] inline bool ClientExecutor::dispatch_request(
    const CommandSpec& spec, Arguments arguments, const store::KeyLocation* first_key,
    std::string_view request_bytes) {
  if (forwarded_client_ != nullptr && forwarded_client_->take_framing(spec, arguments))
    return false;
  if (has_left_during_wait_ && is_blocking_pop(spec) && find_command_queue() == nullptr)
      [[unlikely]] {
    state_.enter_state(kWaiting);  // See has_abandoned_pop().
    return false;
  }
  if (gateway_client_ && (gateway_client_->must_wait(spec) ||
                          gateway_client_->must_wait_for_link(request_bytes.size()))) {
    has_used_key_ |= spec.has_keys();
    // The forwarded requests have their own timeouts.
    state_.enter_state(kWaiting);
    return false;
  }
  if (!get_authorization().may_proceed(spec.flags, get_last_request_time()) ||
      spec.has_flag(kExecutesQueue)) [[unlikely]] {
    if (spec.has_flag(kExecutesQueue)) begin_block();
    if (!require_current_users(spec, arguments)) return false;
  }
  if (get_user() == nullptr || !get_user()->is_unrestricted() ||
      get_user()->has_write_requirement() || has_subscriptions()) [[unlikely]] {
    if (const auto error = check_client_state(spec, arguments)) {
      return reject_request(&spec, *error);
    }
  }
  if (get_port_executor().get_pause().is_active()) [[unlikely]] {
    const bool is_exec = find_command_queue() != nullptr && spec.has_flag(kExecutesQueue);
    const bool is_write = ((is_exec ? get_command_queue().flags : spec.flags) & kWriteFlags) != 0;
    if (get_port_executor().get_pause().applies_to(is_write)) {
      // The pause has its own deadline, which an operator has chosen.
      wait_limit_.reset();
      record_move_check();
      awaits_only_moves_ = false;
      state_.enter_state(kWaiting);
      return false;
    }
  }
  shard::Request request{.located_key = first_key};
  std::optional<Slot>& slot = request.slot;
  if (first_key != nullptr && has_single_key(spec)) [[likely]] {
    slot = first_key->table;
  } else if (!merge_key_slots(spec, arguments, slot)) {
    return reject_request(&spec, kCrossSlotError);
  }
  has_used_key_ |= slot.has_value();
  if (spec.has_flag(commands::kChannelKeys) && slot &&
      !get_router().serves_channels(*slot, get_view())) [[unlikely]] {
    return reject_request(&spec, describe_redirection(slot));
  }
  if (spec.handler == nullptr && arguments.size() > get_max_argument_count(spec)) [[unlikely]] {
    return reject_request(&spec,
                          fmt::format("ERR '{}' has {} arguments, the limit is {}", spec.name,
                                      arguments.size(), get_max_argument_count(spec)));
  }
  if ((!slot || spec.has_flag(kHasToken)) && !require_known_moves(spec, arguments)) return false;
  if (find_command_queue() != nullptr && !spec.has_flag(kNotQueued))
    return queue_command(spec, arguments, slot);
  if (const CommandQueue* const queue = find_command_queue();
      queue != nullptr && spec.has_flag(kExecutesQueue) && follows_failed_write() &&
      (queue->flags & commands::kPublishes) != 0 && !queue->has_rejected_command &&
      !queue->has_several_slots) [[unlikely]] {
    // No stock client resends a block after the EXECABORT of reject_request().
    set_command_queue(nullptr);
    get_watches().clear();
    return reject_request(&spec, describe_publisher_refusal());
  }
  if (gateway_client_ && gateway_client_->try_forward(spec, arguments, slot, request_bytes)) {
    return false;
  }
  if ((spec.handler == nullptr || get_port_executor().get_role() != shard::Role::kPrimary) &&
      !require_valid_lease(spec, slot)) {
    is_awaiting_lease_ = !state_.is_in(kExecuting);
    return false;
  }
  if (spec.handler != nullptr) [[likely]] {
    return execute_data_command(spec, arguments, request);
  }
  if (spec.has_flag(commands::kPublishes) && follows_failed_write())
    return reject_request(&spec, publish_refusal_);
  commands::execute_session_command(spec, *this, arguments, get_reply());
  // A message must not overtake the writes that this client sent before it.
  if (!get_port_executor().get_outbox().is_empty()) publish_messages({});
  return true;
}

bool ClientExecutor::require_known_moves(const CommandSpec& spec, Arguments arguments) {
  const ShardScope scope =
      find_shard_scope(get_command_table(), spec, arguments, find_command_queue());
  if (scope.is_empty() && spec.has_flag(kHasToken | kExecutesQueue)) return true;
  if (gateway_client_ && !scope.keyspace_command.empty() &&
      gateway_client_->has_blocking_request()) {
    // Slots can move while the earlier request blocks, so the check below must follow its reply.
    state_.enter_state(kWaiting);
    return false;
  }
  // A gateway checks its own clients.
  if (!std::exchange(has_checked_moves_, true) && forwarded_client_ == nullptr &&
      !require_reported_moves(spec, scope)) {
    return false;
  }
  if (scope.is_empty() || (find_command_queue() != nullptr && !spec.has_flag(kExecutesQueue)))
    return true;
  record_move_check();
  if (gateway_client_) {
    if (gateway_client_->try_set_move_check(move_check_)) return true;
    state_.enter_state(kWaiting);
    return false;
  }
  if (scope.has_keyless_script) script_move_id_ = move_check_.known_move_id;
  if (!has_missed_move(scope)) return true;
  report_missed_move(*find_last_move_id(get_port_executor()));
  return reject_request(&spec, kMissedMoveError);
}

// A move that has frozen its slots has waited for the clients that know both of its shards. Code
// reaches each known shard in any order.
bool ClientExecutor::has_missed_move(const ShardScope& scope) {
  const PortExecutor& port = get_port_executor();
  const std::optional<shard::MoveId> move_id = find_last_move_id(port);
  if (!move_id || !move_check_.last_move_id) return false;
  const bool has_moved = *move_id > *std::exchange(move_check_.last_move_id, move_id);
  const bool was_awaited = awaits_only_moves_;
  awaits_only_moves_ &= port.get_role() != shard::Role::kPrimary ||
                        !get_shard().get_slot_ownership().is_admitted({}, /*is_write=*/false);
  if (!has_moved) return false;
  const bool has_new_shard = get_listed_shard_count_and_last_id(port.get_topology()).second >
                             move_check_.last_listed_shard_id;
  if (scope.keyspace_command.empty()) return scope.changes_code && has_new_shard;
  return !scope.continues_scan && (has_new_shard || !was_awaited);
}

void ClientExecutor::record_move_check() {
  if (std::exchange(has_move_check_, true)) return;
  const PortExecutor& port = get_port_executor();
  move_check_ = forwarded_client_ != nullptr
                    ? forwarded_client_->get_move_check()
                    : MoveCheck{find_last_move_id(port), known_move_id_,
                                get_listed_shard_count_and_last_id(port.get_topology()).second};
  awaits_only_moves_ = move_check_.last_move_id == find_last_move_id(port);
}

void ClientExecutor::report_missed_move(shard::MoveId last_move_id) {
  mark_moves_as_reported(last_move_id);
  mark_shards_as_reported();
  known_move_limit_ = get_finished_move_limit(get_port_executor().get_topology());
}

// A client sends a command for the whole keyspace to each shard that it knows. After a move, it may
// not know the new owner, or may have passed that shard already.
bool ClientExecutor::require_reported_moves(const CommandSpec& spec, const ShardScope& scope) {
  PortExecutor& port = get_port_executor();
  const std::optional<shard::MoveId> move_id = find_last_move_id(port);
  if (!known_move_id_) known_move_id_ = move_id;
  const std::string_view command = scope.keyspace_command;
  if (command.empty()) {
    if (std::ranges::count(kTopologyCommands, spec.name) == 0) return true;
    if (move_id) mark_moves_as_reported(*move_id);
    mark_shards_as_reported();
    return true;
  }
  FanOutRegistry* const fan_outs = port.get_context().fan_outs;
  const bool is_first_shard = port.find_shard() != nullptr && !port.get_topology().shards.empty() &&
                              port.get_topology().shards.front().id == get_shard().get_id();
  if (move_id && move_id != known_move_id_) {
    if (fan_outs != nullptr && !is_first_shard && !has_unconfirmed_fan_out_) {
      state_.enter_state(kAuthorizing);
      port.confirm_fan_out(get_id(), make_fan_out_key(get_info(), command), *move_id);
      return false;
    }
    report_missed_move(*move_id);
    return reject_request(&spec, kMissedMoveError);
  }
  if (scope.continues_scan) return true;
  // The request may wait for a move, which does not wait for a client that omits its target.
  if (mark_shards_as_reported() && !port.get_topology().growing_shards.empty())
    return reject_request(&spec, kMissedMoveError);
  // EXEC belongs to the fan-out that was recorded when its command was queued.
  if (fan_outs == nullptr || spec.has_flag(kExecutesQueue)) return true;
  has_recorded_fan_out_ = true;
  const FanOutKey key = make_fan_out_key(get_info(), command);
  const shard::MoveId move_limit = get_finished_move_limit(port.get_topology());
  if (is_first_shard) {
    fan_outs->record_fan_out(key, get_id(), move_limit, known_move_limit_, get_last_request_time());
  } else {
    fan_outs->record_other_shard_command(key, get_id(), move_limit);
  }
  return true;
}

void ClientExecutor::mark_moves_as_reported(shard::MoveId last_move_id) {
  known_move_id_ = last_move_id;
  has_unconfirmed_fan_out_ = false;
}

bool ClientExecutor::mark_shards_as_reported() {
  const auto listed = get_listed_shard_count_and_last_id(get_port_executor().get_topology());
  return std::exchange(known_shard_count_and_last_id_, listed) != listed;
}

void ClientExecutor::handle_fan_out_confirmation(shard::MoveId move_id, bool is_confirmed) {
  if (is_confirmed) known_move_id_ = move_id;
  has_unconfirmed_fan_out_ = !is_confirmed;
  has_checked_moves_ = false;
  state_.enter_state(kWaiting);
  wake();
}

bool ClientExecutor::try_shed_request(const CommandSpec* spec, Arguments arguments) {
  // An overdue request may have arrived after the wait of an earlier one began.
  if (!is_waiting()) get_output().get_gate().get_time_wait().forget_arrival_time();
  if (spec == nullptr || get_user() == nullptr || has_finished_slow_request()) return false;
  const bool is_in_block = find_command_queue() != nullptr;
  if (is_in_block ? !spec->has_flag(kExecutesQueue)
                  : !spec->has_keys() || (spec->categories & commands::kTransactionCategory) != 0) {
    return false;
  }
  // A gateway holds a refusal until the earlier requests have their replies.
  if (gateway_client_ && gateway_client_->get_buffered_bytes() > 2 * kMaxForwardedRequestBytes) {
    return false;
  }
  if (tracker_) tracker_->begin_request(*spec, arguments);
  if (is_in_block) {
    begin_block();
    set_command_queue(nullptr);
    get_watches().clear();
  }
  constexpr std::string_view kError = "CLUSTERDOWN The node is overloaded; nothing was executed";
  state_.enter_state(kExecuting);
  last_command_ = spec;
  get_output().get_gate().end_backlog_wait();
  const std::size_t reply_begin = get_reply().get_position();
  get_reply().write_error(kError);
  get_port_executor().get_recorder().record_rejection(spec, kError);
  finish_request(reply_begin);
  return true;
}

bool ClientExecutor::reject_request(const CommandSpec* spec, std::string_view error) {
  if (find_command_queue() != nullptr && spec != nullptr && spec->has_flag(kExecutesQueue)) {
    set_command_queue(nullptr);
    get_watches().clear();
    get_reply().write_error(describe_discarded_block(error));
    return false;
  }
  if (find_command_queue() != nullptr) get_command_queue().has_rejected_command = true;
  get_reply().write_error(error);
  return false;
}

std::optional<std::string> ClientExecutor::check_client_state(const CommandSpec& spec,
                                                              Arguments arguments) {
  if (auto error = check_permissions(spec, arguments)) return error;
  if (has_subscriptions() && !get_reply().is_resp3() && !spec.has_flag(kAllowSubscribed)) {
    return fmt::format(
        "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are "
        "allowed in this context",
        spec.name);
  }
  return get_user() == nullptr ? std::nullopt : check_write_requirements(spec);
}

// Clients send commands without keys, such as SCRIPT LOAD, by themselves. A gateway checks its own
// clients, because the primary has lost their watches after a change of stream.
std::optional<std::string> ClientExecutor::check_write_requirements(const CommandSpec& spec) {
  const CommandQueue* const queue = find_command_queue();
  if (!get_user()->has_write_requirement() || forwarded_client_ != nullptr ||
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

// Returns false, because the command is counted when EXEC runs it.
bool ClientExecutor::queue_command(const CommandSpec& spec, Arguments arguments,
                                   std::optional<Slot> slot) {
  CommandQueue& queue = get_command_queue();
  if (spec.has_flag(commands::kNoMulti)) {
    return reject_request(
        &spec, fmt::format("ERR Command '{}' not allowed inside a transaction", spec.name));
  }
  if (queue.memory_bytes > get_port_executor().get_settings().max_request_bytes) {
    return reject_request(&spec, fmt::format("ERR transaction exceeds {} bytes",
                                             get_port_executor().get_settings().max_request_bytes));
  }
  // Clients expect the redirection in the reply to the first command with a key.
  if (gateway_client_) {
    if (slot && !get_router().may_forward(slot, get_view())) {
      return reject_request(&spec, describe_redirection(slot));
    }
  } else if (slot && !spec.has_flag(commands::kChannelKeys) &&
             !admit(make_shard_request(spec.flags, slot))) {
    if (state_.is_in(kExecuting)) queue.has_rejected_command = true;
    return false;
  }
  queue.add_command(spec, arguments, slot);
  get_reply().write_raw("+QUEUED\r\n");
  return false;
}

// `request` has its slot and its located key. It is completed in place, because a copy would stall
// on the narrower stores.
[[gnu::always_inline]] inline bool ClientExecutor::execute_data_command(const CommandSpec& spec,
                                                                        Arguments arguments,
                                                                        shard::Request& request) {
  const std::optional<Slot>& slot = request.slot;
  request.access = get_access_policy().select_access(spec.flags, slot.has_value());
  if (!slot && get_access_policy().may_run_on_replica(spec, arguments))
    request.access = shard::Access::kReplicaRead;
  if (!admit(request)) [[unlikely]] {
    return false;
  }
  if (spec.has_flag(commands::kDenyOom) && is_memory_limit_reached()) [[unlikely]] {
    return reject_request(&spec, kOutOfMemoryError);
  }
  if (spec.has_flag(commands::kWrite) &&
      commands::is_refused_for_space(spec, get_log_space_level())) [[unlikely]] {
    return reject_request(&spec, commands::kLogSpaceError);
  }
  // After WATCH, an older version of a key would hide a write that precedes the watch.
  request.may_read_committed =
      (spec.flags & (commands::kReadOnly | commands::kBlocking | kWriteFlags)) ==
          commands::kReadOnly &&
      (spec.categories & commands::kScriptingCategory) == 0 && get_watches().is_empty() &&
      get_port_executor().get_context().reads_committed_version &&
      !get_port_executor().get_tracking().has_unobserved_changes();
  execute_atomically(request, {.spec = &spec, .arguments = arguments});
  if (blocking_request_) [[unlikely]] {
    start_blocking({.spec = &spec, .arguments = arguments}, slot);
  }
  return true;
}

// On the primary, the requests of a gateway's client arrive again through a forwarded client.
void ClientExecutor::report_to_monitors(const CommandSpec& spec, Arguments arguments) {
  if (gateway_client_ && get_port_executor().get_role() == shard::Role::kPrimary) return;
  get_port_executor().get_recorder().report_to_monitors(spec, arguments, get_info());
}

}  // namespace keelkv::server
