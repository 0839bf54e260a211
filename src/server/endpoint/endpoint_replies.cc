// How an EndpointChannel ends requests: with their replies, or after a timeout.
#include "base/injection.h"
#include "server/connection/client_connection.h"
#include "server/endpoint/cluster_dispatch.h"
#include "server/endpoint/endpoint_channel.h"
#include "server/endpoint/known_scripts.h"
#include "server/forwarding/unresolved_read.h"

namespace keelkv::server {
namespace {

// A larger output leaves without waiting for the other replies of its batch.
constexpr std::size_t kMaxDelayedOutputBytes = 32 * kKiB;
// A larger reply that must wait gets its own allocation.
constexpr std::size_t kMaxPackedReplyBytes = 4 * kKiB;
constexpr std::size_t kMaxUnusedHeldBytes = 64 * kKiB;

}  // namespace

[[gnu::always_inline]] inline std::optional<std::size_t> EndpointChannel::find_sent_request(
    const ShardStream& stream, RequestTag tag) const {
  const std::size_t index = (tag - first_sequence_) & kSequenceMask;
  if (index >= requests_.size() || requests_[index].stream != &stream) return std::nullopt;
  return index;
}

EndpointChannel::Details& EndpointChannel::get_details(std::size_t index) {
  requests_[index].has_details = true;
  return details_[first_sequence_ + index];
}

// --- Items from a stream ---

bool EndpointChannel::handle_reply(ShardStream& stream, const StreamReply& reply) {
  const std::optional<std::size_t> index = find_sent_request(stream, reply.tag);
  if (!index) [[unlikely]] {
    return true;
  }
  Request& request = requests_[*index];
  stream.end_request(context_index_, request.stamp);
  request.stream = nullptr;
  request.state = State::kAnswered;
  if (routing_ && !reply.has_record) {
    // No receipt may carry the reply of a probe, which is not that of its pop.
    const bool is_local =
        reply.is_local && !reach_injection_point("bug_expect_local_reply_in_receipt");
    const std::uint64_t attempt = blocking_.is_probe || is_local ? 0 : request.attempt;
    routing_->unstored_replies.add_reply(describe_reply(request, attempt),
                                         streams_.get_route_change_count());
  }
  if (*index == 0) progress_time_ = streams_.get_time();
  const bool is_large = request.has_details || reply.bytes.size() > kMaxUncreditedReplyBytes;
  if (is_large || reply.failure != nullptr || reply.messages != nullptr || request.is_exclusive)
      [[unlikely]] {
    return handle_unusual_reply(stream, *index, reply);
  }
  if (*index > 0) {
    hold_reply(request, reply.bytes);
  } else {
    answer_first_request(reply.bytes);
    release_held_replies(/*may_run_callbacks=*/false);
  }
  return true;
}

bool EndpointChannel::handle_unusual_reply(ShardStream& stream, std::size_t index,
                                           const StreamReply& reply) {
  Request& request = requests_[index];
  if (reply.has_record) {
    const std::size_t earlier_bytes = request.has_details ? get_details(index).reply.size() : 0;
    stream.count_stored_reply(context_index_, earlier_bytes + reply.bytes.size());
  }
  // The primary may refuse a large request before its last part.
  if (partial_sequence_ == first_sequence_ + index) partial_sequence_ = kNoSequence;
  if (blocking_.only_seeks_receipt && !reply.has_record && reply.failure == nullptr) {
    abandon_blocking_request();
    return true;
  }
  blocking_.is_probe &= !reply.has_record;
  std::string_view bytes = reply.bytes;
  if (reply.failure != nullptr) {
    if (request.is_watch) sent_watch_.is_valid = false;
    reply.failure->slot.reset();
    store_failure(index, *reply.failure);
    bytes = {};
  } else if (blocking_.may_skip_entries && !bytes.starts_with('-')) {
    store_failure(index, make_unavailability(UnresolvedRead::kSkippedEntryCause));
    bytes = {};
  } else if (request.has_details || (index > 0 && bytes.size() > kMaxPackedReplyBytes)) {
    Details& details = get_details(index);
    large_reply_bytes_ -= std::exchange(details.announced_bytes, 0);
    details.reply_memory.reset();
    if (details.is_discarding_reply) {
      bytes = kReplyTooLargeError;
      if (reply.messages != nullptr) reply.messages->clear();
    }
    large_reply_bytes_ += bytes.size();
    details.reply.append(std::exchange(bytes, {}));
  }
  // The endpoint that a router has left may have published them already.
  if (reply.messages != nullptr && (reply.has_record || !request.is_router_resend)) {
    get_details(index).messages = std::move(*reply.messages);
    request.has_unlogged_messages = routing_ && !reply.has_record;
  }
  if (index == 0 && !request.is_internal && !request.has_unlogged_messages) {
    answer_first_request(bytes);
    release_held_replies(/*may_run_callbacks=*/false);
  } else {
    hold_reply(request, bytes);
  }
  // The connection accounts for its buffers when it wakes.
  if (reply.bytes.size() > kMaxPackedReplyBytes || (index == 0 && has_unanswered_request())) wake();
  if (!is_output_full_ &&
      held_reply_bytes_ + large_reply_bytes_ + client_.get_output().get_held_bytes() <
          kReplyWindowBytes) {
    return true;
  }
  if (std::ranges::count(withholding_streams_, &stream) == 0)
    withholding_streams_.push_back(&stream);
  wake();
  return false;
}

void EndpointChannel::store_failure(std::size_t index, Failure failure) {
  Details& details = get_details(index);
  // The primary returns the failure of unblock() without its slot.
  if (unblock_failure_ && failure.error == unblock_failure_->error) failure = *unblock_failure_;
  failure.adapt_to_endpoint();
  large_reply_bytes_ -= details.reply.size() + std::exchange(details.announced_bytes, 0);
  details.reply = failure.encode_reply();
  large_reply_bytes_ += details.reply.size();
  details.failure = std::move(failure);
}

void EndpointChannel::handle_reply_part(const ShardStream& stream, RequestTag tag,
                                        std::string_view part, std::uint64_t following_bytes,
                                        bool has_record) {
  const std::optional<std::size_t> index = find_sent_request(stream, tag);
  if (!index) return;
  if (*index == 0) progress_time_ = streams_.get_time();
  Details& details = get_details(*index);
  if (details.is_discarding_reply) return;
  if (details.reply.empty()) {
    wake();
    details.reply_memory.reset();
    if (!try_reserve_reply(get_memory_budget(), details.reply, part.size(), following_bytes,
                           has_record ? ReplyKind::kWrite : get_read_kind())) {
      details.is_discarding_reply = true;
      return;
    }
    details.reply.reserve(std::min<std::size_t>(part.size() + following_bytes, kReplyWindowBytes));
  }
  details.reply.append(part);
  large_reply_bytes_ += part.size() + following_bytes;
  large_reply_bytes_ -= std::exchange(details.announced_bytes, following_bytes);
}

void EndpointChannel::handle_progress(const ShardStream& stream, RequestTag tag, Progress progress,
                                      std::string_view resolved_request) {
  const std::optional<std::size_t> index = find_sent_request(stream, tag);
  if (!index) return;
  if (requests_[0].stream == &stream) progress_time_ = streams_.get_time();
  if (progress == Progress::kRunning) return;
  if (progress == Progress::kAborted) return handle_aborted_request(*index);
  wake();
  if (progress == Progress::kReturned) return handle_returned_request(*index);
  if (progress == Progress::kAwaitsAcknowledgement) {
    requests_[*index].awaits_acknowledgement = true;
    return;
  }
  if (blocking_.exists && partial_sequence_ == kNoSequence)
    handle_blocking(progress, resolved_request);
}

std::unique_ptr<MemoryReservation>* EndpointChannel::find_reply_memory(const ShardStream& stream,
                                                                       RequestTag tag) {
  const std::optional<std::size_t> index = find_sent_request(stream, tag);
  if (!index) return nullptr;
  if (requests_[0].stream == &stream) progress_time_ = streams_.get_time();
  return &get_details(*index).reply_memory;
}

// The replies of the earlier requests, and of other shards, still arrive.
void EndpointChannel::handle_aborted_request(std::size_t index) {
  if (!client_.holds_removed_data()) return client_.abort();
  ShardStream& stream = *requests_[index].stream;
  for (; index < requests_.size(); ++index) {
    if (requests_[index].stream == &stream) {
      stream.end_request(context_index_, requests_[index].stamp);
      interrupt_request(index);
    }
    if (requests_[index].state == State::kUnsent) fail_request(index);
  }
  send_event(stream, ClientEvent::kClose);
  client_.close_after_replies();
}

void EndpointChannel::handle_blocking(Progress progress, std::string_view resolved_request) {
  if (std::exchange(blocking_.has_unresolved_id, false) && blocking_.may_skip_entries) {
    const Duration age = get_blocking_duration() + UnresolvedRead::kMaxClockDifference;
    blocking_.may_skip_entries =
        !UnresolvedRead::has_only_ids_before(get_request_bytes(requests_[0]), resolved_request,
                                             streams_.get_host().read_unix_time() - (age / 1ms));
    blocking_.is_unblocked |= blocking_.may_skip_entries;
  }
  if (!resolved_request.empty()) replace_blocking_request(resolved_request);
  if (routing_) routing_->source.handle_blocking(resolved_request);
  requests_[0].lost_node = 0;
  blocking_.is_blocked = blocking_.is_blocked_on_stream = true;
  blocking_.is_abandoned |= progress == Progress::kAbandoned;
  if (blocking_.is_unblocked && !blocking_.is_abandoned) {
    blocking_.is_blocked = false;
    send_unblock();
  }
}

void EndpointChannel::handle_script_reads(const ShardStream& stream, RequestTag tag,
                                          const ScriptReads& reads) {
  const std::optional<std::size_t> index = find_sent_request(stream, tag);
  if (index && !requests_[*index].is_internal) add_script_reads(*index, reads);
}

void EndpointChannel::add_script_reads(std::size_t index, const ScriptReads& reads) {
  ClientTracker* const tracker = client_.find_tracker();
  if (tracker == nullptr) return;
  tracker->add_script_writes(reads, index);
  if (requests_[index].has_tracked_script) {
    requests_[index].has_script_keys = true;
    tracker->add_script_reads(reads, /*may_have_changed=*/true, index);
  }
}

void EndpointChannel::handle_stamp_floor(shard::Stamp floor) {
  routing_ ? routing_->source.handle_stamp_floor(floor) : streams_.get_stamps().advance_to(floor);
}

void EndpointChannel::interrupt_request(std::size_t index) {
  Request& request = requests_[index];
  request.state = State::kUnsent;
  request.stream = nullptr;
  request.awaits_acknowledgement = request.has_script_keys = false;
  unsent_sequence_ = std::min(unsent_sequence_, first_sequence_ + index);
  if (partial_sequence_ == first_sequence_ + index) partial_sequence_ = kNoSequence;
  if (request.has_details) {
    Details& details = get_details(index);
    large_reply_bytes_ -= details.reply.size() + details.announced_bytes;
    details = {.reply_memory = std::move(details.reply_memory),
               .callback = std::move(details.callback)};
  }
}

void EndpointChannel::handle_stream_end(const ShardStream& stream, LostNode lost_node) {
  bool has_interrupted_request = false;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    Request& request = requests_[index];
    if (request.stream != &stream) continue;
    has_interrupted_request = true;
    interrupt_request(index);
    // A request that has been on two stopped nodes may be the cause, and must not run on the third.
    if (lost_node == 0) continue;
    if (request.lost_node != 0 && request.lost_node != lost_node) {
      if (!request.may_write || !streams_.has_version_5()) fail_request(index);
      request.flags |= kOnlySeeksReceipt;
    }
    request.lost_node = lost_node;
  }
  if (!has_interrupted_request) return;
  if (std::exchange(blocking_.is_blocked_on_stream, false)) progress_time_ = streams_.get_time();
  blocking_.has_sent_end_of_input = false;
  wake();
}

