#include "server/forwarding/forwarded_client.h"

#include "base/codec.h"
#include "base/injection.h"
#include "resp/reply_parser.h"
#include "server/executor/client_executor.h"
#include "server/forwarding/primary_stream.h"

namespace keelkv::server {

static_assert(kMaxLoggedReplyBytes + ((kMaxForwardedRequestCount + 4) * (kMaxVarintBytes + 4)) <=
              shard::kMaxReceiptBytes);

ForwardedClient::ForwardedClient(PrimaryStream& stream, SessionIndex index)
    : stream_(stream), index_(index), executor_(stream.get_port().make_forwarded_executor()) {
  executor_->set_forwarded_client(*this);
  executor_->get_output().get_gate().set_receipt_source(*this);
}

ForwardedClient::~ForwardedClient() = default;

void ForwardedClient::wake() { executor_->wake(); }

bool ForwardedClient::is_cancelled() const { return is_aborted_ || !stream_.is_serving(); }

bool ForwardedClient::can_execute() const {
  return total_reply_bytes_ - credited_reply_bytes_ + executor_->get_output().get_held_bytes() <
             kReplyWindowBytes &&
         !is_cancelled();
}

void ForwardedClient::abort() {
  if (is_cancelled()) return;
  is_aborted_ = true;
  stream_.send_item({ItemType::kCloseSession, index_, next_reply_sequence_});
  stream_.schedule_client_removal(index_);
}

bool ForwardedClient::try_close_for_failover() { return stream_.try_close_for_failover(); }

// --- Requests ---

bool ForwardedClient::handle_item(const Item& item) {
  switch (item.type) {
    case ItemType::kRequests:
      if (item.value > total_reply_bytes_) return false;
      credited_reply_bytes_ = item.value;
      acknowledged_end_sequence_ = item.sequence;
      if (!unlogged_replies_.empty()) drop_acknowledged_replies(item.sequence);
      item.payload.empty() ? wake() : executor_->append_input(item.payload);
      return true;
    case ItemType::kSessionState:
      return apply_state(item);
    case ItemType::kSessionDetails:
      return apply_details(item);
    case ItemType::kEndOfInput:
      has_input_ended_ = true;
      blocked_sequence_ = 0;
      wake();
      return true;
    case ItemType::kFollowsFailedWrite:
      if (item.sequence >= executing_sequence_)
        sequences_behind_failed_write_.insert(item.sequence);
      return sequences_behind_failed_write_.size() <= kMaxForwardedRequestCount;
    case ItemType::kUnblock:
      if (item.sequence == executing_sequence_ && executor_->is_blocked()) {
        executor_->unblock(item.payload);
      }
      return true;
    default:
      return false;
  }
}

bool ForwardedClient::apply_state(const Item& item) {
  Result<SessionState> state = decode<SessionState>(item.payload);
  if (!state || executing_sequence_ != next_reply_sequence_) return false;
  executing_sequence_ = next_reply_sequence_ = item.sequence;
  user_name_ = std::move(state->user_name);
  user_id_ = state->user_id;
  apply_users();
  // The gateway may have learned of a new user before this node.
  if (executor_->get_user() == nullptr && !executor_->has_pending_request())
    executor_->wait_for_current_users();
  executor_->get_reply().set_protocol(state->is_resp3 ? resp::Protocol::kResp3
                                                      : resp::Protocol::kResp2);
  executor_->set_records_script_reads((item.value & kNeedsScriptReads) != 0);
  reports_expiry_ = (item.value & kNeedsExpiry) != 0;
  executor_->set_view(state->view);
  executor_->get_info().address = std::move(state->address);
  if (state->has_lost_watch) executor_->get_watches().invalidate();
  return true;
}

bool ForwardedClient::apply_details(const Item& item) {
  Result<SessionDetails> details = decode<SessionDetails>(item.payload);
  if (!details) return false;
  executor_->get_info().name = std::move(details->client_name);
  move_check_ = details->move_check;
  return true;
}

void ForwardedClient::apply_users() { executor_->adopt_user(user_name_, user_id_); }

bool ForwardedClient::take_framing(const commands::CommandSpec& spec,
                                   commands::Arguments arguments) {
  // A gateway that is the primary applies no receipts, from which it could learn who wrote a key.
  if (PortExecutor& port = stream_.get_port();
      port.get_tracking().has_trackers() && !stream_.is_remote()) [[unlikely]] {
    port.get_gateway().attribute_changes(index_, executing_sequence_, executor_->get_id());
  }
  if (reports_expiry_ && !initial_expiry_count_) [[unlikely]] {
    initial_expiry_count_ = find_expiry_count().value_or(0);
  }
  if (executor_->find_command_queue() != nullptr) {
    if (spec.has_flag(kExecutesQueue)) return false;
    std::optional<Slot> slot;
    merge_key_slots(spec, arguments, slot);
    executor_->get_command_queue().add_command(spec, arguments, slot);
  } else if (spec.handler != nullptr || spec.has_flag(kHasToken)) {
    return false;
  } else if (spec.name == "multi") {
    executor_->set_command_queue(std::make_shared<CommandQueue>());
  } else {
    executor_->get_watches().clear();
  }
  return true;
}

void ForwardedClient::take_messages(const shard::Dependency& dependency) {
  MessageOutbox& outbox = stream_.get_port().get_outbox();
  for (Message& message : outbox.take_messages()) {
    if (message.scope == MessageScope::kPort) {
      outbox.add_message(std::move(message));
    } else if (!dependency.was_undone) {
      executor_->get_output().add_message_bytes(message.channel.size() + message.payload.size());
      messages_[executing_sequence_].push_back(std::move(message));
    }
  }
}

void ForwardedClient::send_script_reads(const ScriptReads& reads, Lsn lsn) {
  if (!is_cancelled())
    send_item({ItemType::kScriptReads, index_, executing_sequence_, lsn, encode(reads)});
}

std::optional<std::uint64_t> ForwardedClient::find_expiry_count() const {
  const shard::Shard& shard = *stream_.get_port().find_shard();
  if (shard.is_offloaded() || shard.find_database() == nullptr) return std::nullopt;
  const store::DatabaseStatistics statistics = shard.find_database()->get_statistics();
  return statistics.expired_key_count + statistics.expired_field_count;
}

// --- Receipts ---

// The writes that full disks still admit, such as GETEX or LPOP, must remain small records.
std::size_t ForwardedClient::get_max_logged_reply_bytes() const {
  return executor_->get_log_space_level() == SpaceLevel::kAvailable
             ? kMaxLoggedReplyBytes
             : kMaxLoggedReplyBytesOnFullDisks;
}

void ForwardedClient::finish_request(const commands::CommandSpec* spec, std::string_view reply) {
  const SequenceNumber sequence = executing_sequence_++;
  if (!sequences_behind_failed_write_.empty()) [[unlikely]] {
    sequences_behind_failed_write_.erase(sequence);
  }
  if (initial_expiry_count_ && std::exchange(initial_expiry_count_, {}) != find_expiry_count() &&
      !is_cancelled()) [[unlikely]] {
    send_item({ItemType::kExpiry, index_, sequence});
  }
  if (std::exchange(has_logged_request_, false)) return;
  const bool is_repeatable =
      spec != nullptr && is_repeatable_read(*spec) && !reply.starts_with('-');
  if (is_repeatable && reach_injection_point("bug_repeat_read_before_carried_reply")) return;
  const std::size_t max_bytes = get_max_logged_reply_bytes() / (is_repeatable ? 4 : 2);
  const bool fits = unlogged_replies_.size() + reply.size() <= max_bytes;
  ByteWriter writer(unlogged_replies_.get_tail());
  writer.write_varint(sequence);
  writer.write_string(fits ? reply : "");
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
      (executor_->get_request_state() == RequestState::kRunning ||
       stream_.get_port().find_shard()->get_slow_command_runner().has_open_group()) &&
      !reach_injection_point("bug_repeat_read_before_forked_write")) {
    carried_bytes_ = unlogged_replies_.size();
  }
  has_logged_request_ = true;
  ByteWriter writer(receipt_body_);
  writer.write_varint(index_);
  writer.write_varint(executing_sequence_);
  writer.write_string(carried_bytes_ + reply.size() <= get_max_logged_reply_bytes() ? reply : "");
  writer.write_bytes({unlogged_replies_.data(), std::exchange(carried_bytes_, 0)});
  unlogged_replies_.clear();
  shard::append_receipt(output, {stream_.get_fence_lsn(), receipt_body_});
  receipt_body_.clear();
  if (receipt_body_.capacity() > 4 * kKiB) receipt_body_.shrink_to_fit();
}

