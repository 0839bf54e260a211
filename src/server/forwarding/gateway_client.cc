#include "server/forwarding/gateway_client.h"

#include "base/codec.h"
#include "base/injection.h"
#include "server/connection/client_connection.h"
#include "server/forwarding/blocking_timeout.h"
#include "server/forwarding/forwarded_client.h"
#include "server/forwarding/gateway.h"
#include "server/forwarding/logged_reply.h"
#include "server/forwarding/read_repeater.h"
#include "server/forwarding/untyped_reply.h"
#include "server/local_reads/gateway_reader.h"

namespace keelkv::server {

using commands::CommandSpec;

namespace {

// ForwardedClient::take_framing() consumes this without a reply.
constexpr std::string_view kUnwatchRequest = "*1\r\n$7\r\nUNWATCH\r\n";

constexpr std::size_t kMaxRecoveredBytes = 16 * kMiB;
// This ends a request that every stream fails to complete, perhaps because of that request.
constexpr int kMaxResendCount = 3;

}  // namespace

GatewayClient::GatewayClient(Gateway& gateway, ClientConnection& client)
    : RemoteChannel(client), gateway_(gateway) {
  std::tie(index_, first_sequence_) = gateway_.add_client(*this);
  initial_sequence_ = first_sequence_;
  PortExecutor& port = client.get_port_executor();
  if (port.find_shard() != nullptr && port.find_shard()->get_log_session().has_local_reads()) {
    reader_ = std::make_unique<GatewayReader>(
        port, std::bind_front(&GatewayClient::finish_promised_read, this));
  }
}

GatewayClient::~GatewayClient() {
  if (is_known_to_primary_ && !reach_injection_point("bug_keep_disconnected_session")) {
    gateway_.send_item({ItemType::kCloseSession, index_});
  }
  gateway_.remove_client(index_, get_next_sequence());
}

bool GatewayClient::has_blocking_request() const {
  return last_blocking_sequence_ >= first_sequence_;
}

bool GatewayClient::only_forwards() const {
  return !client_.is_read_only() && !gateway_.has_local_stream();
}

void GatewayClient::prefetch_state() const { store::prefetch_bytes(this, sizeof(*this)); }

void GatewayClient::wake() { client_.wake(); }

ClientTracker* GatewayClient::find_tracker(SequenceNumber sequence) const {
  return sequence < initial_sequence_ ? nullptr : client_.find_tracker();
}

// --- Requests ---

bool GatewayClient::must_wait(const ClientRequest& request) {
  if (keeps_order(*request.spec)) [[likely]] {
    return requests_.size() >= gateway_.get_max_request_count() ||
           request_bytes_.size() + client_.get_pending_requests().get_buffered_bytes() >=
               kMaxForwardedRequestBytes ||
           must_wait_for_link(request.bytes.size());
  }
  if (has_unanswered_request()) return true;
  // The command may be AUTH or HELLO. Waiting keeps the state equal for all unanswered requests.
  state_.reset();
  return must_wait_for_link(request.bytes.size());
}

bool GatewayClient::try_set_move_check(const MoveCheck& check) {
  if (check == move_check_) return true;
  if (has_unanswered_request()) return false;
  move_check_ = check;
  state_.reset();
  return true;
}

bool GatewayClient::accepts_request(const CommandSpec& spec) {
  if (!is_forwarded(spec)) {
    return spec.has_flag(kExecutesQueue) && accepts_block() &&
           !client_.get_command_queue().has_several_slots;
  }
  if (client_.is_read_only() && may_read_locally(spec)) [[unlikely]] {
    client_.get_port_executor().refresh_shard_time();
    return false;
  }
  return true;
}

Dispatch GatewayClient::submit_request(const ClientRequest& client_request) {
  const auto& [spec_pointer, arguments, first_key, request_bytes, slot, has_several_slots] =
      client_request;
  const CommandSpec& spec = *spec_pointer;
  if (spec.has_flag(kExecutesQueue)) return submit_block();
  ForwardedRequest* const request = add_request(spec.flags, slot, /*is_block=*/false);
  if (request == nullptr) return Dispatch::kRefused;
  request->is_repeatable_read = is_repeatable_read(spec);
  request->has_tracked_script = client_.find_tracker() != nullptr && is_tracked_script(spec);
  if (spec.has_flag(commands::kBlocking) && slot) [[unlikely]] {
    request->may_block = true;
    request->is_timed_pop = is_timed_pop(spec, arguments);
    request->slot = *slot;
    if (std::exchange(last_blocking_sequence_, get_next_sequence() - 1) < first_sequence_)
      start_blocking_timeout();
    if (UnresolvedRead::has_unresolved_id(spec, arguments)) {
      unresolved_reads_.try_emplace(get_next_sequence() - 1, spec, arguments,
                                    client_.get_port_executor().find_shard(),
                                    gateway_.get_open_count());
    }
  }
  append_request_bytes(*request, request_bytes);
  if (spec.handler != nullptr && is_transaction_command(spec)) [[unlikely]] {
    is_primary_watching_ = true;
    record_watch(arguments);
  }
  if (reader_ && requests_.size() == 1) try_start_promised_read(client_request);
  return Dispatch::kForwarded;
}

void GatewayClient::try_start_promised_read(const ClientRequest& request) {
  const ForwardedRequest& read = requests_[0];
  if (read.is_repeatable_read && request.slot && !request.has_several_slots &&
      !read.follows_watch && !read.follows_failed_write &&
      read.byte_count == request.bytes.size() &&
      client_.get_input().get_size() == request.bytes.size() && client_.find_tracker() == nullptr) {
    reader_->try_start_read(client_, request);
  }
}

void GatewayClient::finish_promised_read(std::optional<std::string_view> reply) {
  if (!reply) return wake();
  reach_injection_point("local_read_of_site_address");
  // The state tells the primary the next sequence number.
  must_send_state_ = true;
  answer_first_request(*reply);
}

// Stock clients take a gateway for a primary, so a read must see what any of its clients has seen.
bool GatewayClient::may_read_locally(const CommandSpec& spec) {
  const shard::Shard* const shard = client_.get_port_executor().find_shard();
  return !std::exchange(is_local_read_forbidden_, false) && is_repeatable_read(spec) &&
         !has_unanswered_request() && client_.get_watches().is_empty() && shard != nullptr &&
         shard->get_role() == shard::Role::kReplica &&
         client_.get_locator().is_gateway(client_.get_view()) && gateway_.has_activated_stream() &&
         (shard->get_committed_state_lsn() >= gateway_.get_durable_lsn() ||
          reach_injection_point("bug_read_before_released_write"));
}

Dispatch GatewayClient::submit_block() {
  const CommandQueue* const queue = client_.find_command_queue();
  const bool is_split = must_split(*queue);
  Dispatch dispatch = Dispatch::kRefused;
  ForwardedRequest* const request = is_split && !check_block(*queue)
                                        ? nullptr
                                        : add_request(queue->flags, queue->slot, /*is_block=*/true);
  if (request != nullptr) {
    const bool has_prefix = request->byte_count > 0;
    const std::size_t previous_size = request_bytes_.size();
    encode_block(*queue, request_bytes_.get_tail());
    request->byte_count += request_bytes_.size() - previous_size;
    request->has_tracked_script = has_tracked_script(*queue);
    is_primary_watching_ = false;
    dispatch = Dispatch::kForwarded;
    if (is_split) {
      client_.get_pending_requests().split_last_block(client_.take_command_queue());
    } else if (gateway_.has_local_stream() && !has_prefix) {
      local_block_ = client_.take_command_queue();
    }
  }
  client_.discard_block();
  return dispatch;
}

GatewayClient::ForwardedRequest* GatewayClient::add_request(std::uint32_t flags,
                                                            const std::optional<Slot>& slot,
                                                            bool is_block) {
  const SlotLocator& locator = client_.get_locator();
  if (!locator.may_forward(slot, client_.get_view())) [[unlikely]] {
    client_.write_failure(client_.make_redirection(slot));
    return nullptr;
  }
  if (!gateway_.is_active() && !gateway_.try_wait_for_stream()) [[unlikely]] {
    client_.write_failure(make_lost_contact_failure());
    return nullptr;
  }
  ++gateway_.get_statistics().request_count;
  if (!state_) [[unlikely]] {
    state_ = std::make_unique<SessionState>(client_.get_user_name(), client_.get_user()->get_id(),
                                            client_.get_reply().is_resp3(), client_.get_view(),
                                            client_.get_info().address);
    must_send_state_ = true;
  }
  const std::uint64_t offset = requests_.empty() ? 0 : requests_[0].offset + request_bytes_.size();
  ForwardedRequest& request = requests_.get_tail().emplace_back();
  request.offset = offset;
  if (is_primary_watching_ && client_.get_watches().is_empty()) [[unlikely]] {
    is_primary_watching_ = false;
    append_request_bytes(request, kUnwatchRequest);
  }
  request.may_write = (flags & kWriteFlags) != 0;
  client_.get_pending_requests().add_request(
      /*is_muted=*/client_.get_output().get_mode() != ReplyMode::kOn,
      /*is_watched_block=*/is_block && is_primary_watching_ && (flags & kHasToken) == 0);
  request.follows_watch = is_primary_watching_;
  if (client_.follows_failed_write()) [[unlikely]] {
    forbid_messages(get_next_sequence() - 1);
  }
  return &request;
}

void GatewayClient::forbid_messages(SequenceNumber sequence) {
  requests_[sequence - first_sequence_].follows_failed_write = true;
  if (is_known_to_primary_) gateway_.send_item({ItemType::kFollowsFailedWrite, index_, sequence});
}

void GatewayClient::forbid_all_messages() {
  failed_end_sequence_ = std::max(failed_end_sequence_, first_sequence_);
  while (failed_end_sequence_ < get_next_sequence()) forbid_messages(failed_end_sequence_++);
}

void GatewayClient::append_request_bytes(ForwardedRequest& request, std::string_view bytes) {
  request_bytes_.get_tail().append(bytes);
  request.byte_count += bytes.size();
}

std::size_t GatewayClient::get_buffered_bytes() const {
  return request_bytes_.size() + received_bytes_.size() + recovered_bytes_ +
         announced_reply_bytes_ + client_.get_pending_requests().get_buffered_bytes();
}

// Every other request reaches the primary as bytes, in flush(). A monitor needs those of a block.
void GatewayClient::execute_locally(const ClientRequest& request, MonotonicTime& now) {
  const std::size_t byte_count = requests_.get_tail().back().byte_count;
  std::shared_ptr<CommandQueue> block = std::move(local_block_);
  const bool is_plain = request.spec->has_flag(kExecutesQueue)
                            ? block && !client_.get_port_executor().get_recorder().has_monitors()
                            : byte_count == request.bytes.size();
  if (!is_plain || byte_count > kMaxChunkBytes || withheld_sequence_ >= first_sequence_ ||
      sent_request_bytes_ + byte_count != request_bytes_.size()) [[unlikely]] {
    return;
  }
  if (must_send_state_) [[unlikely]] {
    send_state();
  }
  ForwardedClient* const primary = gateway_.find_local_client(index_);
  if (primary == nullptr) return;
  primary->acknowledge_replies(first_sequence_, reported_reply_bytes_ = credited_reply_bytes_);
  if (!primary->is_ready()) return;
  first_unsent_sequence_ = get_next_sequence();
  sent_request_bytes_ += byte_count;
  if (client_.is_closing()) [[unlikely]] {
    report_end_of_input();
  }
  if (!std::exchange(has_executed_locally_, true)) primary->begin_local_turn();
  primary->execute_checked_request(request, std::move(block), now);
}

void GatewayClient::finish_turn() {
  if (!std::exchange(has_executed_locally_, false)) return;
  if (ForwardedClient* primary = gateway_.find_local_client(index_)) primary->handle_wakeup();
}

void GatewayClient::flush(bool is_output_full) {
  // The block may have changed the user or the protocol.
  if (client_.get_pending_requests().try_finish_split_block()) state_.reset();
  if (!gateway_.is_active()) return;
  if (!is_output_full) credited_reply_bytes_ = total_reply_bytes_ - received_bytes_.size();
  for (const std::size_t sendable_bytes = get_sendable_bytes();
       sent_request_bytes_ < sendable_bytes;) {
    const std::size_t byte_count = std::min(sendable_bytes - sent_request_bytes_, kMaxChunkBytes);
    if (!gateway_.has_space(index_, byte_count)) break;
    if (must_send_state_) [[unlikely]] {
      send_state();
    }
    first_unsent_sequence_ = get_next_sequence();
    send_requests(byte_count);
  }
  if (credited_reply_bytes_ - reported_reply_bytes_ >= kReplyWindowBytes / 4) send_requests(0);
  if (has_sent_request() && client_.is_closing()) [[unlikely]] {
    report_end_of_input();
  }
  if (blocked_sequence_ == first_sequence_) [[unlikely]] {
    client_.get_pending_requests().preempt_held_invalidations();
    redirect_blocked_request();
  }
}

void GatewayClient::report_end_of_input() {
  if (!std::exchange(has_sent_end_of_input_, true))
    gateway_.send_item({ItemType::kEndOfInput, index_, 0, client_.is_client_gone() ? 1U : 0U});
}

// A former gateway may lose its copy, and with it the reply. Only the primary can tell whether the
// request has already taken an element, so the redirection goes through it.
void GatewayClient::redirect_blocked_request() {
  const SlotLocator& locator = client_.get_locator();
  const ForwardedRequest& request = requests_[0];
  if (request.may_block && !locator.is_gateway(client_.get_view()) &&
      !locator.may_forward(request.slot, client_.get_view())) {
    unblock(locator.make_refusal(request.slot, client_.get_view()));
  }
}

std::size_t GatewayClient::get_sendable_bytes() const {
  if (reader_ && reader_->has_pending_read()) return 0;
  if (withheld_sequence_ < first_sequence_) [[likely]] {
    return request_bytes_.size();
  }
  return requests_[withheld_sequence_ - first_sequence_].offset - requests_[0].offset;
}

void GatewayClient::free_empty_buffers() {
  requests_.free_if_empty();
  for (auto* buffer : {&request_bytes_, &received_bytes_}) buffer->free_if_empty();
  if (gateway_.is_active() && reported_reply_bytes_ != credited_reply_bytes_) send_requests(0);
}

// Precondition: no unanswered request has been sent on this stream.
void GatewayClient::send_state() {
  state_->has_lost_watch = !is_known_to_primary_ && requests_[0].follows_watch &&
                           !reach_injection_point("bug_forget_lost_watch");
  ClientTracker* const tracker = client_.find_tracker();
  if (tracker != nullptr) tracker->forget_script_writes();
  // The log does not tell an expiry from a write of the client that has met it.
  const bool needs_expiry = tracker != nullptr && tracker->get_options().ignores_own_writes &&
                            client_.get_port_executor().get_role() != shard::Role::kPrimary;
  std::uint64_t flags = needs_expiry ? kNeedsExpiry : 0;
  if (client_.get_executor().get_environment().find_script_reads() != nullptr)
    flags |= kNeedsScriptReads;
  if (gateway_.has_version_4_primary()) flags |= kNeedsFailures;
  gateway_.send_item({ItemType::kSessionState, index_, first_sequence_, flags, encode(*state_)});
  if (gateway_.has_version_4_primary()) {
    gateway_.send_item({ItemType::kSessionDetails, index_, first_sequence_, 0,
                        encode(SessionDetails{client_.get_info().name, move_check_})});
  }
  must_send_state_ = false;
  if (std::exchange(is_known_to_primary_, true)) return;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    if (requests_[index].follows_failed_write) forbid_messages(first_sequence_ + index);
  }
}