void EndpointChannel::list_outdated_streams(std::set<ShardStream*>& streams) const {
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    const Request& request = requests_[index];
    if (request.stream != nullptr && request.stream != &streams_.get_stream(request.slot))
      streams.insert(request.stream);
  }
}

// --- The order of the replies ---

inline void EndpointChannel::hold_reply(Request& request, std::string_view reply) {
  request.reply_offset = static_cast<std::uint32_t>(held_replies_.size());
  request.reply_bytes = static_cast<std::uint32_t>(reply.size());
  held_replies_.append(reply);
  held_reply_bytes_ += reply.size();
}

// Callbacks may submit requests, so they run only at a wakeup.
void EndpointChannel::release_held_replies(bool may_run_callbacks) {
  while (!requests_.empty() && requests_[0].state == State::kAnswered) {
    const Request& request = requests_[0];
    if (request.is_internal && !may_run_callbacks) return wake();
    if (request.has_unlogged_messages && await_unstored_replies(request.stamp)) [[unlikely]] {
      // The earlier replies must reach the router.
      return may_run_callbacks ? void() : wake();
    }
    held_reply_bytes_ -= request.reply_bytes;
    answer_first_request({held_replies_.data() + request.reply_offset, request.reply_bytes});
  }
  if (held_replies_.size() > (2 * held_reply_bytes_) + kMaxUnusedHeldBytes) [[unlikely]] {
    compact_held_replies();
  } else if (held_reply_bytes_ == 0 && requests_.empty()) {
    held_replies_.clear();
  }
}

