#include "server/endpoint/endpoint_session.h"

#include "base/codec.h"
#include "base/injection.h"
#include "base/logging.h"
#include "server/connection/remote_channel.h"
#include "server/cross_shard/home_messages.h"
#include "server/endpoint/endpoint_executor.h"
#include "server/executor/parked_request.h"

namespace keelkv::server {
namespace {

using commands::CommandSpec;
using shard::Verdict;

// Beyond this, writes wait for backlog space in the shared session, and delay the reads behind
// them.
constexpr std::size_t kMaxSessionCountForBacklog = 256;

shard::RequestIdentity get_identity(const RelayedRequest& request) {
  return {.stamp = request.stamp,
          .client_id = request.client_id,
          .client_end_stamp = request.client_end_stamp,
          .slot = request.slot,
          .spans_slots = (request.flags & (kHasSeveralSlots | kHasTotalOrder)) != 0,
          .is_resend = (request.flags & (kIsResend | kIsInternalRead)) == kIsResend,
          .follows_all_slots = (request.flags & kFollowsAllSlots) != 0};
}

// `queue` is null unless the request is a block.
bool may_write(const CommandSpec& spec, const CommandQueue* queue) {
  return ((queue != nullptr ? queue->flags : spec.flags) & kWriteFlags) != 0;
}

// Returns whether the command may leave state in its session, or is likely to wait. Any other wait
// undoes the attempt in the shared session.
bool needs_own_session(const CommandSpec& spec) {
  if (spec.handler == nullptr) return !spec.has_flag(kExecutesQueue | kHasToken);
  return spec.has_flag(commands::kBlocking) ||
         (spec.categories & commands::kTransactionCategory) != 0;
}

Failure make_size_failure() {
  return {Outcome::kOutOfSpace, "OOM the request would exceed 'maxmemory'; nothing was executed"};
}

// Replies are matched to requests by their order, so a missing one would shift those of all later
// clients, and their users.
[[gnu::cold]] void write_missing_reply(Session& session) {
  const std::string_view name = session.get_last_command()->name;
  log_warning("command {:?} of {} has ended without a reply", name, session.describe_for_log());
  session.get_reply().write_error(fmt::format(
      "ERR internal error: '{}' has ended without a reply; it may or may not have been applied",
      name));
}

Redirection make_stream_redirection(const shard::SlotOwnership& ownership, RequestTag tag,
                                    Slot slot) {
  Redirection redirection{tag, slot, ownership.find_new_owner(slot), slot, slot};
  if (!redirection.new_shard_id) {
    redirection.new_shard_id = ownership.find_last_recipient(slot);
    return redirection;
  }
  for (const SlotRange& range : ownership.get_state().finished.slots) {
    if (range.first > slot || range.last < slot) continue;
    redirection.first_slot = range.first;
    redirection.last_slot = range.last;
  }
  return redirection;
}

}  // namespace

EndpointSession::EndpointSession(EndpointExecutor& executor)
    : PrimarySession(executor.get_primary_stream()), executor_(executor) {
  mark_key_use();
}

EndpointSession::~EndpointSession() {
  if (client_ == nullptr) return;
  executor_.forget_session();
  for (std::size_t index = released_count_; index < finished_count_; ++index) {
    if (requests_[index].reply_bytes > 0) requests_[index].get_stream().drop_reply();
  }
}

// --- Turns ---

bool EndpointSession::is_cancelled() const {
  return is_closed_ || client_->is_aborted || !client_->path->is_active() ||
         !get_stream().is_serving();
}

bool EndpointSession::can_execute() const {
  if (has_pending_request() || is_output_full(/*socket_bytes=*/0)) return false;
  if (client_ == nullptr) [[likely]] {
    return get_stream().is_serving() && !is_closed_;
  }
  // The attempt that consumes a slow request has no effect, and releases its memory.
  return get_executor().has_finished_slow_request() ||
         (!follows_shared_reply_ && executor_.has_credit(*client_) && !executor_.is_throttled() &&
          !is_cancelled() && !has_abandoned_pop());
}

void EndpointSession::handle_wakeup() {
  receive_late_input();
  send_replies();
  if (has_waiting_requests() || get_executor().has_due_retry()) schedule_turn();
  update_state();
}

void EndpointSession::finish_turn(bool is_input_exhausted) {
  end_parsing(is_input_exhausted);
  if (std::exchange(has_passed_read_, false)) executor_.get_read_session().handle_wakeup();
  send_replies();
  schedule_further_turn();
  update_state();
}

void EndpointSession::update_state() {
  account_buffers(/*other_bytes=*/0);
  if (client_ == nullptr) [[likely]] {
    if (!executor_.get_shared_session().has_current_request()) get_stream().finish_announcements();
    return executor_.send_backlogs();
  }
  // A write on another thread needs this session for its receipt.
  if (expects_callback() || released_count_ < finished_count_) return;
  const bool is_idle = !has_current_request() && get_input_bytes() == 0 &&
                       get_output().get_gate().is_empty() && get_watches().is_empty() &&
                       !get_watches().is_invalid();
  if (is_closed_ || client_->is_aborted || (is_idle && is_closing())) {
    is_closed_ = true;
    get_executor().stop_blocking();
    executor_.release_session(*client_, /*is_reusable=*/false);
  } else if (is_idle) {
    forget_earlier_waits();
    has_reserved_input_ = false;
    executor_.release_session(*client_, /*is_reusable=*/true);
  }
}

bool EndpointSession::waits_for_client() const {
  return client_ != nullptr && !has_pending_request() && get_output().get_gate().is_empty() &&
         (!has_waiting_requests() || !client_->has_credit());
}

// A client that has only watches keeps its connection, and its EXEC fails as after any conflict.
void EndpointSession::disconnect_at_limit() {
  if (has_current_request()) {
    client_->is_aborted = true;
    send_progress(Progress::kAborted);
  }
  get_watches().clear();
  wake();
}

void EndpointSession::free_empty_buffers() {
  Session::free_empty_buffers();
  requests_.free_if_empty();
  if (requests_.empty() && client_ == nullptr) context_.reset();
}

// --- Requests ---

bool EndpointSession::execute_request(ClientRequest& request, MonotonicTime& now) {
  if (resume_request(request)) [[unlikely]] {
    return true;
  }
  if (request.spec == nullptr || !has_current_request()) [[unlikely]] {
    reject_input();
    return true;
  }
  if ((request.spec->handler == nullptr || find_command_queue() != nullptr) &&
      take_block_command(request)) {
    if (get_port_executor().get_recorder().has_monitors()) [[unlikely]] {
      apply_context(*get_current_request().context);
      get_port_executor().get_recorder().report_to_monitors(*request.spec, request.arguments,
                                                            get_info());
    }
    return true;
  }
  RelayedRequest& relayed = get_current_request();
  relayed.get_stream().return_credit(std::exchange(relayed.cost, 0));
  if (client_ != nullptr && relayed.details && relayed.details->large_memory) [[unlikely]] {
    remove_admitted_input(std::exchange(relayed.details->large_memory, {})->get_size_bytes());
  }
  if (client_ == nullptr) [[likely]] {
    if (try_divert_request(request)) [[unlikely]] {
      return true;
    }
    if ((relayed.flags & kIsSingleRead) != 0 && try_pass_single_read(request, now)) return true;
  } else if (relayed.details && relayed.details->event) {
    get_watches().clear();
    skip_request();
    return true;
  }
  if (context_ != relayed.context) apply_context(*relayed.context);
  if (TrackingRegistry& tracking = get_port_executor().get_tracking(); tracking.has_trackers())
      [[unlikely]] {
    tracking.set_writer(make_writer_id(relayed.context->fields.origin_id, relayed.client_id),
                        get_id());
  }
  const std::size_t reply_begin = begin_attempt(request.spec, now);
  const Dispatch dispatch = dispatch_request(request);
  now = get_port_executor().read_clock();
  if (end_attempt(request, dispatch, reply_begin, now, [&] { finish_request(reply_begin); }))
      [[likely]] {
    return true;
  }
  const bool is_returned = std::exchange(is_request_returned_, false);
  if (client_ != nullptr || (!is_returned && must_wait_in_shared_session())) {
    executor_.start_progress_reports();
    return false;
  }
  undo_wait();
  relayed.get_path().is_active() && !is_returned ? divert_request(request) : skip_request();
  return true;
}

void EndpointSession::apply_context(const RelayedContext& context) {
  const RequestContext& fields = context.fields;
  const bool has_same_user = context_ && context_->fields.user_id == fields.user_id &&
                             context_->fields.user_name == fields.user_name;
  context_ = &context;
  if (!has_same_user) [[unlikely]] {
    apply_users();
  }
  get_reply().set_protocol(fields.is_resp3 ? resp::Protocol::kResp3 : resp::Protocol::kResp2);
  ClientEnvironment& environment = get_executor().get_environment();
  if (const bool needs_reads = (fields.session_flags & kNeedsScriptReads) != 0;
      needs_reads != (environment.find_script_reads() != nullptr)) [[unlikely]] {
    environment.set_records_script_reads(needs_reads);
  }
  get_info().address = fields.address;
}

void EndpointSession::apply_users() {
  context_ ? get_authorization().adopt_user(context_->fields.user_name, context_->fields.user_id)
           : get_authorization().adopt_user({}, 0);
}

[[gnu::always_inline]] inline Dispatch EndpointSession::dispatch_request(ClientRequest& request) {
  RelayedRequest& relayed = get_current_request();
  const CommandQueue* const queue = find_command_queue();
  awaits_acknowledgement_ = false;
  const shard::Decision decision = relayed.get_path().get_recorder().check_request(
      get_identity(relayed),
      may_write(*request.spec, queue) && (relayed.flags & kIsInternalRead) == 0,
      get_output().get_gate());
  if (decision.verdict != Verdict::kExecute) [[unlikely]] {
    return apply_decision(decision);
  }
  request.slot = relayed.slot;
  if ((relayed.flags & kIsWorkerRequest) != 0) [[unlikely]] {
    return submit_worker_request(request);
  }
  if (queue != nullptr) get_command_queue().slot = relayed.slot;
  if ((relayed.flags & (kFollowsWatch | kHasLostWatch | kHasSeveralSlots | kOnlySeeksReceipt)) !=
          0 ||
      is_overdue_ || relayed.details || get_user() == nullptr ||
      context_->fields.session_flags != 0) [[unlikely]] {
    if (const auto dispatch = check_unusual_request(request)) return *dispatch;
  }
  if (const auto dispatch = check_request(request)) return *dispatch;
  if (queue != nullptr) {
    if (const auto dispatch = check_publishing_block(*request.spec)) return *dispatch;
  }
  return get_executor().submit_request(request);
}

Dispatch EndpointSession::submit_worker_request(const ClientRequest& request) {
  const RelayedRequest& relayed = get_current_request();
  if (relayed.details && relayed.details->is_too_large) return write_failure(make_size_failure());
  return get_executor().submit_request(request);
}

std::optional<Dispatch> EndpointSession::check_unusual_request(ClientRequest& request) {
  RelayedRequest& relayed = get_current_request();
  if (std::exchange(is_overdue_, false)) {
    discard_block();
    get_output().get_gate().end_backlog_wait();
    return write_failure(make_unavailability("The node is overloaded; nothing was executed"));
  }
  if ((relayed.flags & kOnlySeeksReceipt) != 0) {
    if (find_command_queue() != nullptr) discard_block();
    return write_failure(make_uncertainty());
  }
  if (relayed.details && relayed.details->is_too_large) {
    get_watches().clear();
    return write_failure(make_size_failure());
  }
  if (get_user() == nullptr && !(relayed.details && relayed.details->has_confirmed_user)) {
    if (client_ == nullptr) return postpone_request();
    relayed.get_details().has_confirmed_user = true;
    await_unknown_user();
    return Dispatch::kWaiting;
  }
  if ((relayed.flags & kHasSeveralSlots) != 0) {
    if (!get_port_executor().find_shard()->get_slot_ownership().get_owned_slots().all()) {
      if (!get_port_executor().find_shard()->supports_transactions_across_shards())
        return refuse_request(make_rejection(kCrossSlotError));
      return_request();
      return postpone_request();
    }
    request.slot.reset();
    if (find_command_queue() != nullptr) {
      get_command_queue().slot.reset();
      get_command_queue().has_several_slots = false;
    }
  }
  // The endpoint sends UNWATCH only to a stream that has got a WATCH, so a read must leave no
  // state.
  if ((request.spec->categories & commands::kTransactionCategory) != 0 &&
      ((relayed.flags & kHasLostWatch) != 0 ||
       ((relayed.flags & kFollowsWatch) != 0 && get_watches().is_empty())) &&
      !reach_injection_point("bug_forget_lost_endpoint_watch")) {
    get_watches().lose_keys();
  }
  if ((context_->fields.session_flags & kNeedsExpiry) != 0) start_expiry_count();
  return std::nullopt;
}

Dispatch EndpointSession::apply_decision(const shard::Decision& decision) {
  RelayedRequest& request = get_current_request();
  switch (decision.verdict) {
    case Verdict::kAwaitAcknowledgement:
      awaits_acknowledgement_ = client_ != nullptr;
      executor_.add_acknowledgement_waiter();
      return postpone_request();
    case Verdict::kSuperseded:
      request.get_path().handle_path_end(request.get_path().get_recorder());
      return postpone_request();
    case Verdict::kEndStream:
      end_stream(decision.admission);
      return postpone_request();
    case Verdict::kWait:
      return postpone_request();
    case Verdict::kTableFull:
      return refuse_request(
          {Outcome::kOutOfSpace,
           "OOM the shard has too many unacknowledged replies of this endpoint or router; nothing "
           "was executed"});
    default:
      return write_stored_reply(decision);
  }
}

Dispatch EndpointSession::write_stored_reply(const shard::Decision& decision) {
  RelayedRequest& request = get_current_request();
  has_stored_outcome_ = true;
  if (find_command_queue() != nullptr) discard_block();
  if (decision.verdict == Verdict::kUncertain) return write_failure(make_uncertainty());
  if (decision.verdict == Verdict::kOutOfOrder) {
    return write_failure(make_unavailability(
        "The request was interrupted, and a later one has taken effect; nothing was executed"));
  }
  if (decision.verdict == Verdict::kStaleStamp) {
    request.get_stream().send_item({ItemType::kStampFloor, 0, request.tag, decision.floor});
    return write_failure(make_unavailability(
        "The request is older than the outcomes that its shard remembers; nothing was executed"));
  }
  ++get_port_executor().get_gateway().get_statistics().recovered_reply_count;
  get_output().get_gate().get_buffer().append(decision.reply);
  request.has_record = true;
  if (const auto outcome = static_cast<Outcome>(decision.outcome); outcome != Outcome::kExecuted) {
    // The stored reply is one error line.
    const std::string_view error = decision.reply.substr(1, decision.reply.size() - 3);
    get_executor().get_environment().set_failure({outcome, std::string(error)});
  }
  return Dispatch::kQueued;
}

bool EndpointSession::try_reroute_request(shard::Admission admission) {
  if (admission == shard::Admission::kUnavailable) return get_stream().try_close_for_failover();
  if (admission != shard::Admission::kNotPrimary && admission != shard::Admission::kSlotMoved)
    return false;
  // Otherwise a script has named a key of another shard.
  const Slot slot = get_current_request().slot;
  const bool has_moved = admission == shard::Admission::kNotPrimary ||
                         !get_locator().may_serve_slot(slot) ||
                         !get_port_executor().find_shard()->get_slot_ownership().is_served(slot);
  has_moved || !get_port_executor().find_shard()->supports_transactions_across_shards()
      ? end_stream(admission)
      : return_request();
  return true;
}

void EndpointSession::return_request() {
  const RelayedRequest& request = get_current_request();
  request.get_stream().get_client(request.get_path(), request.client_id).is_aborted = true;
  send_progress(Progress::kReturned);
  is_request_returned_ = client_ == nullptr;
  wake();
}

void EndpointSession::end_stream(shard::Admission admission) {
  const RelayedRequest& request = get_current_request();
  std::optional<Redirection> redirection;
  if (admission == shard::Admission::kSlotMoved) {
    redirection = make_stream_redirection(get_port_executor().find_shard()->get_slot_ownership(),
                                          request.tag, request.slot);
  }
  request.get_stream().end_after_replies(redirection);
}

// A refusal has to follow the lookup of the outcome table, so dispatch_request() writes it.
bool EndpointSession::prepare_shedding(const CommandSpec& /*spec*/,
                                       commands::Arguments /*arguments*/) {
  is_overdue_ = true;
  return false;
}

// The request then continues in an own session, which executes nothing during the throttling.
bool EndpointSession::must_postpone_large_reply() const {
  return this == &executor_.get_shared_session() && executor_.is_throttled();
}

// An own session may execute a request after the end of its announcement.
std::optional<Slot> EndpointSession::find_independent_slot() const {
  if (client_ != nullptr && !reach_injection_point("bug_cover_write_of_own_session"))
    return std::nullopt;
  const RelayedRequest& request = get_current_request();
  const bool follows_other_slots = (request.flags & kHasTotalOrder) != 0 &&
                                   request.client_end_stamp != request.stamp &&
                                   !reach_injection_point("bug_cover_write_in_total_order");
  if (follows_other_slots || (request.flags & kHasSeveralSlots) != 0) return std::nullopt;
  return request.slot;
}

bool EndpointSession::follows_failed_write() const {
  if (!has_current_request()) return false;
  const RelayedRequest& request = get_current_request();
  const RelayedClient* const client =
      request.get_stream().find_client(request.get_path(), request.client_id);
  return (request.flags & kFollowsFailedWrite) != 0 ||
         (client != nullptr && client->unreceived_failure_count > 0);
}

std::shared_ptr<const void> EndpointSession::find_write_permit() const {
  return get_current_request().get_path().get_recorder().get_write_permit();
}

void EndpointSession::claim_messages(const shard::Dependency& dependency) {
  if (has_published_message(get_port_executor().get_outbox().get_messages()))
    take_published_messages(dependency, get_current_request().get_details().messages);
}

void EndpointSession::report_script_reads(const ScriptReads& reads) {
  const RelayedRequest& request = get_current_request();
  const Lsn lsn = get_port_executor().find_shard()->get_applied_lsn();
  request.get_stream().send_item(
      {ItemType::kEndpointScriptReads, 0, request.tag, lsn, encode(reads)});
}

// A worker repeats its own requests after UNCERTAIN.
std::size_t EndpointSession::count_receipt_bytes(std::string_view reply) const {
  return (get_current_request().flags & (kIsInternalRead | kIsWorkerRequest)) != 0
             ? 0
             : cross_shard::remove_execute_result(reply).size();
}

ReplySpace EndpointSession::check_reply_space(const ReplySize& size) {
  const RelayedRequest& request = get_current_request();
  shard::OutcomeRecorder& recorder = request.get_path().get_recorder();
  if (recorder.is_reply_within_soft_limits(size.reply_bytes)) return ReplySpace::kAvailable;
  if (const ReplySpace space = check_node_space(size); space != ReplySpace::kAvailable)
    return space;
  return recorder.has_reply_space(get_identity(request), size.reply_bytes) ? ReplySpace::kAvailable
                                                                           : ReplySpace::kInUse;
}

ReplySpace EndpointSession::check_remote_space(std::size_t reply_bytes) {
  RelayedRequest& request = get_current_request();
  return request.get_path().get_recorder().has_reply_memory(get_identity(request), reply_bytes)
             ? request.get_stream().reserve_reply(request, reply_bytes)
             : ReplySpace::kInUse;
}

void EndpointSession::write_receipt(std::string_view reply, std::string& output) {
  if (!get_executor().get_reply_guard().must_store_reply()) [[likely]] {
    return append_receipt(reply, output, shard::ReplyStorage::kWithinSoftLimits);
  }
  if (!get_current_request().get_path().get_recorder().is_reply_within_soft_limits(reply.size()))
    reserve_receipt_memory(reply.size());
  append_receipt(reply, output, shard::ReplyStorage::kAlways);
}

void EndpointSession::write_receipt_without_reply(std::string_view reply, std::string& output) {
  append_receipt(reply, output, shard::ReplyStorage::kNever);
}

inline void EndpointSession::append_receipt(std::string_view reply, std::string& output,
                                            shard::ReplyStorage storage) {
  RelayedRequest& request = get_current_request();
  request.has_record = true;
  if ((request.flags & kIsInternalRead) != 0) return;
  if (cross_shard::has_execute_result(reply)) [[unlikely]] {
    reply = cross_shard::remove_execute_result(reply);
    // A blocking command has found nothing, so this is not its final record.
    if (reply.empty()) return;
  }
  request.get_path().get_recorder().write_receipt(get_identity(request), reply, output, storage);
}

void EndpointSession::finish_request(std::size_t reply_begin) {
  finish_audit(reply_begin);
  end_execution();
  if (get_reply().get_position() == reply_begin) [[unlikely]] {
    if (has_pending_request()) return;
    write_missing_reply(*this);
  }
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  RelayedRequest& request = get_current_request();
  Outcome outcome = Outcome::kExecuted;
  if (std::unique_ptr<Failure> failure = get_executor().get_environment().take_failure())
      [[unlikely]] {
    outcome = failure->outcome;
    record_failure(request, std::move(*failure));
  }
  if (has_stored_outcome_) [[unlikely]] {
    has_stored_outcome_ = false;
  } else if (request.has_record) {
    request.record_lsn = get_output().get_last_dependency().lsn;
  } else if ((request.flags & kIsInternalRead) == 0 && !cross_shard::has_execute_result(reply)) {
    request.get_path().get_recorder().keep_reply(get_identity(request), reply,
                                                 std::to_underlying(outcome));
  }
  if (finish_expiry_count()) [[unlikely]] {
    request.get_stream().send_item({ItemType::kEndpointExpiry, 0, request.tag});
  }
  // A block's AUTH or HELLO must not apply to the next request, which may be another client's.
  if (get_last_command()->handler == nullptr) {
    context_.reset();
    get_info().name.clear();
  }
  request.reply_bytes = reply.size();
  request.get_stream().add_reply(request);
  ++finished_count_;
  is_overdue_ = false;
  reported_progress_.reset();
}

void EndpointSession::record_failure(RelayedRequest& request, Failure failure) {
  if (!failure.loses_valid_write()) return;
  std::optional<ClientKey> failed_writer;
  if (is_failed_write(failure) || (request.flags & kOnlySeeksReceipt) != 0 ||
      (request.details && request.details->is_too_large)) {
    failed_writer = ClientKey{request.context->index, request.client_id};
    ++request.get_stream()
          .get_client(request.get_path(), request.client_id)
          .unreceived_failure_count;
  }
  request.get_details().failure =
      FailureDetails{std::to_underlying(failure.outcome), std::move(failure.error), failure.slot,
                     failure.discards_block, failed_writer};
}

void EndpointSession::skip_request() {
  set_command_queue(nullptr);
  ++finished_count_;
  is_overdue_ = false;
}

// --- Requests that leave the shared session ---

[[gnu::always_inline]] inline bool EndpointSession::try_divert_request(
    const ClientRequest& request) {
  const RelayedRequest& relayed = get_current_request();
  RelayedStream& stream = relayed.get_stream();
  RelayedClient* const client = stream.find_client(relayed.get_path(), relayed.client_id);
  const bool is_ordinary =
      !relayed.details && !needs_own_session(*request.spec) &&
      (!executor_.is_throttled() || may_write(*request.spec, find_command_queue())) &&
      (relayed.flags & (kFollowsWatch | kHasLostWatch)) == 0 &&
      ((relayed.flags & kFollowsSingleRead) == 0 ||
       executor_.get_read_session().find_last_held_request(relayed) == nullptr);
  const bool is_dropped =
      !relayed.get_path().is_active() || (client != nullptr && client->is_aborted);
  if (is_ordinary && !is_dropped &&
      (client == nullptr || (!client->session && executor_.has_credit(*client)))) [[likely]] {
    return false;
  }
  if (is_waiting()) undo_wait();
  if (relayed.details && relayed.details->event) {
    if (client != nullptr) apply_event(*client, relayed);
    skip_request();
  } else {
    is_dropped ? skip_request() : divert_request(request);
  }
  return true;
}

// The read session has no input, so it takes no request that would wait in a shared session.
inline bool EndpointSession::try_pass_single_read(ClientRequest& request, MonotonicTime& now) {
  EndpointSession& session = executor_.get_read_session();
  if (&session == this || is_waiting() || is_overdue_ || !session.can_execute() ||
      get_port_executor().find_shard()->is_offloaded() ||
      !get_authorization().may_proceed(request.spec->flags, now)) {
    return false;
  }
  session.requests_.get_tail().push_back(std::move(get_current_request()));
  skip_request();
  session.get_output().get_gate().record_arrival(get_port_executor().get_read_round());
  const bool is_consumed = session.execute_request(request, now);
  KEELKV_CHECK(is_consumed, "{} waits in the read session", request.spec->name);
  has_passed_read_ = true;
  return true;
}

// Such a wait would take each of the following requests to a session of its own.
bool EndpointSession::must_wait_in_shared_session() const {
  if (!is_waiting()) return true;
  return get_current_request().get_path().is_active() &&
         (get_port_executor().find_shard()->is_offloaded() ||
          (get_output().get_gate().is_waiting_for_backlog() &&
           executor_.get_own_session_count() >= kMaxSessionCountForBacklog));
}

void EndpointSession::undo_wait() {
  enter_state(RequestState::kExecuting);
  discard_audit_record();
  end_execution();
  forget_earlier_waits();
  finish_expiry_count();
  get_output().get_gate().end_backlog_wait();
}

void EndpointSession::divert_request(const ClientRequest& request) {
  RelayedRequest& relayed = get_current_request();
  RelayedClient& client = relayed.get_stream().get_client(relayed.get_path(), relayed.client_id);
  if (!client.session) {
    executor_.assign_session(client);
    // At most one of the two has replies of the client.
    for (EndpointSession* shared :
         {&executor_.get_shared_session(), &executor_.get_read_session()}) {
      RelayedRequest* const held = shared->find_last_held_request(relayed);
      if (held == nullptr || reach_injection_point("bug_overtake_shared_reply")) continue;
      client.session->follows_shared_reply_ = held->get_details().precedes_own_session = true;
    }
  }
  EndpointSession& session = *client.session;
  if (relayed.details && relayed.details->has_closed_client &&
      request.spec->has_flag(commands::kBlocking)) {
    session.has_input_ended_ = true;
    session.abandon_pops();
  }
  if (relayed.details && relayed.details->is_large && !relayed.details->is_too_large) {
    session.has_reserved_input_ = relayed.details->has_reserved_memory;
    session.receive_owned_requests(std::move(relayed.details->large_bytes));
    session.add_admitted_input(relayed.details->large_memory->get_size_bytes());
    relayed.details->is_large = false;
  } else if (const CommandQueue* queue = find_command_queue()) {
    // The block's commands have left the input by the time of its EXEC.
    std::string bytes;
    RemoteChannel::encode_block(*queue, bytes);
    session.receive_owned_requests(std::move(bytes));
  } else {
    session.receive_requests(request.bytes);
  }
  session.requests_.get_tail().push_back(std::move(relayed));
  if (session.get_input_bytes() > kMaxWaitingInputBytes) session.update_state();
  skip_request();
}

RelayedRequest* EndpointSession::find_last_held_request(const RelayedRequest& request) {
  if (request.client_end_stamp == request.stamp) return nullptr;
  for (std::size_t index = finished_count_; index-- > released_count_;) {
    RelayedRequest& held = requests_[index];
    if (held.reply_bytes > 0 && held.client_id == request.client_id &&
        held.context->path == request.context->path) {
      return &held;
    }
  }
  return nullptr;
}

void EndpointSession::apply_closing(const RelayedRequest& event) {
  wake();
  if (event.details->event->event == ClientEvent::kClose) {
    is_closed_ = true;
    return get_port_executor().get_offloader().cancel_request(get_executor());
  }
  has_input_ended_ = true;
  if (event.tag == kIsClientGone && has_parked_request(*this) && !is_cancelled() &&
      get_output().get_gate().is_empty()) {
    client_->is_aborted = true;
    send_progress(Progress::kAborted);
  }
}

// The event still takes its turn, which ends the effect of kClose.
void EndpointSession::anticipate_closing(const RelayedRequest& event) {
  const bool is_close = event.details->event->event == ClientEvent::kClose;
  const bool is_offloaded = get_port_executor().find_shard()->is_offloaded();
  if ((!is_close && event.details->event->event != ClientEvent::kEndOfInput) ||
      (!is_offloaded && !is_waiting() && can_execute())) {
    return;
  }
  const RelayedRequest* oldest = nullptr;
  for (std::size_t index = finished_count_; index < requests_.size(); ++index) {
    RelayedRequest& request = requests_[index];
    if (request.client_id != event.client_id || request.context->path != event.context->path ||
        (request.flags & kIsWorkerRequest) != 0 || (request.details && request.details->event)) {
      continue;
    }
    request.get_details().has_closed_client = true;
    if (oldest == nullptr) oldest = &request;
  }
  RelayedStream& stream = event.get_stream();
  const RelayedClient* const client = stream.find_client(event.get_path(), event.client_id);
  EndpointSession* const session = client == nullptr ? nullptr : client->session.get();
  if (session != nullptr) session->apply_closing(event);
  if (oldest == nullptr) return;
  const bool is_parked = event.tag == kIsClientGone && is_offloaded &&
                         (session == nullptr || session->requests_.empty()) &&
                         find_last_held_request(*oldest) == nullptr;
  if (!is_close && !is_parked) return;
  stream.get_client(event.get_path(), event.client_id).is_aborted = true;
  if (!is_close)
    stream.send_item({ItemType::kProgress, 0, oldest->tag, std::to_underlying(Progress::kAborted)});
}

void EndpointSession::apply_event(RelayedClient& client, const RelayedRequest& request) {
  const ClientEventDetails& details = *request.details->event;
  if (details.event == ClientEvent::kClose) {
    client.is_aborted = false;
    client.uncredited_bytes = client.unreceived_failure_count = 0;
  } else if (details.event == ClientEvent::kFailureReceived) {
    client.unreceived_failure_count -= std::min(client.unreceived_failure_count, 1UZ);
  }
  if (!client.session) return request.get_stream().prune_client(client);
  EndpointSession& session = *client.session;
  const auto visit_waiting_requests = [&session](const auto& visit) {
    for (std::size_t index = session.finished_count_; index < session.requests_.size(); ++index)
      visit(session.requests_[index]);
  };
  switch (details.event) {
    case ClientEvent::kUnwatch: {
      RelayedRequest& entry = session.add_request(kPlaceholderRequest);
      entry.context = request.context;
      entry.get_details().event = details;
      break;
    }
    case ClientEvent::kEndOfInput:
    case ClientEvent::kClose:
      session.apply_closing(request);
      break;
    case ClientEvent::kUnblock:
      if (!session.is_blocked() || session.get_current_request().tag != request.tag) break;
      session.get_executor().unblock(
          details.error.empty()
              ? std::nullopt
              : std::optional(Failure{static_cast<Outcome>(details.outcome), details.error}));
      break;
    case ClientEvent::kAcknowledge:
      visit_waiting_requests([end_stamp = request.tag](RelayedRequest& waiting) {
        waiting.client_end_stamp =
            std::max(waiting.client_end_stamp, std::min(end_stamp, waiting.stamp));
      });
      break;
    case ClientEvent::kReplyMemoryAnswer:
      visit_waiting_requests([&](RelayedRequest& waiting) {
        if (waiting.tag != request.tag) return;
        waiting.get_details().awaits_reply_memory_answer = false;
        waiting.get_details().reply_memory_answer = static_cast<Outcome>(details.outcome);
      });
      // After a refusal, the request asks again at the next tick.
      if (details.outcome != std::to_underlying(Outcome::kExecuted)) return;
      break;
    case ClientEvent::kFailureReceived:
      visit_waiting_requests([](RelayedRequest& waiting) { waiting.flags |= kFollowsFailedWrite; });
  }
  session.wake();
}

// --- Replies ---

void EndpointSession::send_replies() {
  if (!get_stream().is_serving()) return;
  release_replies();
  const bool is_gate_empty = get_output().get_gate().is_empty();
  if (is_gate_empty) released_count_ = finished_count_;
  finished_count_ -= released_count_;
  requests_.remove_prefix(std::exchange(released_count_, 0));
  if (client_ != nullptr && is_gate_empty && has_current_request()) [[unlikely]] {
    if (is_blocked() || has_abandoned_pop()) {
      const Progress progress = has_input_ended_ ? Progress::kAbandoned : Progress::kBlocked;
      if (reported_progress_ != progress && !is_cancelled())
        send_progress(progress, encode_resolved_request());
    } else if (awaits_acknowledgement_ && reported_progress_ != Progress::kAwaitsAcknowledgement) {
      send_progress(Progress::kAwaitsAcknowledgement);
    }
  }
  if (is_gate_empty) get_output().forget_released_replies();
}

void EndpointSession::send_progress(Progress progress, std::string_view resolved_request) {
  reported_progress_ = progress;
  const RelayedRequest& request = get_current_request();
  request.get_stream().send_item(
      {ItemType::kProgress, 0, request.tag, std::to_underlying(progress), resolved_request});
}

void EndpointSession::report_running_request() {
  if (is_cancelled() || (is_blocked() && reported_progress_)) return;
  for (std::size_t index = released_count_; index < requests_.size(); ++index) {
    const RelayedRequest& request = requests_[index];
    if (request.details && request.details->event) continue;
    return request.get_stream().send_item(
        {ItemType::kProgress, 0, request.tag, std::to_underlying(Progress::kRunning)});
  }
}

void EndpointSession::send_final_replies() { get_output().get_gate().release_final_replies(*this); }

inline RelayedRequest& EndpointSession::get_oldest_answered_request() {
  while (requests_[released_count_].reply_bytes == 0) ++released_count_;
  return requests_[released_count_];
}

// Only the outcome table can tell what has become of the request, so the endpoint must resend it.
void EndpointSession::write_failed_reply(const shard::FailedReply& /*reply*/, std::string& output) {
  RelayedRequest& request = get_oldest_answered_request();
  request.get_stream().end_at_once();
  output = make_uncertainty().encode_reply();
  request.reply_bytes = output.size();
}

void EndpointSession::consume_reply(std::string_view reply, Lsn uncommitted_lsn,
                                    std::string* storage) {
  RelayedRequest& request = get_oldest_answered_request();
  ++released_count_;
  RelayedStream& stream = request.get_stream();
  if (request.details && request.details->precedes_own_session) [[unlikely]] {
    if (RelayedClient* client = stream.find_client(request.get_path(), request.client_id);
        client != nullptr && client->session) {
      client->session->follows_shared_reply_ = false;
      client->session->wake();
    }
  }
  get_stream().report_commit();
  if ((request.flags & kMayBeLocal) != 0 && uncommitted_lsn != 0 && !request.details &&
      !request.has_record && reply.size() <= kMaxUncreditedReplyBytes) [[unlikely]] {
    return stream.send_unordered_reply(request.tag, reply, uncommitted_lsn);
  }
  const Lsn lsn = uncommitted_lsn != 0 ? uncommitted_lsn : request.record_lsn;
  stream.send_reply(request, reply, encode_reply_position(lsn, request.has_record), storage);
}

void EndpointSession::consume_ungated_replies(std::string_view replies) {
  while (!replies.empty()) {
    const std::size_t byte_count = get_oldest_answered_request().reply_bytes;
    KEELKV_CHECK(byte_count <= replies.size(), "a reply is partly gated");
    consume_reply(replies.substr(0, byte_count), 0, nullptr);
    replies.remove_prefix(byte_count);
  }
}

}  // namespace keelkv::server