void GatewayClient::send_requests(std::size_t byte_count) {
  reported_reply_bytes_ = credited_reply_bytes_;
  gateway_.send_item({ItemType::kRequests,
                      index_,
                      first_sequence_,
                      reported_reply_bytes_,
                      {request_bytes_.data() + sent_request_bytes_, byte_count}});
  sent_request_bytes_ += byte_count;
}

void GatewayClient::unblock(std::optional<Failure> failure) {
  // The primary would continue with the later requests of a client that has left.
  if (is_abandoned()) return;
  unblocked_sequence_ = first_sequence_;
  unblock_failure_ = std::move(failure);
  send_unblock();
}

void GatewayClient::send_unblock() {
  Item item{ItemType::kUnblock, index_, std::exchange(blocked_sequence_, 0)};
  if (unblock_failure_) {
    item.value = std::to_underlying(unblock_failure_->outcome);
    item.payload = unblock_failure_->error;
  }
  gateway_.send_item(item);
}

// --- Replies from the stream ---

bool GatewayClient::handle_item(const Item& item) {
  // The item is then for an earlier client with this index.
  if (item.sequence < first_sequence_) return true;
  if (item.type == ItemType::kCloseSession) [[unlikely]] {
    close_connection();
    return true;
  }
  if (is_closed_) [[unlikely]] {
    return true;
  }
  if (item.type == ItemType::kScriptReads) [[unlikely]] {
    return handle_script_reads(item);
  }
  if (item.type == ItemType::kExpiry) [[unlikely]] {
    if (ClientTracker* tracker = client_.find_tracker()) tracker->send_invalidation(std::nullopt);
    return true;
  }
  if (item.sequence != first_sequence_ + received_reply_count_ ||
      item.sequence >= first_unsent_sequence_) {
    return false;
  }
  switch (item.type) {
    case ItemType::kReply:
      handle_reply(item);
      return true;
    case ItemType::kReplyPart:
      return handle_reply_part(item.payload, item.value);
    case ItemType::kBlocked:
      handle_blocking(item);
      return true;
    case ItemType::kFailure:
    case ItemType::kBlockFailure:
      store_failure(item.sequence, Failure{.outcome = static_cast<Outcome>(item.value),
                                           .error = std::string(item.payload),
                                           .discards_block = item.type == ItemType::kBlockFailure});
      return true;
    case ItemType::kMessages: {
      Result<std::vector<Message>> messages = decode<std::vector<Message>>(item.payload);
      if (messages) messages_[item.sequence] = std::move(*messages);
      return messages.has_value();
    }
    default:
      return false;
  }
}

