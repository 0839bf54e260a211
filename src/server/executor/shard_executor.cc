#include "server/executor/shard_executor.h"

#include <algorithm>

#include "base/injection.h"
#include "commands/interruption.h"
#include "commands/log_space.h"
#include "server/local_reads/local_reads.h"
#include "server/session.h"

namespace keelkv::server {

using commands::CommandSpec;
using enum RequestState;

bool has_published_message(std::span<const Message> messages) {
  return std::ranges::any_of(
      messages, [](const Message& message) { return message.scope != MessageScope::kPort; });
}

ShardExecutor::ShardExecutor(Session& session)
    : session_(session), port_(session.get_port_executor()), environment_(session) {}

ShardExecutor::~ShardExecutor() { port_.get_offloader().detach_client(*this); }

// A forwarded client's watches can be invalid without keys, if an earlier stream had those.
bool ShardExecutor::needs_keyspace(const CommandQueue& queue) const {
  const auto has_handler = [](const QueuedCommand& command) {
    return command.spec->handler != nullptr;
  };
  const WatchSet& watches = environment_.get_watches();
  return (queue.flags & commands::kWrite) != 0 || !watches.is_empty() || watches.is_invalid() ||
         std::ranges::any_of(queue.commands, has_handler);
}

// --- Admission ---

shard::Operation ShardExecutor::make_operation(std::uint32_t flags,
                                               std::optional<Slot> slot) const {
  return {.access = session_.get_access_policy().select_access(flags, slot.has_value()),
          .slot = slot};
}

[[gnu::always_inline]] inline shard::Admission admit_operation(PortExecutor& port, Session& session,
                                                               const shard::Operation& operation) {
  return port.get_locator().may_serve_slot(operation.slot)
             ? port.find_shard()->admit(session.get_output().get_gate(), operation)
             : shard::Admission::kSlotMoved;
}

std::optional<Dispatch> ShardExecutor::check_admission(const shard::Operation& operation) {
  const shard::Admission admission = admit_operation(port_, session_, operation);
  if (admission == shard::Admission::kExecute) return std::nullopt;
  return wait_or_refuse(admission, operation.slot);
}

Dispatch ShardExecutor::wait_or_refuse(shard::Admission admission, std::optional<Slot> slot) {
  if (session_.try_reroute_request(admission)) return session_.postpone_request();
  shard::ReplyGate& gate = session_.get_output().get_gate();
  WaitLimit& wait_limit = session_.get_wait_limit();
  if (admission == shard::Admission::kOverloaded ||
      (wait_limit.has_backlog_wait_expired() && gate.is_waiting_for_backlog())) {
    wait_limit.expire_backlog_wait();
    gate.end_backlog_wait();
    return session_.write_failure(make_unavailability(
        "The shard gets more writes than its log can commit; nothing was executed"));
  }
  if (admission != shard::Admission::kWait)
    return session_.write_failure(session_.make_refusal(slot));
  return check_wait_limit() ? session_.postpone_request() : Dispatch::kRefused;
}

bool ShardExecutor::check_wait_limit() {
  const Duration timeout = WaitLimit::kWriteTimeoutFactor * get_shard().get_options().reply_timeout;
  if (session_.get_wait_limit().try_wait(port_.read_clock(), timeout)) return true;
  session_.write_failure(
      make_unavailability(fmt::format("The request has waited {} ms for large commands or "
                                      "transactions of shard {}; nothing was executed",
                                      timeout / 1ms, get_shard().get_id())));
  return false;
}

std::optional<MonotonicTime> ShardExecutor::await_min_lease_time() {
  if (!port_.get_context().detects_suspensions) return MonotonicTime::min();
  shard::ReplyGate& gate = session_.get_output().get_gate();
  // A port without a copy has no samples, so it assumes a suspension before each arrival.
  if (port_.find_shard() == nullptr) {
    gate.get_time_wait().record_arrival_time(port_.read_clock());
    return gate.get_time_wait().find_arrival_time();
  }
  // With a stopped clock, no sample is later than the arrival, and no timeout would end the wait.
  if (get_shard().is_local_clock_stopped()) return MonotonicTime::min();
  const SuspensionDetector& detector = port_.update_suspension_detector();
  const MonotonicTime now = get_shard().get_refresh_time();
  const MonotonicTime arrival_time = gate.get_time_wait().find_arrival_time().value_or(now);
  if (!detector.needs_sample(arrival_time, now)) return detector.get_min_lease_time(arrival_time);
  get_shard().wait_for_clock_sample(gate);
  session_.postpone_request();
  return std::nullopt;
}

void ShardExecutor::forget_arrival_round() {
  session_.get_output().get_gate().record_arrival(std::numeric_limits<ReadRound>::max());
}

// --- Execution on the worker ---

Dispatch ShardExecutor::submit_request(const ClientRequest& request) {
  const CommandSpec& spec = *request.spec;
  reply_guard_.begin_request(request);
  if (spec.handler == nullptr) [[unlikely]] {
    return execute_session_command(request);
  }
  const AccessPolicy& policy = session_.get_access_policy();
  shard::Operation operation{.slot = {}, .located_key = request.first_key};
  // Copying the whole slot would stall on the narrower stores of locate_request().
  if (request.slot) operation.slot.emplace(*request.slot);
  operation.access = policy.select_access(spec.flags, request.slot.has_value());
  if (!request.slot && policy.may_run_on_replica(spec, request.arguments))
    operation.access = shard::Access::kReplicaRead;
  if (const shard::Admission admission = admit_operation(port_, session_, operation);
      admission != shard::Admission::kExecute) [[unlikely]] {
    return wait_or_refuse(admission, operation.slot);
  }
  if (spec.has_flag(commands::kDenyOom) && environment_.is_memory_limit_reached()) [[unlikely]] {
    return session_.refuse_request({Outcome::kOutOfSpace, std::string(kOutOfMemoryError)});
  }
  if (spec.has_flag(commands::kWrite) &&
      commands::is_refused_for_space(spec, get_shard().get_log_space_level())) [[unlikely]] {
    return session_.refuse_request({Outcome::kOutOfSpace, std::string(commands::kLogSpaceError)});
  }
  // After WATCH, an older version of a key would hide a write that precedes the watch.
  operation.may_read_committed =
      (spec.flags & (commands::kReadOnly | commands::kBlocking | kWriteFlags)) ==
          commands::kReadOnly &&
      (spec.categories & commands::kScriptingCategory) == 0 &&
      environment_.get_watches().is_empty() && port_.get_context().reads_committed_version &&
      !port_.get_tracking().has_unobserved_changes();
  const AtomicRequest atomic_request{.spec = &spec, .arguments = request.arguments};
  execute_atomically(operation, atomic_request);
  if (environment_.has_blocking_request()) [[unlikely]] {
    start_blocking(atomic_request, operation.slot);
  }
  return Dispatch::kExecuted;
}

Dispatch ShardExecutor::execute_session_command(const ClientRequest& request) {
  commands::execute_session_command(*request.spec, environment_, request.arguments,
                                    session_.get_reply());
  // A message must not overtake the writes that this client sent before it.
  if (!port_.get_outbox().is_empty()) publish_messages({});
  return Dispatch::kExecuted;
}

void ShardExecutor::execute_atomically(const shard::Operation& operation,
                                       const AtomicRequest& request) {
  if (reply_guard_.try_continue_wait()) [[unlikely]] {
    return void(session_.postpone_request());
  }
  if (is_request_slow_ ||
      (request.is_block() && environment_.is_inline() && !request.is_repeatable())) [[unlikely]] {
    return run_slow_request(operation, request);
  }
  WriteLimiter& limiter = port_.get_write_limiter();
  const WriteLimits limits =
      operation.access == shard::Access::kWrite ? limiter.sample_limits(port_) : WriteLimits();
  resp::ReplyWriter& reply = session_.get_reply();
  std::int64_t growth_bytes = 0;
  bool is_too_slow = false;
  bool is_postponed = false;
  const auto run_request = [&](store::Transaction& transaction) {
    const std::size_t reply_begin = reply.get_position();
    const auto undo_request = [&] {
      transaction.roll_back();
      reply.truncate(reply_begin);
      environment_.discard_attempt();
    };
    is_too_slow = false;
    environment_.begin_attempt(/*may_work=*/!has_large_arguments_ && !is_block_slow_);
    if (limits.is_active()) [[unlikely]] {
      transaction.measure_size_change();
    }
    try {
      if (request.is_single_command()) [[likely]] {
        environment_.run_handler(*request.spec, request.arguments, transaction);
      } else {
        run_atomic_request(request, transaction, reply, environment_);
      }
    } catch (const commands::WorkLimitExceeded&) {
      undo_request();
      is_too_slow = true;
      is_block_slow_ = request.is_block();
    }
    if (!port_.get_outbox().is_empty() && session_.follows_failed_write() &&
        has_published_message(port_.get_outbox().get_messages())) [[unlikely]] {
      undo_request();
      session_.write_failure(session_.make_publisher_failure());
    }
    // Another worker may have reached the memory limit since `limits` was sampled. A slow request
    // is checked again on its other thread, and must have no reply before that.
    if ((limits.is_active() || transaction.has_refused_write()) && !is_too_slow) [[unlikely]] {
      if (auto failure =
              limits.find_failure(request, transaction, reply.get_bytes_since(reply_begin))) {
        undo_request();
        session_.write_failure(*std::move(failure));
      }
      growth_bytes = transaction.get_size_change().growth_bytes;
    }
    const std::size_t reply_bytes = reply.get_position() - reply_begin;
    is_postponed =
        reply_bytes > Session::kMaxSmallReplyBytes && session_.must_postpone_large_reply();
    if (is_postponed) [[unlikely]] {
      undo_request();
    } else if (reply_bytes > shard::kMaxAlwaysStoredReplyBytes && !transaction.must_wait())
        [[unlikely]] {
      ReplyDecision decision =
          operation.access == shard::Access::kWrite && transaction.has_requested_write()
              ? reply_guard_.check_reply(request, reply.get_bytes_since(reply_begin),
                                         transaction.get_effects_bytes())
              : reply_guard_.check_read_reply(request);
      is_postponed = decision.must_wait;
      if (is_postponed || decision.refusal) undo_request();
      if (decision.refusal) session_.write_failure(*std::move(decision.refusal));
    }
    environment_.forget_handled_failure(reply, reply_begin);
    if (session_.get_output().get_mode() != ReplyMode::kOn) [[unlikely]] {
      session_.discard_muted_reply(reply_begin);
    }
  };
  shard::Dependency dependency;
  get_shard().get_command_runner().execute(session_.get_output().get_gate(), operation, run_request,
                                           dependency);
  if (growth_bytes != 0 && dependency.wrote_record) [[unlikely]] {
    limiter.record_growth(limits, growth_bytes);
  }
  if (finish_transaction(dependency, &request) && (is_too_slow || is_postponed)) [[unlikely]] {
    is_too_slow ? run_slow_request(operation, request) : void(session_.postpone_request());
  }
}

[[gnu::always_inline]] inline bool ShardExecutor::finish_transaction(
    const shard::Dependency& dependency, const AtomicRequest* inline_request) {
  if (get_shard().has_record_observer()) [[unlikely]] {
    report_ordering(inline_request);
  }
  if (get_shard().get_command_runner().has_postponed_request()) [[unlikely]] {
    environment_.discard_attempt();
    const shard::Operation operation = *get_shard().get_command_runner().take_postponed_request();
    if (environment_.get_move_checker().take_missed_move_of_script()) {
      session_.write_failure(make_rejection(kMissedMoveError));
    } else {
      check_admission(operation);
    }
    return false;
  }
  if (dependency.wrote_record) port_.handle_write();
  session_.get_output().add_dependency(dependency);
  port_.get_recorder().count_nested_calls();
  if (!port_.get_outbox().is_empty()) [[unlikely]] {
    session_.claim_messages(dependency);
    publish_messages(dependency);
  }
  if (ScriptReads* reads = environment_.find_script_reads(); reads != nullptr && !reads->is_empty())
      [[unlikely]] {
    session_.report_script_reads(std::exchange(*reads, {}));
  }
  return true;
}

void ShardExecutor::report_ordering(const AtomicRequest* inline_request) {
  const auto stays_in_slot = [](const CommandSpec& spec, commands::Arguments arguments) {
    return commands::uses_only_declared_keys(spec, arguments) ||
           ((spec.categories & commands::kScriptingCategory) != 0 && spec.has_keys());
  };
  const bool has_left_slot =
      environment_.take_slot_departure() && !reach_injection_point("bug_cover_undeclared_key");
  if (inline_request == nullptr || has_left_slot || !session_.find_independent_slot() ||
      !(inline_request->is_block()
            ? std::ranges::all_of(inline_request->block,
                                  [&](const QueuedCommand& command) {
                                    return stays_in_slot(*command.spec, command.arguments.get());
                                  })
            : stays_in_slot(*inline_request->spec, inline_request->arguments))) {
    port_.get_local_reads().get_granter().order_records();
  }
}

void ShardExecutor::publish_messages(shard::Dependency dependency) {
  const shard::Dependency& last = session_.get_output().get_last_dependency();
  if (dependency.term_id == 0 && !dependency.was_undone) {
    dependency = last;
  } else if (dependency.term_id == last.term_id && dependency.lsn < last.lsn) {
    dependency.lsn = last.lsn;
  }
  if (session_.follows_failed_write()) port_.get_outbox().keep_only_events();
  session_.get_output().add_message_bytes(port_.publish_messages(dependency));
}

// --- Slow requests ---

void ShardExecutor::run_slow_request(const shard::Operation& operation,
                                     const AtomicRequest& request) {
  if (!session_.may_run_slow_request()) return void(session_.postpone_request());
  // This check also ends a request that is interrupted again and again.
  if (!check_wait_limit()) return;
  // Futile attempts would keep the database from the release.
  if (get_shard().try_continue_lock_wait(session_.get_output().get_gate()))
    return session_.enter_state(kWaiting);
  const SlowStart start = start_slow_request(*this, operation, request, !is_request_slow_);
  if (!finish_transaction(start.dependency)) return;
  is_request_slow_ = !start.is_running;
  session_.enter_state(start.is_running ? kRunning : kWaiting);
}

void ShardExecutor::finish_slow_request(SlowResult result) {
  return_from_slow_request();
  resp::ReplyWriter& reply = session_.get_reply();
  shard::ReplyGate& gate = session_.get_output().get_gate();
  std::string& buffer = gate.get_buffer();
  const std::size_t reply_begin = buffer.size();
  // A command that wanted to block has a reply only if it was undone with an error.
  if (!result.reply.empty()) environment_.take_blocking_request();
  buffer.empty() ? buffer.swap(result.reply) : void(buffer += result.reply);
  if (result.failure) environment_.set_failure(std::move(*result.failure));
  environment_.forget_handled_failure(reply, reply_begin);
  if (session_.get_output().get_mode() != ReplyMode::kOn) session_.discard_muted_reply(reply_begin);
  shard::SlowCommandRunner& runner = get_shard().get_slow_command_runner();
  if (result.fork_dependency) {
    runner.hold_forked_reply(gate, result.operation, reply_begin, *result.fork_dependency);
    finish_transaction(*result.fork_dependency);
  } else {
    finish_transaction(runner.finish_offload(gate, result.operation, reply_begin));
    is_request_slow_ = session_.is_waiting();
  }
  if (blocked_command_) {
    conclude_retry(reply_begin);
  } else if (session_.is_executing()) {
    slow_request_cost_ = {.duration = result.duration,
                          .reply_bytes = reply.get_position() - reply_begin};
    port_.get_statistics().record_call(session_.get_last_command()->index,
                                       reply.get_bytes_since(reply_begin), result.duration);
    if (result.request.is_block()) session_.discard_block();
    if (environment_.has_blocking_request()) start_blocking(result.request, result.operation.slot);
    session_.finish_request(reply_begin);
  }
}

void ShardExecutor::repeat_slow_request() {
  return_from_slow_request();
  environment_.discard_attempt();
  session_.enter_state(blocked_command_ ? kBlocked : kWaiting);
}

void ShardExecutor::return_from_slow_request() {
  session_.enter_state(kExecuting);
  environment_.get_watches().set_ignores_writes(false);
  session_.wake();
}

// --- Blocking commands ---

void ShardExecutor::start_blocking(const AtomicRequest& request, std::optional<Slot> slot) {
  session_.get_wait_limit().reset();
  blocked_command_ = std::make_unique<BlockedCommand>(session_, *request.spec, request.arguments,
                                                      slot, *environment_.take_blocking_request());
}

bool ShardExecutor::has_due_retry() const {
  return session_.is_blocked() && blocked_command_->needs_retry();
}

BlockedCommand::RetryResult ShardExecutor::retry_blocked_command(
    std::optional<MonotonicTime> arrival_time) {
  session_.enter_state(kExecuting);
  const std::size_t reply_begin = session_.get_reply().get_position();
  forget_arrival_round();
  port_.refresh_shard_time();
  const AtomicRequest request = blocked_command_->get_request();
  shard::Operation operation = make_operation(request.spec->flags, blocked_command_->get_slot());
  // The keys of several slots were on this shard when the command blocked, and may have moved.
  for (const std::uint32_t index : operation.slot
                                       ? commands::KeyIndexes()
                                       : get_key_indexes(*request.spec, request.arguments)) {
    if (const Slot slot = get_key_slot(request.arguments[index]); !port_.owns_slot(slot))
      operation.slot = slot;
  }
  const bool is_replica_read =
      port_.get_role() == shard::Role::kReplica && operation.access == shard::Access::kReplicaRead;
  shard::TimeWait& time_wait = session_.get_output().get_gate().get_time_wait();
  if (!blocked_command_->is_deferred()) time_wait.forget_arrival_time();
  const std::optional<MonotonicTime> min_lease_time =
      is_replica_read ? await_min_lease_time() : MonotonicTime::min();
  if (!min_lease_time) return conclude_retry(reply_begin);
  const UserDirectory& users = port_.get_context().users;
  if (const auto error = session_.check_permissions(*request.spec, request.arguments)) {
    session_.write_failure(make_rejection(*error));
  } else if (!users.has_lease(port_.read_clock()) || users.get_confirmed_time() < *min_lease_time) {
    session_.write_failure(session_.make_unconfirmed_users_failure(operation.slot));
  } else if (!check_admission(operation)) {
    // The command shares the clock samples of the request that woke it. While it waited for its
    // own, the rest of that pipeline could take its element.
    const bool shares_samples =
        arrival_time && !time_wait.has_arrival_time() && port_.get_role() == shard::Role::kPrimary;
    if (shares_samples)
      time_wait.record_arrival_time(std::max(*arrival_time, session_.get_last_request_time()));
    execute_atomically(operation, request);
    // The requests behind this command may have arrived after those samples.
    if (shares_samples) time_wait.forget_arrival_time();
  }
  return conclude_retry(reply_begin);
}

BlockedCommand::RetryResult ShardExecutor::conclude_retry(std::size_t reply_begin) {
  using enum BlockedCommand::RetryResult;
  const bool is_complete = session_.is_executing();
  blocked_command_->record_retry(is_complete);
  if (!is_complete) {
    if (session_.is_waiting()) session_.enter_state(kBlocked);
    return kNotAttempted;
  }
  session_.wake();
  if (environment_.take_blocking_request()) {
    session_.get_output().get_gate().end_lock_wait();
    session_.get_wait_limit().reset();
    session_.enter_state(kBlocked);
    session_.handle_repeated_blocking();
    return kStillBlocked;
  }
  if (const resp::ReplyWriter& reply = session_.get_reply(); reply.has_error_at(reply_begin)) {
    port_.get_statistics().record_failure(blocked_command_->get_request().spec->index,
                                          reply.get_bytes_since(reply_begin));
  }
  blocked_command_.reset();
  session_.finish_request(reply_begin);
  return kFinished;
}

void ShardExecutor::stop_blocking() {
  if (!session_.is_blocked()) return;
  blocked_command_.reset();
  session_.enter_state(kIdle);
}

void ShardExecutor::continue_blocked_command() {
  if (!has_due_retry()) return;
  blocked_command_->retry();
  port_.serve_blocked_clients(&session_.get_output().get_gate().get_time_wait());
}

void ShardExecutor::unblock(std::optional<Failure> failure) {
  if (!failure) return blocked_command_->time_out();
  const std::size_t reply_begin = session_.get_reply().get_position();
  forget_arrival_round();
  port_.get_statistics().record_error(failure->error);
  session_.write_failure(*std::move(failure));
  stop_blocking();
  session_.finish_request(reply_begin);
  session_.wake();
}

}  // namespace keelkv::server
