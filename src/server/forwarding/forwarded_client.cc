#include "server/forwarding/forwarded_client.h"

#include "base/codec.h"
#include "base/injection.h"
#include "resp/reply_parser.h"
#include "server/executor/parked_request.h"
#include "server/forwarding/logged_reply.h"
#include "server/forwarding/primary_stream.h"
#include "server/forwarding/untyped_reply.h"

namespace keelkv::server {

static_assert(kMaxLoggedReplyBytes + ((kMaxForwardedRequestCount + 4) * (kMaxVarintBytes + 4)) <=
              shard::kMaxReceiptBytes);

ForwardedClient::ForwardedClient(PrimaryStream& stream, SessionIndex index)
    : PrimarySession(stream), index_(index) {}

bool ForwardedClient::is_cancelled() const { return is_aborted_ || !get_stream().is_serving(); }

bool ForwardedClient::has_credit() const {
  return total_reply_bytes_ - credited_reply_bytes_ + get_output().get_held_bytes() <
             kReplyWindowBytes &&
         !is_cancelled();
}

bool ForwardedClient::can_execute() const {
  return !has_pending_request() && has_credit() && !is_output_full(/*socket_bytes=*/0) &&
         !has_abandoned_pop();
}

// A gateway resends a request that is not in the log before its next fence.
std::shared_ptr<const void> ForwardedClient::find_write_permit() const {
  return get_stream().get_lifetime();
}

void ForwardedClient::abort() {
  if (is_cancelled()) return;
  is_aborted_ = true;
  get_stream().send_item({ItemType::kCloseSession, index_, next_reply_sequence_});
  get_stream().schedule_client_removal(index_);
}

bool ForwardedClient::try_reroute_request(shard::Admission admission) {
  return admission == shard::Admission::kUnavailable && get_stream().try_close_for_failover();
}

// --- Turns ---

void ForwardedClient::handle_wakeup() {
  receive_late_input();
  // A local gateway checks the memory budget at the first part of a large reply.
  if (get_executor().has_finished_slow_request()) [[unlikely]] {
    account_buffers();
  }
  send_replies();
  if (has_waiting_requests() || get_executor().has_due_retry()) schedule_turn();
  account_buffers();
}

void ForwardedClient::finish_turn(bool is_input_exhausted) {
  end_parsing(is_input_exhausted);
  send_replies();
  schedule_further_turn();
  account_buffers();
}

void ForwardedClient::account_buffers() {
  PrimarySession::account_buffers(backlog_bytes_ + unlogged_replies_.size());
}

bool ForwardedClient::waits_for_client() const {
  return !has_pending_request() && get_output().get_gate().is_empty() &&
         (!has_waiting_requests() || !has_credit());
}

void ForwardedClient::free_empty_buffers() {
  Session::free_empty_buffers();
  unlogged_replies_.free_if_empty();
}

// --- Requests ---

bool ForwardedClient::handle_item(const Item& item) {
  switch (item.type) {
    case ItemType::kRequests:
      if (item.value > total_reply_bytes_) return false;
      acknowledge_replies(item.sequence, item.value);
      item.payload.empty() ? wake() : handle_requests(item.payload);
      return true;
    case ItemType::kSessionState:
      return apply_state(item);
    case ItemType::kSessionDetails:
      return apply_details(item);
    case ItemType::kEndOfInput:
      has_input_ended_ = true;
      // The value says that the client is gone. Release 0.5.0 ignores it.
      if (item.value != 0 && has_parked_request(*this) && !has_abandoned_pop() &&
          get_output().get_gate().is_empty()) {
        abort();
      }
      blocked_sequence_ = 0;
      wake();
      return true;
    case ItemType::kFollowsFailedWrite:
      if (item.sequence >= executing_sequence_)
        sequences_behind_failed_write_.insert(item.sequence);
      return sequences_behind_failed_write_.size() <= kMaxForwardedRequestCount;
    case ItemType::kUnblock:
      if (item.sequence == executing_sequence_ && is_blocked()) handle_unblock(item);
      return true;
    default:
      return false;
  }
}

void ForwardedClient::handle_requests(std::string_view bytes) {
  get_port_executor().get_statistics().input_bytes += bytes.size();
  receive_requests(bytes);
  if (get_input_bytes() > kMaxWaitingInputBytes) account_buffers();
}

void ForwardedClient::handle_unblock(const Item& item) {
  if (item.payload.empty()) return get_executor().unblock(std::nullopt);
  get_executor().unblock(
      item.value != 0
          ? Failure{static_cast<Outcome>(item.value), std::string(item.payload)}
          : guess_failure(fmt::format("-{}", item.payload)).value_or(make_rejection(item.payload)));
}

bool ForwardedClient::apply_state(const Item& item) {
  Result<SessionState> state = decode<SessionState>(item.payload);
  if (!state || executing_sequence_ != next_reply_sequence_) return false;
  executing_sequence_ = next_reply_sequence_ = item.sequence;
  user_name_ = std::move(state->user_name);
  user_id_ = state->user_id;
  apply_users();
  if (get_user() == nullptr && !has_pending_request()) {
    enter_state(RequestState::kExecuting);
    await_unknown_user();
  }
  get_reply().set_protocol(state->is_resp3 ? resp::Protocol::kResp3 : resp::Protocol::kResp2);
  get_executor().get_environment().set_records_script_reads((item.value & kNeedsScriptReads) != 0);
  reports_expiry_ = (item.value & kNeedsExpiry) != 0;
  reports_failures_ = (item.value & kNeedsFailures) != 0;
  set_view(state->view);
  get_info().address = std::move(state->address);
  if (state->has_lost_watch) get_watches().lose_keys();
  return true;
}

bool ForwardedClient::apply_details(const Item& item) {
  Result<SessionDetails> details = decode<SessionDetails>(item.payload);
  if (!details) return false;
  get_info().name = std::move(details->client_name);
  move_check_ = details->move_check;
  return true;
}

void ForwardedClient::apply_users() { get_authorization().adopt_user(user_name_, user_id_); }

bool ForwardedClient::execute_request(ClientRequest& request, MonotonicTime& now) {
  if (resume_request(request)) [[unlikely]] {
    return true;
  }
  const std::size_t reply_begin = begin_attempt(request.spec, now);
  const Dispatch dispatch = dispatch_request(request);
  now = get_port_executor().read_clock();
  return end_attempt(request, dispatch, reply_begin, now, [&] { finish_request(reply_begin); });
}

void ForwardedClient::execute_checked_request(const ClientRequest& request,
                                              std::shared_ptr<CommandQueue> queue,
                                              MonotonicTime& now) {
  if (queue) [[unlikely]] {
    adopt_block(std::move(queue));
  }
  forget_earlier_waits();
  const std::size_t reply_begin = begin_attempt(request.spec, now);
  prepare_tracking();
  const std::optional<Dispatch> stop = check_abandoned_pop(*request.spec);
  const Dispatch dispatch = stop ? *stop : submit_request(request);
  now = get_port_executor().read_clock();
  if (end_attempt(request, dispatch, reply_begin, now, [&] { finish_request(reply_begin); }))
      [[likely]] {
    return;
  }
  // The scheduler submits the request again, and continues its wait because it is marked.
  append_input(request.bytes);
  get_input().mark_bytes();
  schedule_turn();
}

[[gnu::always_inline]] inline Dispatch ForwardedClient::dispatch_request(ClientRequest& request) {
  if (request.spec == nullptr) [[unlikely]] {
    return refuse_request(
        make_rejection(get_command_table().describe_rejection(request.arguments)));
  }
  const commands::CommandSpec& spec = *request.spec;
  prepare_tracking();
  if ((spec.handler == nullptr || find_command_queue() != nullptr) && take_framing(request))
    return Dispatch::kQueued;
  if (const auto dispatch = check_request(request)) return *dispatch;
  if (!locate_request(request)) return refuse_request(make_rejection(kCrossSlotError));
  return submit_request(request);
}

[[gnu::always_inline]] inline Dispatch ForwardedClient::submit_request(
    const ClientRequest& request) {
  const commands::CommandSpec& spec = *request.spec;
  if (request.slot) mark_key_use();
  if (!request.slot || spec.has_flag(kHasToken)) [[unlikely]] {
    if (const ShardScope scope = find_scope(request); has_missed_move(scope))
      return refuse_request(make_rejection(kMissedMoveError));
  }
  if (find_command_queue() != nullptr) [[unlikely]] {
    if (const auto dispatch = check_publishing_block(spec)) return *dispatch;
  }
  return get_executor().submit_request(request);
}

[[gnu::always_inline]] inline void ForwardedClient::prepare_tracking() {
  // A gateway that is the primary applies no receipts, from which it could learn who wrote a key.
  if (PortExecutor& port = get_stream().get_port();
      port.get_tracking().has_trackers() && !get_stream().is_remote()) [[unlikely]] {
    port.get_gateway().attribute_changes(index_, executing_sequence_, get_id());
  }
  if (reports_expiry_) [[unlikely]] {
    start_expiry_count();
  }
}

bool ForwardedClient::take_framing(const ClientRequest& request) {
  if (take_block_command(request)) return true;
  if (find_command_queue() != nullptr || request.spec->has_flag(kHasToken)) return false;
  get_watches().clear();
  return true;
}

void ForwardedClient::claim_messages(const shard::Dependency& dependency) {
  std::vector<Message> messages;
  take_published_messages(dependency, messages);
  if (!messages.empty())
    std::ranges::move(messages, std::back_inserter(messages_[executing_sequence_]));
}

void ForwardedClient::report_script_reads(const ScriptReads& reads) {
  if (is_cancelled()) return;
  const Lsn lsn = get_port_executor().find_shard()->get_applied_lsn();
  send_item({ItemType::kScriptReads, index_, executing_sequence_, lsn, encode(reads)});
}

// --- Receipts ---

ReplySpace ForwardedClient::check_remote_space(std::size_t reply_bytes) {
  if (reply_bytes <= get_stream().get_reply_limit_bytes()) return ReplySpace::kAvailable;
  return reply_bytes <= kReplyWindowBytes ? ReplySpace::kInUse : ReplySpace::kOutOfMemory;
}

// The writes that full disks still admit must remain small records, unless they remove their reply.
std::size_t ForwardedClient::get_max_logged_reply_bytes() const {
  return get_port_executor().find_shard()->get_log_space_level() == SpaceLevel::kAvailable
             ? kMaxLoggedReplyBytes
             : kMaxLoggedReplyBytesOnFullDisks;
}

void ForwardedClient::finish_request(std::size_t reply_begin) {
  finish_audit(reply_begin);
  end_execution();
  const std::string_view reply = get_reply().get_bytes_since(reply_begin);
  if (reply.empty()) return;
  const std::unique_ptr<Failure> failure = get_executor().get_environment().take_failure();
  if (failure) [[unlikely]] {
    record_failure(*failure);
  } else if (!reports_failures_) [[unlikely]] {
    // A gateway of release 0.4 drops the messages behind each error that looks like a failure.
    if (const std::optional<Failure> guess = guess_failure(reply)) record_failure(*guess);
  }
  const SequenceNumber sequence = executing_sequence_++;
  if (!sequences_behind_failed_write_.empty()) [[unlikely]] {
    sequences_behind_failed_write_.erase(sequence);
  }
  if (finish_expiry_count() && !is_cancelled()) [[unlikely]] {
    send_item({ItemType::kExpiry, index_, sequence});
  }
  if (!std::exchange(has_logged_request_, false))
    keep_unlogged_reply(sequence, reply, failure.get());
}

void ForwardedClient::record_failure(const Failure& failure) {
  if (!failure.loses_valid_write()) return;
  if (reports_failures_) failures_.insert_or_assign(executing_sequence_, failure);
  if (is_failed_write(failure)) failed_end_sequence_ = executing_sequence_ + 1;
}

bool ForwardedClient::needs_logged_outcome(std::string_view reply) const {
  return reply.starts_with('-') && reports_failures_ &&
         get_port_executor().get_topology().cluster_version >= ClusterVersion::k5;
}

void ForwardedClient::keep_unlogged_reply(SequenceNumber sequence, std::string_view reply,
                                          const Failure* failure) {
  const commands::CommandSpec* const spec = get_last_command();
  const bool is_repeatable =
      spec != nullptr && is_repeatable_read(*spec) && !reply.starts_with('-');
  if (is_repeatable && reach_injection_point("bug_repeat_read_before_carried_reply")) return;
  std::string logged_error;
  if (needs_logged_outcome(reply)) [[unlikely]] {
    reply = logged_error = encode_logged_error(reply, failure);
  }
  const std::size_t max_bytes = get_max_logged_reply_bytes() / (is_repeatable ? 4 : 2);
  const bool fits = unlogged_replies_.size() + reply.size() <= max_bytes;
  if (!fits) reply = {};
  char header[2 * kMaxVarintBytes];
  const char* const end = store_varint(store_varint(header, sequence), reply.size());
  unlogged_replies_.get_tail().append(header, static_cast<std::size_t>(end - header)).append(reply);
  if (!is_repeatable && !reach_injection_point("bug_omit_unlogged_replies")) {
    carried_bytes_ = unlogged_replies_.size();
  }
}

void ForwardedClient::drop_acknowledged_replies(SequenceNumber end_sequence) {
  std::size_t byte_count = unlogged_replies_.size();
  if (end_sequence < executing_sequence_) {
    ByteReader reader({unlogged_replies_.data(), unlogged_replies_.size()});
    for (byte_count = 0; !reader.is_at_end() && reader.read_varint() < end_sequence;) {
      reader.read_string();
      byte_count = unlogged_replies_.size() - reader.get_remaining().size();
    }
  }
  unlogged_replies_.remove_prefix(byte_count);
  carried_bytes_ -= std::min(carried_bytes_, byte_count);
}

void ForwardedClient::write_receipt(std::string_view reply, std::string& output) {
  // A forked write has read its keys long before this record, and earlier reads must precede that.
  // The gateway cannot repeat a read of a key that another client's forked write has locked.
  if (carried_bytes_ < unlogged_replies_.size() &&
      (get_request_state() == RequestState::kRunning ||
       get_stream().get_port().find_shard()->get_slow_command_runner().has_open_group()) &&
      !reach_injection_point("bug_repeat_read_before_forked_write")) {
    carried_bytes_ = unlogged_replies_.size();
  }
  has_logged_request_ = true;
  std::string logged_error;
  if (needs_logged_outcome(reply)) [[unlikely]] {
    reply = logged_error =
        encode_logged_error(reply, get_executor().get_environment().find_failure());
  }
  if (reply.size() > shard::kMaxAlwaysStoredReplyBytes) [[unlikely]] {
    if (get_executor().get_reply_guard().must_store_reply()) {
      reserve_receipt_memory(reply.size());
    } else if (carried_bytes_ + reply.size() > get_max_logged_reply_bytes()) {
      reply = {};
    }
  }
  char header[3 * kMaxVarintBytes];
  const char* const end =
      store_varint(store_varint(store_varint(header, index_), executing_sequence_), reply.size());
  const auto header_bytes = static_cast<std::size_t>(end - header);
  shard::append_receipt_header(output, get_stream().get_fence_lsn(),
                               header_bytes + reply.size() + carried_bytes_);
  output.append(header, header_bytes).append(reply);
  if (unlogged_replies_.empty()) return;
  output.append(unlogged_replies_.data(), std::exchange(carried_bytes_, 0));
  unlogged_replies_.clear();
}

// --- Replies ---

void ForwardedClient::send_replies() {
  if (is_cancelled()) return;
  release_replies();
  if (!backlog_.empty()) [[unlikely]] {
    send_backlog(/*must_send_all=*/false);
  }
  if (!get_output().get_gate().is_empty()) return;
  if ((is_blocked() || has_abandoned_pop()) &&
      std::exchange(blocked_sequence_, executing_sequence_) != executing_sequence_) [[unlikely]] {
    send_item({ItemType::kBlocked, index_, executing_sequence_, has_input_ended_ ? 1U : 0U,
               encode_resolved_request()});
  }
  if (backlog_.empty()) get_output().forget_released_replies();
}

// The gate has passed on all earlier replies.
void ForwardedClient::write_failed_reply(const shard::FailedReply& reply, std::string& output) {
  Failure failure = describe_failed_reply(reply);
  output += failure.encode_reply();
  if (reports_failures_) failures_.insert_or_assign(next_reply_sequence_, std::move(failure));
}

void ForwardedClient::send_final_replies() {
  if (is_aborted_) return;
  get_output().get_gate().release_final_replies(*this);
  send_backlog(/*must_send_all=*/true);
}

void ForwardedClient::consume_reply(std::string_view reply, Lsn uncommitted_lsn,
                                    std::string* storage) {
  const SequenceNumber sequence = next_reply_sequence_++;
  get_stream().report_commit();
  if (!messages_.empty() && messages_.begin()->first == sequence) [[unlikely]] {
    send_item({ItemType::kMessages, index_, sequence, 0, encode(messages_.begin()->second)});
    messages_.erase(messages_.begin());
  }
  if (!failures_.empty() && failures_.begin()->first == sequence) [[unlikely]] {
    const Failure failure = std::move(failures_.extract(failures_.begin()).mapped());
    send_item({failure.discards_block ? ItemType::kBlockFailure : ItemType::kFailure, index_,
               sequence, std::to_underlying(failure.outcome), failure.error});
  }
  total_reply_bytes_ += reply.size();
  send_item({ItemType::kReply, index_, sequence, uncommitted_lsn, reply}, storage);
}

// These are errors, so their requests publish nothing.
void ForwardedClient::consume_ungated_replies(std::string_view replies) {
  while (!replies.empty()) {
    const resp::ParseResult result = resp::ReplyFramer().find_reply_end(replies);
    KEELKV_CHECK(result.status == resp::ParseStatus::kComplete, "a reply is partly gated");
    messages_.erase(next_reply_sequence_);
    consume_reply(replies.substr(0, result.byte_count), 0, nullptr);
    replies.remove_prefix(result.byte_count);
  }
}

void ForwardedClient::send_item(const Item& item, std::string* storage) {
  if (backlog_.empty() && item.payload.size() <= kMaxChunkBytes &&
      get_stream().has_space(index_, item.payload.size())) [[likely]] {
    return get_stream().send_item(item);
  }
  std::string payload = storage != nullptr && item.payload.size() > kMaxChunkBytes
                            ? std::exchange(*storage, {})
                            : std::string(item.payload);
  const std::size_t offset = payload.size() - item.payload.size();
  backlog_bytes_ += payload.size();
  backlog_.push_back({item, std::move(payload), offset});
}

void ForwardedClient::send_backlog(bool must_send_all) {
  while (!backlog_.empty()) {
    QueuedItem& queued = backlog_.front();
    Item item = queued.item;
    item.payload = std::string_view(queued.payload).substr(queued.sent_bytes);
    const bool is_part = item.type == ItemType::kReply && item.payload.size() > kMaxChunkBytes;
    if (is_part) {
      item.type = ItemType::kReplyPart;
      item.value = item.payload.size() - kMaxChunkBytes;
      item.payload = item.payload.substr(0, kMaxChunkBytes);
    }
    if (!must_send_all && !get_stream().has_space(index_, item.payload.size())) return;
    get_stream().send_item(item);
    queued.sent_bytes += item.payload.size();
    if (is_part) continue;
    backlog_bytes_ -= queued.payload.size();
    backlog_.pop_front();
  }
}

}  // namespace keelkv::server