// The replies that have arrived still leave if one of them may have removed data.
void GatewayClient::close_connection() {
  if (!client_.holds_removed_data()) return client_.abort();
  is_closed_ = true;
  if (received_reply_count_ < requests_.size())
    withheld_sequence_ = first_sequence_ + received_reply_count_;
  client_.close_after_replies();
}

bool GatewayClient::handle_script_reads(const Item& item) {
  const Result<ScriptReads> reads = decode<ScriptReads>(item.payload);
  if (!reads || item.sequence >= first_unsent_sequence_) return false;
  ClientTracker* const tracker = client_.find_tracker();
  if (tracker == nullptr) return true;
  tracker->add_script_writes(*reads, item.sequence - first_sequence_);
  if (requests_[item.sequence - first_sequence_].has_tracked_script) {
    const Lsn reported_lsn = client_.get_port_executor().find_shard()->get_committed_state_lsn();
    tracker->add_script_reads(*reads, /*may_have_changed=*/reported_lsn > item.value,
                              item.sequence - first_sequence_);
  }
  return true;
}

void GatewayClient::handle_blocking(const Item& item) {
  blocked_sequence_ = item.sequence;
  if (!item.payload.empty()) {
    unresolved_reads_.erase(item.sequence);
    replace_request(item.sequence, item.payload);
  }
  if (item.value != 0) {
    withheld_sequence_ = item.sequence;
  } else if (unblocked_sequence_ == item.sequence) {
    send_unblock();  // The first one was lost with its stream.
  }
  resend_count_ = 0;
  last_loss_ = {};
  wake();
}