void EndpointChannel::compact_held_replies() {
  const std::string replies = std::exchange(held_replies_, {});
  held_reply_bytes_ = 0;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    Request& request = requests_[index];
    hold_reply(request, {replies.data() + request.reply_offset, request.reply_bytes});
  }
}

[[gnu::always_inline]] inline void EndpointChannel::answer_first_request(std::string_view reply) {
  const Request& request = requests_[0];
  Completion completion{.reply = reply,
                        .may_write = request.may_write,
                        .follows_failed_write = (request.flags & kFollowsFailedWrite) != 0,
                        .lacks_script_keys = request.has_tracked_script &&
                                             !request.has_script_keys &&
                                             (request.flags & kIsResend) != 0};
  if (is_missing_script_reply(reply)) [[unlikely]] {
    forget_scripts(client_.get_port_executor(), request.slot, get_request_bytes(request));
  }
  if (request.has_details || request.is_exclusive) [[unlikely]] {
    return answer_unusual_request(completion);
  }
  client_.get_pending_requests().complete_request(completion);
  remove_first_request();
}

void EndpointChannel::answer_batched_read(std::string_view reply) { answer_first_request(reply); }

void EndpointChannel::answer_unusual_request(Completion completion) {
  Details details;
  if (auto entry = details_.extract(first_sequence_)) details = std::move(entry.mapped());
  large_reply_bytes_ -= details.reply.size();
  call_bytes_ -= details.call_bytes;
  if (!details.reply.empty()) {
    completion.reply = details.reply;
    if (details.reply.size() > kReplyWindowBytes) completion.storage = &details.reply;
  }
  if (details.failure) completion.failure = &*details.failure;
  if (!details.messages.empty()) completion.messages = &details.messages;
  if (details.callback) {
    remove_first_request();
    return details.callback(completion.failure, completion.reply);
  }
  const std::string late_reply = blocking_.is_probe && !details.failure
                                     ? make_probed_pop_reply(completion.reply)
                                     : std::string();
  if (!late_reply.empty()) completion.reply = late_reply;
  blocking_ = {};
  unblock_failure_.reset();
  const bool has_failed_write = client_.get_pending_requests().complete_request(completion);
  remove_first_request();
  // If a primary has executed such a request already, its messages are dropped.
  for (std::size_t index = 0; has_failed_write && index < requests_.size(); ++index)
    requests_[index].flags |= kFollowsFailedWrite;
}