// --- Replies ---

void ForwardedClient::send_replies() {
  if (is_cancelled()) return;
  shard::ReplyGate& gate = executor_->get_output().get_gate();
  // The gateway keeps a resolved request across failovers, so the state that it shows must commit.
  const bool is_resolved = executor_->has_resolved_request();
  if (!gate.is_empty()) gate.release_replies(*this, stream_.may_offer() && !is_resolved);
  if (!backlog_.empty()) [[unlikely]] {
    send_backlog(/*must_send_all=*/false);
  }
  if (!gate.is_empty()) return;
  if ((executor_->is_blocked() || executor_->has_abandoned_pop()) &&
      std::exchange(blocked_sequence_, executing_sequence_) != executing_sequence_) [[unlikely]] {
    const shard::Dependency& dependency = executor_->get_output().get_last_dependency();
    const bool is_committed =
        dependency.lsn == 0 ||
        stream_.get_port().find_shard()->get_commit_tracker().is_committed(dependency);
    send_item({ItemType::kBlocked, index_, executing_sequence_, has_input_ended_ ? 1U : 0U,
               is_resolved && is_committed ? executor_->encode_resolved_request() : std::string()});
  }
  if (backlog_.empty()) executor_->get_output().forget_released_replies();
}

void ForwardedClient::send_final_replies() {
  if (is_aborted_) return;
  executor_->get_output().get_gate().release_final_replies(*this);
  send_backlog(/*must_send_all=*/true);
}

bool ForwardedClient::try_offer(Lsn lsn) { return stream_.try_offer(lsn); }

void ForwardedClient::consume_reply(std::string_view reply, Lsn uncommitted_lsn,
                                    std::string* storage) {
  const SequenceNumber sequence = next_reply_sequence_++;
  stream_.report_commit();
  if (!messages_.empty() && messages_.begin()->first == sequence) [[unlikely]] {
    send_item({ItemType::kMessages, index_, sequence, 0, encode(messages_.begin()->second)});
    messages_.erase(messages_.begin());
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
      stream_.has_space(index_, item.payload.size())) [[likely]] {
    return stream_.send_item(item);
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
    if (!must_send_all && !stream_.has_space(index_, item.payload.size())) return;
    stream_.send_item(item);
    queued.sent_bytes += item.payload.size();
    if (is_part) continue;
    backlog_bytes_ -= queued.payload.size();
    backlog_.pop_front();
  }
}

}  // namespace keelkv::server