bool GatewayClient::has_interrupted_read() const {
  return gateway_.is_interrupted() && has_unresolved_read() &&
         unresolved_reads_.at(first_sequence_).get_open_count() < gateway_.get_open_count();
}

// The next primary would skip the entries that were added during the interruption.
void GatewayClient::resolve_interrupted_read() {
  while (has_interrupted_read()) {
    const UnresolvedRead& read = unresolved_reads_.at(first_sequence_);
    if (const auto bytes = read.resolve_request({request_bytes_.data(), requests_[0].byte_count},
                                                *client_.get_port_executor().find_shard())) {
      unresolved_reads_.erase(first_sequence_);
      return replace_request(first_sequence_, *bytes);
    }
    answer_logged_requests(first_sequence_ + 1, first_sequence_);
  }
}

// Only the oldest blocking request has used any of its timeout.
void GatewayClient::keep_blocking_deadline() {
  if (!has_blocking_request()) return;
  std::size_t index = 0;
  while (!requests_[index].may_block) ++index;
  ForwardedRequest& request = requests_[index];
  if (request.is_probe) return;
  const std::string_view bytes(request_bytes_.data() + (request.offset - requests_[0].offset),
                               request.byte_count);
  const std::string_view prefix = bytes.starts_with(kUnwatchRequest) ? kUnwatchRequest : "";
  if (std::optional<std::string> command =
          deduct_elapsed_time(bytes.substr(prefix.size()), request.is_probe,
                              client_.get_port_executor().find_shard()->read_unix_time())) {
    replace_request(first_sequence_ + index, command->insert(0, prefix));
  }
}