// The replies of one turn's requests leave together, which saves sends.
[[gnu::always_inline]] inline void EndpointChannel::remove_first_request() {
  const Request& request = requests_[0];
  const bool ends_batch = request.ends_batch;
  if (routing_) routing_->answered_stamp = request.stamp;
  request_bytes_.remove_prefix(request.byte_count);
  requests_.remove_prefix(1);
  ++first_sequence_;
  if (ends_batch || requests_.empty() || unsent_sequence_ != kNoSequence ||
      requests_[0].awaits_acknowledgement || !withholding_streams_.empty() ||
      client_.get_output().get_held_bytes() > kMaxDelayedOutputBytes) {
    wake();
  } else {
    has_delayed_output_ = true;
  }
}

// --- Timeouts ---

void EndpointChannel::handle_tick() {
  if (has_delayed_output_) wake();
  if (call_bytes_ > 0) tick_calls();
  const Duration now = streams_.get_time();
  while (!requests_.empty() && !blocking_.is_blocked_on_stream && !blocking_.is_abandoned) {
    const Request& request = requests_[0];
    if (request.state == State::kReturned || request.state == State::kInCall) return;
    ShardStream& stream =
        request.stream != nullptr ? *request.stream : streams_.get_stream(request.slot);
    // The window of a stream can be full of requests that wait for a slow one.
    const Duration running_time = request.state == State::kSent ? stream.get_shared_running_time()
                                                                : stream.get_running_time();
    if (request.stream == &stream || awaited_stream_ == &stream)
      progress_time_ = std::max(progress_time_, running_time);
    if (request.state == State::kAnswered || now - std::max(request.arrival_time, progress_time_) <
                                                 streams_.get_options().request_timeout) {
      return;
    }
    // No later request of its slot may precede it, and its stream may have only a part of it.
    if (request.state == State::kSent) stream.restart_stream();
    stream.record_timeout();
    if (may_have_popped(request)) {
      progress_time_ = now;
      return;
    }
    if (request.is_internal && client_.get_request_state() == RequestState::kAuthorizing)
      expired_preparation_ = {&stream, now};
    fail_request(0);
    release_held_replies(/*may_run_callbacks=*/false);
    wake();
  }
}

