#include "server/executor/client_executor.h"

#include "commands/command_error.h"
#include "commands/interruption.h"
#include "commands/log_space.h"
#include "server/executor/client_tracker.h"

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

}  // namespace

bool merge_key_slots(const CommandSpec& spec, Arguments arguments, std::optional<Slot>& slot) {
  const auto merge_slot = [&](std::uint32_t index) {
    const Slot key_slot = get_key_slot(arguments[index]);
    return std::exchange(slot, key_slot).value_or(key_slot) == key_slot;
  };
  if (has_single_key(spec)) return merge_slot(1);
  return !spec.has_keys() ||
         std::ranges::all_of(commands::get_key_indexes(spec, arguments), merge_slot);
}

ClientExecutor::ClientExecutor(PortExecutor& port, std::uint64_t id) : ClientEnvironment(port, id) {
  port.clients_.emplace_hint(port.clients_.end(), id, this);
}

ClientExecutor::~ClientExecutor() {
  get_port_executor().get_offloader().detach_client(*this);
  get_port_executor().clients_.erase(get_id());
}

void ClientExecutor::set_tracker(std::unique_ptr<ClientTracker> tracker) {
  tracker_ = std::move(tracker);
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
  }
  return decision == Decision::kProceed;
}

void ClientExecutor::handle_confirmation(bool is_confirmed) {
  get_authorization().record_confirmation(is_confirmed, read_clock());
  state_.enter_state(kWaiting);
  wake();
}

std::string ClientExecutor::describe_unconfirmed_users(std::optional<Slot> slot) const {
  std::string redirection = get_router().describe_refusal(slot, get_view());
  if (forwarded_client_ == nullptr && redirection.starts_with("MOVED")) return redirection;
  return "CLUSTERDOWN This node cannot confirm that its users are current; nothing was executed";
}