std::string GatewayClient::make_late_pop_reply(std::string_view reply, bool is_retried) const {
  if (!is_retried) return requests_[0].is_probe ? make_probed_pop_reply(reply) : std::string();
  return get_blocking_duration() >= kMaxRedirectedPopDelay
             ? make_rejection(kInterruptedPopError).encode_reply()
             : std::string();
}

void GatewayClient::replace_request(SequenceNumber sequence, std::string_view bytes) {
  ForwardedRequest& request = requests_[sequence - first_sequence_];
  const std::size_t begin = request.offset - requests_[0].offset;
  const std::size_t previous_size = std::exchange(request.byte_count, bytes.size());
  std::string buffer = request_bytes_.take_elements();
  request_bytes_.get_tail() = std::move(buffer.replace(begin, previous_size, bytes));
  if (sent_request_bytes_ > begin) sent_request_bytes_ += bytes.size() - previous_size;
  while (++sequence < get_next_sequence())
    requests_[sequence - first_sequence_].offset += bytes.size() - previous_size;
}

void GatewayClient::handle_reply(const Item& item) {
  total_reply_bytes_ += item.payload.size();
  std::string_view payload = item.payload;
  if (is_discarding_reply_) [[unlikely]] {
    is_discarding_reply_ = false;
    payload = kReplyTooLargeError;
  }
  if (!gateway_.has_version_4_primary() && partial_reply_bytes_ == 0) [[unlikely]] {
    store_failure(item.sequence, guess_failure(payload));
  }
  if (received_bytes_.empty() && item.value <= gateway_.get_durable_lsn()) {
    if (item.value > gateway_.get_commit_lsn()) ++gateway_.get_statistics().early_reply_count;
    return answer_first_request(payload);
  }
  received_bytes_.get_tail().append(payload);
  announced_reply_bytes_ = 0;
  ForwardedRequest& request = requests_[received_reply_count_++];
  request.reply_bytes = std::exchange(partial_reply_bytes_, 0) + payload.size();
  request.reply_lsn = reach_injection_point("bug_release_early_reply_at_once") ? 0 : item.value;
  if (received_reply_count_ == 1) release_durable_replies();
}