bool EndpointChannel::may_have_popped(const Request& request) const {
  return blocking_.exists && request.may_write &&
         (request.attempt != 0 || request.is_router_resend) && !client_.is_closing();
}

void EndpointChannel::fail_request(std::size_t index) {
  Request& request = requests_[index];
  const bool may_be_applied =
      request.may_write && (request.attempt != 0 || request.is_router_resend);
  const Failure failure =
      may_be_applied ? make_uncertainty() : make_unanswered_failure(request.slot);
  abandon_request(request);
  ++streams_.get_statistics().failed_request_count;
  if (request.is_watch) sent_watch_.is_valid = false;
  if (routing_) {
    routing_->unstored_replies.add_reply(describe_reply(request, /*attempt=*/0),
                                         streams_.get_route_change_count());
  }
  request.state = State::kAnswered;
  store_failure(index, failure);
  client_.get_port_executor().get_statistics().record_error(get_details(index).failure->error);
}

void EndpointChannel::abandon_request(const Request& request) {
  if (request.may_write && (request.flags & kIsResend) != 0)
    get_origin().abandon_attempt(request.attempt);
}

void EndpointChannel::report_pending_stamps(Duration time, shard::Stamp& end_stamp,
                                            std::vector<shard::Stamp>& pending_stamps) const {
  if (requests_[0].arrival_time >= time) {
    end_stamp = std::min(end_stamp, requests_[0].stamp);
    return;
  }
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    if (requests_[index].state != State::kAnswered)
      pending_stamps.push_back(requests_[index].stamp);
  }
}

}  // namespace keelkv::server