bool ClientExecutor::execute_request(const CommandSpec* spec, Arguments arguments,
                                     const store::KeyLocation* first_key, MonotonicTime& now,
                                     std::string_view request_bytes) {
  CallRecorder& recorder = get_port_executor().get_recorder();
  if (slow_request_cost_) [[unlikely]] {
    slow_request_cost_->request_bytes = request_bytes.size();
    recorder.record_cost(*spec, arguments, *std::exchange(slow_request_cost_, {}), get_info());
    if (recorder.has_monitors()) report_to_monitors(*spec, arguments);
    get_port_executor().serve_blocked_clients();
    return true;
  }
  if (tracker_ && spec != nullptr) [[unlikely]] {
    tracker_->begin_request(*spec, arguments);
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
  get_port_executor().serve_blocked_clients();
  return true;
}

[[gnu::always_inline]] inline bool ClientExecutor::dispatch_request(
    const CommandSpec& spec, Arguments arguments, const store::KeyLocation* first_key,
    std::string_view request_bytes) {
  if (forwarded_client_ != nullptr && forwarded_client_->take_framing(spec, arguments))
    return false;
  if (gateway_client_ && gateway_client_->must_wait(spec)) {
    // The forwarded requests have their own timeouts.
    state_.enter_state(kWaiting);
    return false;
  }
  if (!get_authorization().may_proceed(spec.flags, get_last_request_time()) ||
      spec.has_flag(kExecutesQueue)) [[unlikely]] {
    if (!require_current_users(spec, arguments)) return false;
  }
  if (get_user() == nullptr || !get_user()->is_unrestricted() || has_subscriptions()) [[unlikely]] {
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
  if (spec.has_flag(commands::kChannelKeys) && slot && !get_port_executor().owns_slot(*slot))
      [[unlikely]] {
    return reject_request(&spec, get_router().describe_refusal(slot, get_view()));
  }
  if (spec.handler == nullptr && arguments.size() > get_max_argument_count(spec)) [[unlikely]] {
    return reject_request(&spec,
                          fmt::format("ERR '{}' has {} arguments, the limit is {}", spec.name,
                                      arguments.size(), get_max_argument_count(spec)));
  }
  if (find_command_queue() != nullptr && !spec.has_flag(kNotQueued))
    return queue_command(spec, arguments, slot);
  if (gateway_client_ && gateway_client_->try_forward(spec, arguments, slot, request_bytes)) {
    return false;
  }
  if (spec.handler != nullptr) [[likely]] {
    return execute_data_command(spec, arguments, request);
  }
  commands::execute_session_command(spec, *this, arguments, get_reply());
  // A message must not overtake the writes that this client sent before it.
  if (!get_port_executor().get_outbox().is_empty()) {
    get_output().add_message_bytes(
        get_port_executor().publish_messages(get_output().get_last_dependency()));
  }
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
      return reject_request(&spec, get_router().describe_refusal(slot, get_view()));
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
      get_port_executor().get_context().reads_committed_version;
  execute_atomically(request, {.spec = &spec, .arguments = arguments});
  if (blocking_request_) [[unlikely]] {
    start_blocking({.spec = &spec, .arguments = arguments}, slot);
  }
  return true;
}

void ClientExecutor::execute_atomically(const shard::Request& shard_request,
                                        const AtomicRequest& request) {
  if (is_request_slow_ || (request.is_block() && is_inline() && !request.is_repeatable()))
      [[unlikely]] {
    return run_slow_request(shard_request, request);
  }
  bool is_too_slow = false;
  const auto run_request = [&](store::Transaction& transaction) {
    const std::size_t reply_begin = get_reply().get_position();
    is_too_slow = false;
    set_remaining_work(get_settings().max_inline_work);
    try {
      if (request.is_single_command()) [[likely]] {
        run_handler(*request.spec, request.arguments, transaction);
      } else {
        run_atomic_request(request, transaction, get_reply(), *this);
      }
    } catch (const commands::WorkLimitExceeded&) {
      transaction.roll_back();
      get_reply().truncate(reply_begin);
      discard_attempt();
      is_too_slow = true;
    }
    if (get_output().get_mode() != ReplyMode::kOn) [[unlikely]] {
      discard_muted_reply(reply_begin);
    }
  };
  shard::Dependency dependency;
  get_shard().execute(get_output().get_gate(), shard_request, run_request, dependency);
  if (finish_transaction(dependency) && is_too_slow) [[unlikely]] {
    run_slow_request(shard_request, request);
  }
}

// On the primary, the requests of a gateway's client arrive again through a forwarded client.
void ClientExecutor::report_to_monitors(const CommandSpec& spec, Arguments arguments) {
  if (gateway_client_ && get_port_executor().get_role() == shard::Role::kPrimary) return;
  get_port_executor().get_recorder().report_to_monitors(spec, arguments, get_info());
}

void ClientExecutor::discard_attempt() {
  discard_side_effects();
  blocking_request_.reset();
}

void ClientExecutor::run_slow_request(const shard::Request& shard_request,
                                      const AtomicRequest& request) {
  // This check also ends a request that is interrupted again and again.
  if (!check_wait_limit()) return;
  const SlowStart start = start_slow_request(*this, shard_request, request);
  if (!finish_transaction(start.dependency)) return;
  is_request_slow_ = !start.is_running;
  state_.enter_state(start.is_running ? kRunning : kWaiting);
}

void ClientExecutor::finish_slow_request(const SlowResult& result) {
  return_from_slow_request();
  shard::ReplyGate& gate = get_output().get_gate();
  std::string& buffer = gate.get_buffer();
  const std::size_t reply_begin = buffer.size();
  buffer.empty() ? buffer.swap(result.reply) : void(buffer += result.reply);
  if (get_output().get_mode() != ReplyMode::kOn) discard_muted_reply(reply_begin);
  if (result.fork_dependency) {
    get_shard().hold_forked_reply(gate, result.shard_request, reply_begin, *result.fork_dependency);
    finish_transaction(*result.fork_dependency);
  } else {
    finish_transaction(get_shard().finish_offload(gate, result.shard_request, reply_begin));
    is_request_slow_ = state_.is_in(kWaiting);
  }
  if (blocked_command_) {
    conclude_retry(reply_begin);
  } else if (state_.is_in(kExecuting)) {
    slow_request_cost_ = {.duration = result.duration,
                          .reply_bytes = get_reply().get_position() - reply_begin};
    get_port_executor().get_statistics().record_call(
        last_command_->index, get_reply().get_bytes_since(reply_begin), result.duration);
    if (result.request.is_block()) {
      set_command_queue(nullptr);
      get_watches().clear();
    }
    if (blocking_request_) start_blocking(result.request, result.shard_request.slot);
    finish_request(reply_begin);
  }
}

void ClientExecutor::repeat_slow_request() {
  return_from_slow_request();
  discard_attempt();
  state_.enter_state(blocked_command_ ? kBlocked : kWaiting);
}

void ClientExecutor::return_from_slow_request() {
  state_.enter_state(kExecuting);
  get_watches().set_ignores_writes(false);
  wake();
}

void ClientExecutor::wait_or_refuse(shard::Admission admission, std::optional<Slot> slot) {
  if (gateway_client_) {
    gateway_client_->forbid_local_read();
    state_.enter_state(kWaiting);
    wake();
  } else if (admission == shard::Admission::kOverloaded) {
    get_reply().write_error(
        "CLUSTERDOWN The shard gets more writes than its log can commit; nothing was executed");
  } else if (admission != shard::Admission::kWait) {
    if (admission == shard::Admission::kUnavailable && forwarded_client_ != nullptr &&
        forwarded_client_->try_close_for_failover()) {
      return state_.enter_state(kWaiting);
    }
    get_reply().write_error(describe_refusal(slot));
  } else if (check_wait_limit()) {
    state_.enter_state(kWaiting);
  }
}

bool ClientExecutor::check_wait_limit() {
  const Duration timeout = WaitLimit::kWriteTimeoutFactor * get_shard().get_options().reply_timeout;
  if (wait_limit_.try_wait(read_clock(), timeout)) return true;
  get_reply().write_error(fmt::format(
      "CLUSTERDOWN The request has waited {} ms for large commands of shard {}; nothing was "
      "executed",
      timeout / 1ms, get_shard().get_id()));
  return false;
}

[[gnu::always_inline]] inline bool ClientExecutor::finish_transaction(
    const shard::Dependency& dependency) {
  if (get_shard().has_postponed_request()) [[unlikely]] {
    discard_attempt();
    admit(*get_shard().take_postponed_request());
    return false;
  }
  if (dependency.wrote_record) get_port_executor().handle_write();
  get_output().add_dependency(dependency);
  get_port_executor().get_recorder().count_nested_calls();
  if (!get_port_executor().get_outbox().is_empty()) [[unlikely]] {
    if (forwarded_client_ != nullptr) forwarded_client_->take_messages(dependency);
    get_output().add_message_bytes(get_port_executor().publish_messages(dependency));
  }
  return true;
}

// The request has its reply, unless it has blocked or was delegated.
inline void ClientExecutor::finish_request(std::size_t reply_begin) {
  is_request_slow_ = false;
  wait_limit_.finish_request();
  if (state_.is_in(kExecuting)) [[likely]] {
    state_.enter_state(blocked_command_ ? kBlocked : kIdle);
  }
  if (get_output().get_mode() != ReplyMode::kOn) [[unlikely]] {
    discard_muted_reply(reply_begin);
    if (state_.is_in(kIdle)) get_output().advance_mode();
  }
  if (forwarded_client_ != nullptr) {
    if (reply_begin == get_reply().get_position()) return;
    forwarded_client_->finish_request(last_command_, get_reply().get_bytes_since(reply_begin));
  } else if (gateway_client_) {
    gateway_client_->hold_local_reply(reply_begin);
  }
  if (tracker_ && state_.is_in(kIdle)) [[unlikely]] {
    tracker_->finish_request();
  }
}

void ClientExecutor::discard_muted_reply(std::size_t reply_begin) {
  if (last_command_ == nullptr || !last_command_->has_flag(kIgnoresReplyMode)) {
    get_reply().truncate(reply_begin);
  }
}

bool ClientExecutor::request_blocking(commands::BlockingRequest request) {
  if (is_in_nested_command()) return false;
  if (blocked_command_ && blocked_command_->has_timed_out()) {
    get_reply().write_null_array();
  } else {
    blocking_request_ = std::make_unique<commands::BlockingRequest>(std::move(request));
  }
  return true;
}

void ClientExecutor::start_blocking(const AtomicRequest& request, std::optional<Slot> slot) {
  wait_limit_.reset();
  blocked_command_ = std::make_unique<BlockedCommand>(*this, *request.spec, request.arguments, slot,
                                                      *std::exchange(blocking_request_, nullptr));
}

BlockedCommand::RetryResult ClientExecutor::retry_blocked_command() {
  state_.enter_state(kExecuting);
  const std::size_t reply_begin = get_reply().get_position();
  get_port_executor().refresh_shard_time();
  const AtomicRequest request = blocked_command_->get_request();
  const shard::Request shard_request =
      make_shard_request(request.spec->flags, blocked_command_->get_slot());
  if (const auto error = check_permissions(*request.spec, request.arguments)) {
    get_reply().write_error(*error);
  } else if (!get_port_executor().get_context().users.has_lease(read_clock())) {
    get_reply().write_error(describe_unconfirmed_users(shard_request.slot));
  } else if (admit(shard_request)) {
    execute_atomically(shard_request, request);
  }
  return conclude_retry(reply_begin);
}

BlockedCommand::RetryResult ClientExecutor::conclude_retry(std::size_t reply_begin) {
  using enum BlockedCommand::RetryResult;
  const bool is_complete = state_.is_in(kExecuting);
  blocked_command_->record_retry(is_complete);
  if (!is_complete) {
    if (state_.is_in(kWaiting)) state_.enter_state(kBlocked);
    return kNotAttempted;
  }
  wake();
  if (std::exchange(blocking_request_, nullptr)) {
    wait_limit_.reset();
    state_.enter_state(kBlocked);
    return kStillBlocked;
  }
  if (const std::string_view reply = get_reply().get_bytes_since(reply_begin);
      reply.starts_with('-')) {
    get_port_executor().get_statistics().record_failure(blocked_command_->get_request().spec->index,
                                                        reply);
  }
  blocked_command_.reset();
  finish_request(reply_begin);
  return kFinished;
}

void ClientExecutor::stop_blocking() {
  if (!is_blocked()) return;
  blocked_command_.reset();
  state_.enter_state(kIdle);
}

void ClientExecutor::continue_blocked_command() {
  if (!has_due_retry()) return;
  blocked_command_->retry();
  get_port_executor().serve_blocked_clients();
}

void ClientExecutor::unblock(std::string_view error) {
  if (gateway_client_) return gateway_client_->unblock(error);
  if (error.empty()) return blocked_command_->time_out();
  const std::size_t reply_begin = get_reply().get_position();
  get_reply().write_error(error);
  get_port_executor().get_statistics().record_error(error);
  stop_blocking();
  finish_request(reply_begin);
  wake();
}

void ClientExecutor::delegate_request() {
  if (is_in_nested_command()) commands::throw_error("ERR Command not allowed inside a transaction");
  state_.enter_state(kDelegated);
}

void ClientExecutor::finish_delegated_request(absl::FunctionRef<void()> write_reply) {
  state_.enter_state(kExecuting);
  const std::size_t reply_begin = get_reply().get_position();
  try {
    write_reply();
  } catch (const commands::CommandError& error) {
    get_reply().write_error(error.what());
  }
  finish_request(reply_begin);
  wake();
}

}  // namespace keelkv::server