bool GatewayClient::handle_reply_part(std::string_view part, std::uint64_t following_bytes) {
  if (following_bytes > kMaxAnnouncedReplyBytes) return false;
  total_reply_bytes_ += part.size();
  if (is_discarding_reply_) return true;
  std::string& buffer = received_bytes_.get_tail();
  if (partial_reply_bytes_ == 0) {
    // A larger reply has not passed the primary's check, so its request has written nothing.
    const bool is_write = !requests_[received_reply_count_].is_repeatable_read &&
                          may_ever_fit_reply(get_memory_budget(), part.size() + following_bytes) &&
                          (requests_[received_reply_count_].may_write ||
                           part.size() + following_bytes <= kReplyWindowBytes);
    gateway_.report_reply_limit();
    if (!try_reserve_reply(get_memory_budget(), buffer, part.size(), following_bytes,
                           is_write ? ReplyKind::kWrite : get_read_kind())) {
      is_discarding_reply_ = true;
      // Any other request may have had an effect, which an error would deny.
      if (!requests_[received_reply_count_].is_repeatable_read) close_connection();
      return true;
    }
    wake();  // The connection accounts for the whole reply when it wakes.
  }
  buffer.append(part);
  partial_reply_bytes_ += part.size();
  announced_reply_bytes_ = following_bytes;
  return true;
}

void GatewayClient::release_durable_replies() {
  for (; received_reply_count_ > 0; --received_reply_count_) {
    const ForwardedRequest request = requests_[0];
    if (request.reply_lsn > gateway_.get_durable_lsn()) return gateway_.wait_for_durability(index_);
    if (request.reply_lsn > gateway_.get_commit_lsn())
      ++gateway_.get_statistics().early_reply_count;
    if (request.reply_bytes > kReplyWindowBytes && request.reply_bytes == received_bytes_.size())
        [[unlikely]] {
      std::string reply = received_bytes_.take_elements();
      answer_first_request(reply, &reply);
      continue;
    }
    answer_first_request({received_bytes_.data(), request.reply_bytes});
    received_bytes_.remove_prefix(request.reply_bytes);
  }
}

