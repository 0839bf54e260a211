#include "server/session.h"

#include "base/logging.h"
#include "commands/command_error.h"
#include "commands/interruption.h"
#include "commands/slot_scope.h"
#include "server/cross_shard/monitored_commands.h"
#include "server/cross_shard/participant_commands.h"
#include "server/request_scheduler.h"

namespace keelkv::server {

using commands::Arguments;
using commands::CommandSpec;
using enum RequestState;

namespace {

std::string describe_buffers(std::size_t byte_count) {
  return fmt::format("it buffers {} bytes, and the node is at max_memory", byte_count);
}

}  // namespace

Session& get_session(commands::Environment& environment) {
  return static_cast<ClientEnvironment&>(environment).get_session();
}

Session::Session(PortExecutor& port, std::uint64_t id)
    : port_(port),
      id_(id),
      last_request_time_(port.read_clock()),
      authorization_(port.get_context().users),
      output_(*this),
      buffers_(port.get_context().buffer_totals, port.get_context().memory_budget),
      info_{.created_at = last_request_time_} {
  port.sessions_.emplace_hint(port.sessions_.end(), id, this);
}

Session::~Session() { port_.sessions_.erase(id_); }

// --- The client ---

std::string Session::describe_for_log() const {
  return fmt::format("client {} at {} (user {:?})", id_, info_.address, get_user_name());
}

bool Session::authenticate(std::string_view name, std::string_view password) {
  if (!authorization_.authenticate(name, password, last_request_time_)) return false;
  handle_user_change();
  return true;
}

std::optional<std::string> Session::check_permissions(const CommandSpec& spec,
                                                      Arguments arguments) {
  // Handshakes need no user. Nor does KEELKV AWAIT, which a worker sends and which changes nothing.
  if (spec.has_flag(commands::kNoAuth) &&
      (spec.handler == nullptr || spec.has_flag(commands::kBlocking))) {
    return std::nullopt;
  }
  if (get_user() == nullptr) return "NOAUTH Authentication required.";
  if (commands::is_scoped_request(spec)) [[unlikely]] {
    // The messages of a transaction across shards pass each of their commands to this function.
    const Arguments command =
        commands::find_client_command(spec, arguments, port_.get_topology().cluster_version);
    const CommandSpec* const command_spec =
        command.empty() ? nullptr : get_command_table().resolve_command(command);
    return command_spec == nullptr || commands::is_scoped_request(*command_spec)
               ? std::nullopt
               : check_permissions(*command_spec, command);
  }
  const std::optional<Denial> denial = get_user()->check_request(spec, arguments);
  if (!denial) return std::nullopt;
  port_.get_acl_log().add_denial(*denial, get_user_name(), info_.address);
  return describe_denial(*denial, get_user_name());
}

AuditRecord& Session::get_audit_record() {
  if (!audit_record_) {
    audit_record_ =
        std::make_unique<AuditRecord>(get_user() == nullptr ? "" : get_user_name(), info_.address);
  }
  return *audit_record_;
}

void Session::write_audit_record(std::size_t reply_begin) {
  if (state_.is_in(kDelegated)) return;  // finish_delegated_request() has the result.
  std::exchange(audit_record_, nullptr)->finish_request(get_reply().get_bytes_since(reply_begin));
}

void Session::discard_audit_record() {
  if (audit_record_) std::exchange(audit_record_, nullptr)->discard_commands();
}

void Session::discard_block() {
  command_queue_.reset();
  get_watches().clear();
}

// --- Failures ---

Dispatch Session::write_failure(Failure failure) {
  if (port_.is_endpoint()) failure.adapt_to_endpoint();
  failure.write_reply(get_reply());
  executor_.get_environment().set_failure(std::move(failure));
  return Dispatch::kRefused;
}

Dispatch Session::refuse_request(Failure failure) {
  if (last_command_ != nullptr && find_executed_queue(*last_command_) != nullptr) {
    discard_block();
    failure.discards_block = true;
  } else if (command_queue_) {
    command_queue_->has_rejected_command = true;
  }
  return write_failure(std::move(failure));
}

Failure Session::make_redirection(std::optional<Slot> slot) {
  Failure failure = get_locator().make_refusal(slot, view_);
  if (failure.outcome == Outcome::kMoved) port_.record_redirection(id_, *slot);
  return failure;
}

// A site's client has come through the gateway of this shard, so only another shard's slot moves
// it.
Failure Session::make_refusal(std::optional<Slot> slot) {
  if (view_ == control::kDirectView && !slot) return access_policy_.make_keyless_refusal();
  return view_ != control::kDirectView && get_locator().may_serve_slot(slot)
             ? get_locator().make_unavailability(slot)
             : make_redirection(slot);
}

Failure Session::describe_failed_reply(const shard::FailedReply& reply) {
  if (reply.is_uncertain) return make_uncertainty();
  Failure failure = make_refusal(reply.slot);
  port_.get_statistics().record_error(failure.error);
  return failure;
}

Failure Session::make_unconfirmed_users_failure(std::optional<Slot> /*slot*/) const {
  return make_unavailability(
      "This node cannot confirm that its users are current; nothing was executed");
}

void Session::discard_muted_reply(std::size_t reply_begin) {
  const bool is_confirmation = last_command_ != nullptr &&
                               last_command_->has_flag(kIgnoresReplyMode) && !command_queue_ &&
                               !get_reply().has_error_at(reply_begin);
  if (audit_record_) audit_record_->set_original_reply(get_reply().get_bytes_since(reply_begin));
  if (!is_confirmation) get_reply().truncate(reply_begin);
}

// --- The steps of a request ---

bool Session::resume_after_wait(const ClientRequest& request) {
  has_closed_during_wait_ |= is_closing();
  std::optional<CallCost> cost = executor_.take_slow_request_cost();
  if (!cost) return false;
  cost->request_bytes = request.bytes.size();
  port_.get_recorder().record_cost(*request.spec, request.arguments, *cost, info_);
  if (port_.get_recorder().has_monitors()) report_to_monitors(request);
  port_.serve_blocked_clients(&output_.get_gate().get_time_wait());
  return true;
}

std::optional<Dispatch> Session::confirm_users(const ClientRequest& request) {
  using Decision = ClientAuthorization::Decision;
  const CommandSpec& spec = *request.spec;
  const CommandQueue* const queue = find_executed_queue(spec);
  if (((spec.flags | (queue ? queue->flags : 0)) & kNeedsConfirmation) != 0 &&
      !may_run_slow_request()) {
    return postpone_request();
  }
  const Decision decision = authorization_.decide_request(
      spec, request.arguments, queue ? std::optional(queue->flags) : std::nullopt,
      last_request_time_);
  if (decision == Decision::kProceed) return std::nullopt;
  if (decision == Decision::kConfirm) {
    enter_state(kAuthorizing);
    port_.confirm_users(id_, authorization_.get_confirmation_timeout());
    return Dispatch::kWaiting;
  }
  std::optional<Slot> slot;
  if (get_user() != nullptr) merge_key_slots(spec, request.arguments, slot);
  return refuse_request(make_unconfirmed_users_failure(slot));
}

void Session::handle_confirmation(bool is_confirmed) {
  authorization_.record_confirmation(is_confirmed, port_.read_clock());
  enter_state(kWaiting);
  wake();
}

std::optional<Dispatch> Session::wait_for_pause(const CommandSpec& spec) {
  const CommandQueue* const queue = find_executed_queue(spec);
  if (!port_.get_pause().applies_to(((queue ? queue->flags : spec.flags) & kWriteFlags) != 0))
    return std::nullopt;
  wait_limit_.reset();  // The pause has its own deadline, which an operator has chosen.
  record_move_check();
  executor_.get_environment().get_move_checker().record_other_wait();
  return postpone_request();
}

std::optional<Dispatch> Session::check_publishing_block(const CommandSpec& spec) {
  const CommandQueue* const queue = find_executed_queue(spec);
  if (queue == nullptr || (queue->flags & commands::kPublishes) == 0 ||
      queue->has_rejected_command || queue->has_several_slots || !follows_failed_write()) {
    return std::nullopt;
  }
  // No stock client resends a block after the EXECABORT of refuse_request().
  discard_block();
  return write_failure(make_publisher_failure());
}

bool Session::has_missed_move(const ShardScope& scope) {
  if (scope.is_empty()) return false;
  record_move_check();
  return executor_.get_environment().get_move_checker().has_missed_move(scope);
}

void Session::report_to_monitors(const ClientRequest& request) {
  if (!is_monitored()) return;
  port_.get_recorder().report_to_monitors(*request.spec, request.arguments, info_);
  for (const Arguments command :
       cross_shard::list_monitored_commands(*request.spec, request.arguments)) {
    if (const CommandSpec* spec = get_command_table().resolve_command(command))
      port_.get_recorder().report_to_monitors(*spec, command, info_);
  }
}

bool Session::try_shed_request(const CommandSpec* spec, Arguments arguments) {
  // An overdue request may have arrived after the wait of an earlier one began.
  if (!is_waiting()) output_.get_gate().get_time_wait().forget_arrival_time();
  if (spec == nullptr || get_user() == nullptr || executor_.has_finished_slow_request())
    return false;
  const bool is_independent =
      command_queue_ ? spec->has_flag(kExecutesQueue)
                     : spec->has_keys() && (spec->categories & commands::kTransactionCategory) == 0;
  if (!is_independent || !prepare_shedding(*spec, arguments)) return false;
  if (command_queue_) discard_block();
  enter_state(kExecuting);
  last_command_ = spec;
  output_.get_gate().end_backlog_wait();
  const std::size_t reply_begin = get_reply().get_position();
  Failure failure = make_unavailability("The node is overloaded; nothing was executed");
  if (port_.is_endpoint()) failure.adapt_to_endpoint();
  port_.get_recorder().record_rejection(spec, failure.error);
  write_failure(std::move(failure));
  finish_request(reply_begin);
  return true;
}

// --- Delegated requests ---

void Session::delegate_request() {
  if (is_in_nested_command()) commands::throw_error("ERR Command not allowed inside a transaction");
  if (!may_run_slow_request()) throw commands::WorkLimitExceeded();
  enter_state(kDelegated);
}

Session::Resumer Session::suspend() {
  delegate_request();
  return [post = port_.make_session_poster(id_)](ReplyFunction write_reply) {
    post([write_reply = std::move(write_reply)](Session& session) mutable {
      session.finish_delegated_request([&] { write_reply(session, session.get_reply()); });
    });
  };
}

void Session::finish_delegated_request(absl::FunctionRef<void()> write_reply) {
  enter_state(kExecuting);
  executor_.forget_arrival_round();
  if (is_closing()) abandon_pops();
  const std::size_t reply_begin = get_reply().get_position();
  try {
    write_reply();
  } catch (const commands::CommandError& error) {
    get_reply().write_error(error.what());
  }
  finish_request(reply_begin);
  wake();
}

// --- Turns ---

void Session::schedule_wakeup() { port_.get_context().scheduler.schedule_wakeup(*this); }

void Session::schedule_turn() { port_.get_context().scheduler.schedule_turn(*this); }

void Session::schedule_further_turn() {
  if (has_waiting_requests_ && !is_waiting() && !is_parsing_large_request_ && can_execute())
    schedule_turn();
}

void Session::append_input(std::string_view bytes) {
  input_.append(bytes);
  output_.get_gate().record_arrival(port_.get_read_round());
}

bool Session::waits_for_other_clients() const {
  if (!is_waiting()) return state_.is_in(kIdle);
  // One slow request is no overload, so it counts only for a session that was already delayed.
  const std::optional<MonotonicTime> start_time = port_.get_offloader().find_start_time();
  return output_.get_gate().is_waiting_for_backlog() ||
         (start_time && wait_limit_.was_delayed_before(*start_time));
}

void Session::start_large_request() {
  buffers_.release_bytes(input_.get_size());
  const std::shared_ptr<LargeRequest> request =
      input_.take_large_request(has_reserved_input() ? nullptr : port_.get_context().memory_budget);
  if (copies_requests()) request->reserve_copy();
  large_request_ = request;
  is_parsing_large_request_ = true;
  port_.run_short_task([request, &table = get_command_table(),
                        post = port_.make_session_poster(id_)] {
    post([is_parsed = request->parse(table)](Session& session) {
      session.is_parsing_large_request_ = false;
      is_parsed ? session.wake() : session.refuse_input(session.large_request_->get_bytes().size());
    });
  });
}

bool Session::execute_large_request(MonotonicTime& now) {
  if (!large_request_) return true;
  if (is_parsing_large_request_) return false;
  const LargeRequest::Scope scope(*large_request_);
  ClientRequest request{.spec = large_request_->find_spec(),
                        .arguments = large_request_->get_arguments(),
                        .bytes = large_request_->get_bytes()};
  executor_.set_has_large_arguments(request.bytes.size() > kMaxInlineArgumentBytes &&
                                    request.spec != nullptr &&
                                    !cross_shard::is_release_command(*request.spec));
  const bool is_consumed = execute_request(request, now);
  executor_.set_has_large_arguments(false);
  if (!is_consumed) return false;
  if (copies_requests())
    buffers_.adopt_bytes(request.bytes.size() + BufferAccount::kUnreservedBytes);
  large_request_.reset();
  return true;
}

// --- The limits of the buffers ---

void Session::enforce_buffer_limit(BufferAccount::Excess excess) {
  using enum BufferAccount::Excess;
  if (has_reserved_input()) return;
  if (excess == kLargeBuffers) {
    abort_at_limit(fmt::format("it buffers {} bytes, and the node is at max_client_buffer_size {}",
                               buffers_.get_large_bytes(),
                               port_.get_context().buffer_totals.max_large_bytes));
  } else if (excess != kNone && !executor_.has_finished_slow_request()) {
    excess == kOutput ? abort_at_memory_limit() : refuse_input(get_reserved_bytes());
  }
}

void Session::abort_at_memory_limit() { Session::refuse_input(get_reserved_bytes()); }

void Session::refuse_input(std::size_t byte_count) {
  port_.get_context().memory_budget->record_refusal();
  abort_at_limit(describe_buffers(byte_count));
}

void Session::abort_at_limit(std::string_view cause) {
  if (is_aborted() || has_reserved_input() || defers_disconnection()) return;
  log_warning("disconnecting client {} at {}: {}", id_, info_.address, cause);
  ++port_.get_statistics().buffer_limit_disconnection_count;
  disconnect_at_limit();
}

void Session::free_empty_buffers() {
  input_.free_if_empty();
  output_.get_gate().free_if_empty();
}

}  // namespace keelkv::server