void GatewayClient::store_failure(SequenceNumber sequence, std::optional<Failure> failure) {
  if (failure) failures_.insert_or_assign(sequence, *std::move(failure));
}

void GatewayClient::answer_first_request(std::string_view reply, std::string* storage) {
  const ForwardedRequest& request = requests_[0];
  // The log does not tell which keys a script has used.
  const Completion completion{
      .reply = reply,
      .storage = storage,
      .may_write = request.may_write,
      .follows_failed_write = request.follows_failed_write,
      .lacks_script_keys = request.has_tracked_script && !gateway_.is_active()};
  const bool has_failed_write = failures_.empty() && messages_.empty() && !request.is_timed_pop
                                    ? client_.get_pending_requests().complete_request(completion)
                                    : complete_unusual_request(completion);
  if (!recovered_replies_.empty() && recovered_replies_.begin()->first == first_sequence_) {
    recovered_bytes_ -= recovered_replies_.begin()->second.size();
    recovered_replies_.erase(recovered_replies_.begin());
  }
  if (request.may_block) [[unlikely]] {
    unresolved_reads_.erase(first_sequence_);
    start_blocking_timeout();
  }
  sent_request_bytes_ -= std::min(sent_request_bytes_, request.byte_count);
  request_bytes_.remove_prefix(request.byte_count);
  requests_.remove_prefix(1);
  resend_count_ = 0;
  ++first_sequence_;
  client_.wake();
  if (has_failed_write) [[unlikely]] {
    forbid_all_messages();
  }
}

bool GatewayClient::complete_unusual_request(Completion completion) {
  const auto failure = failures_.extract(first_sequence_);
  if (failure) completion.failure = &failure.mapped();
  const auto messages = messages_.extract(first_sequence_);
  if (messages) completion.messages = &messages.mapped();
  const std::string late_reply =
      requests_[0].is_timed_pop
          ? make_late_pop_reply(completion.reply, failure && failure.mapped().is_retried())
          : std::string();
  if (!late_reply.empty()) completion.reply = late_reply;
  return client_.get_pending_requests().complete_request(completion);
}

// --- Outcomes from the log ---

void GatewayClient::handle_receipt(ByteReader& reader,
                                   const shard::ReceiptListener::Context& context) {
  const SequenceNumber sequence = reader.read_varint();
  if (sequence < first_sequence_ || sequence >= get_next_sequence()) [[likely]] {
    return;
  }
  requests_[sequence - first_sequence_].has_record = true;
  store_recovered_reply(sequence, reader.read_string());
  while (!reader.is_at_end()) {
    const SequenceNumber earlier_sequence = reader.read_varint();
    store_recovered_reply(earlier_sequence, reader.read_string());
    if (!reach_injection_point("bug_repeat_read_before_carried_reply"))
      logged_end_sequence_ = earlier_sequence + 1;
  }
  repeat_reads(sequence, context);
  logged_end_sequence_ = sequence + 1;
  if (!gateway_.is_active()) answer_logged_requests(logged_end_sequence_, skipped_end_sequence_);
}

// An empty reply stands for one that was too large to log.
void GatewayClient::store_recovered_reply(SequenceNumber sequence, std::string_view reply) {
  if (sequence < first_sequence_ || reply.empty()) return;
  if (recovered_replies_.emplace(sequence, reply).second) recovered_bytes_ += reply.size();
}

// This is the last state in which a read can precede the write that its client sent after it.
void GatewayClient::repeat_reads(SequenceNumber end_sequence,
                                 const shard::ReceiptListener::Context& context) {
  const SequenceNumber begin_sequence =
      std::max({first_sequence_, logged_end_sequence_, skipped_end_sequence_});
  std::optional<ReadRepeater> repeater;
  for (SequenceNumber sequence = begin_sequence; sequence < end_sequence; ++sequence) {
    const ForwardedRequest& request = requests_[sequence - first_sequence_];
    if (!request.is_repeatable_read || recovered_bytes_ >= kMaxRecoveredBytes) continue;
    if (!repeater) {
      if (!reach_injection_point("bug_repeat_read_too_early")) context.apply_earlier_records();
      repeater.emplace(client_.get_port_executor(), client_.get_reply().get_protocol(),
                       context.timestamp);
    }
    const std::string_view bytes(request_bytes_.data() + (request.offset - requests_[0].offset),
                                 request.byte_count);
    store_recovered_reply(sequence, repeater->execute_read(bytes));
  }
}

void GatewayClient::handle_log_gap() {
  skipped_end_sequence_ = first_unsent_sequence_;
  if (!gateway_.is_active()) answer_logged_requests(skipped_end_sequence_, skipped_end_sequence_);
}

// A write before `uncertain_end_sequence` may be in the log although no receipt has said so.
void GatewayClient::answer_logged_requests(SequenceNumber end_sequence,
                                           SequenceNumber uncertain_end_sequence) {
  while (first_sequence_ < end_sequence) {
    if (const auto entry = recovered_replies_.find(first_sequence_);
        entry != recovered_replies_.end()) {
      reach_injection_point("gateway_reply_recovered");
      ++gateway_.get_statistics().recovered_reply_count;
      LoggedReply reply = decode_logged_reply(entry->second);
      store_failure(first_sequence_, std::move(reply.failure));
      answer_first_request(reply.bytes);
      continue;
    }
    const ForwardedRequest& request = requests_[0];
    const bool is_uncertain =
        request.has_record || (request.may_write && first_sequence_ < uncertain_end_sequence);
    const Failure failure = is_uncertain ? make_uncertainty() : make_lost_contact_failure();
    ++gateway_.get_statistics().failed_request_count;
    client_.get_port_executor().get_statistics().record_error(failure.error);
    store_failure(first_sequence_, failure);
    messages_.erase(first_sequence_);
    answer_first_request(failure.encode_reply());
  }
}

// One failure stops only one copy of a shard, however often it interrupts a stream. A request that
// has been on two stopped nodes may be the cause, and must not reach the third.
void GatewayClient::handle_primary_loss(const std::string& node) {
  if (node != last_loss_.node) last_loss_.repeated_end_sequence = last_loss_.end_sequence;
  last_loss_.node = node;
  last_loss_.end_sequence = first_unsent_sequence_;
}

void GatewayClient::handle_stream_end() {
  is_known_to_primary_ = has_sent_end_of_input_ = is_discarding_reply_ = is_closed_ = false;
  announced_reply_bytes_ = withheld_sequence_ = 0;
  must_send_state_ = true;
  received_bytes_.clear();
  failures_.clear();
  received_reply_count_ = partial_reply_bytes_ = sent_request_bytes_ = blocked_sequence_ = 0;
  total_reply_bytes_ = credited_reply_bytes_ = reported_reply_bytes_ = 0;
  answer_logged_requests(std::max(logged_end_sequence_, skipped_end_sequence_),
                         skipped_end_sequence_);
}

void GatewayClient::handle_stream_start() {
  if (has_sent_request() &&
      (++resend_count_ > kMaxResendCount || first_sequence_ < last_loss_.repeated_end_sequence)) {
    reach_injection_point("gateway_resend_limit_reached");
    answer_logged_requests(first_unsent_sequence_, first_sequence_);
  } else if (has_sent_request()) {
    reach_injection_point("gateway_request_resent");
    gateway_.get_statistics().resent_request_count += first_unsent_sequence_ - first_sequence_;
  }
  resolve_interrupted_read();
  keep_blocking_deadline();
  if (client_.is_closing()) withhold_blocking_request();
  first_unsent_sequence_ = first_sequence_;
  messages_.clear();
  if (has_unanswered_request()) wake();
}

// An element popped for a client that has left would be lost. The request counts as blocked, so the
// connection closes once the earlier ones are answered.
void GatewayClient::withhold_blocking_request() {
  for (SequenceNumber sequence = first_sequence_; sequence < get_next_sequence(); ++sequence) {
    const ForwardedRequest& request = requests_[sequence - first_sequence_];
    if (!request.may_block || !request.may_write) continue;
    withheld_sequence_ = sequence;
    return;
  }
}

void GatewayClient::fail_requests() {
  if (reader_) reader_->cancel_read();
  answer_logged_requests(get_next_sequence(), reach_injection_point("bug_refuse_sent_write")
                                                  ? first_sequence_
                                                  : first_unsent_sequence_);
}

Failure GatewayClient::make_lost_contact_failure() const {
  const shard::Shard* const shard = client_.get_port_executor().find_shard();
  if (shard == nullptr) return make_unavailability("This port has no shard; nothing was executed");
  return make_unavailability(
      fmt::format("This node has lost contact with the primary of shard {}; nothing was executed",
                  shard->get_id()));
}

}  // namespace keelkv::server
