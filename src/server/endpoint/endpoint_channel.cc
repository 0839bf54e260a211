// How an EndpointChannel takes requests and sends them.
#include "server/endpoint/endpoint_channel.h"

#include "base/injection.h"
#include "io/endpoint.h"
#include "server/connection/client_connection.h"
#include "server/cross_shard/blocking_call.h"
#include "server/cross_shard/transaction_request.h"
#include "server/endpoint/routed_session.h"
#include "server/forwarding/blocking_timeout.h"
#include "server/forwarding/unresolved_read.h"

namespace keelkv::server {

using commands::CommandSpec;

namespace {

// An XREAD with `$` that reaches a primary within this time is as late as the network can make it.
constexpr Duration kMaxUnresolvedDelay = 50ms;

}  // namespace

EndpointChannel::EndpointChannel(EndpointStreams& streams, ClientConnection& client)
    : RemoteChannel(client),
      streams_(streams),
      client_id_(streams.allocate_client_id()),
      has_total_order_(client.get_port_executor().get_endpoint_kind() ==
                       EndpointKind::kStandalone) {
  std::tie(index_, first_sequence_) = streams_.add_channel(*this);
}

EndpointChannel::~EndpointChannel() {
  std::set<ShardStream*> used_streams(withholding_streams_.begin(), withholding_streams_.end());
  for (const auto& [sequence, details] : details_) {
    if (details.returning_stream != nullptr) used_streams.insert(details.returning_stream);
  }
  details_.clear();  // The calls use the context.
  if (watched_streams_) {
    for (ShardStream* stream : watched_streams_->list_active_streams()) used_streams.insert(stream);
  }
  if (sent_watch_.stream != nullptr && sent_watch_.stream->get_attempt() == sent_watch_.attempt)
    used_streams.insert(sent_watch_.stream);
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    const Request& request = requests_[index];
    if (request.state != State::kAnswered) abandon_request(request);
    if (request.state != State::kSent) continue;
    request.stream->end_request(context_index_, request.stamp);
    used_streams.insert(request.stream);
  }
  for (ShardStream* stream : used_streams) {
    send_event(*stream, ClientEvent::kClose);
    if (EndpointStream* active_stream = stream->find_stream())
      active_stream->forget_client(get_origin().id, client_id_);
  }
  if (context_version_ != 0) streams_.get_contexts().release_context(context_index_);
  streams_.remove_channel(index_, get_next_sequence());
}

void EndpointChannel::send_event(ShardStream& stream, ClientEvent event) {
  if (stream.find_stream() == nullptr) return;
  stream.prepare_context(context_index_, context_version_);
  stream.find_stream()->send_event(get_client_key(), event);
}

void EndpointChannel::wake() {
  has_delayed_output_ = false;
  client_.wake();
}

void EndpointChannel::prefetch_state() const {
  store::prefetch_bytes(
      this, reinterpret_cast<const char*>(&unblock_failure_) - reinterpret_cast<const char*>(this));
}

std::size_t EndpointChannel::get_buffered_bytes() const {
  return request_bytes_.size() + held_replies_.size() + large_reply_bytes_ + call_bytes_ +
         unrecorded_watch_bytes_ + client_.get_pending_requests().get_buffered_bytes();
}

void EndpointChannel::free_empty_buffers() {
  requests_.free_if_empty();
  request_bytes_.free_if_empty();
  finished_batch_.reset();
  if (held_replies_.empty()) held_replies_.shrink_to_fit();
  if (unrecorded_watched_keys_.empty()) unrecorded_watched_keys_.shrink_to_fit();
}

// --- Routers ---

void EndpointChannel::set_origin(std::shared_ptr<Origin> origin, shard::ClientId client_id,
                                 RequestSource& source) {
  routing_ = std::make_unique<Routing>(std::move(origin), source);
  client_id_ = client_id;
  if (routing_->origin->generation > 1) replica_waiter_.record_unknown_writes();
}

bool EndpointChannel::is_current_request_resent() const {
  return routing_ && routing_->source.get_request_identity().is_resend;
}

void EndpointChannel::acknowledge_replies(shard::Stamp stamp) {
  if (stamp <= routing_->acknowledged_stamp) return;
  routing_->acknowledged_stamp = stamp;
  routing_->unstored_replies.acknowledge_replies(stamp);
  if (std::exchange(routing_->awaits_acknowledgement, false)) wake();
}

void EndpointChannel::request_acknowledgement() {
  routing_->awaits_acknowledgement = true;
  routing_->source.request_acknowledgement();
}

bool EndpointChannel::await_unstored_replies(shard::Stamp stamp) {
  if (!routing_->unstored_replies.delays_write({stamp}, has_total_order_,
                                               streams_.get_route_change_count()) ||
      reach_injection_point("bug_send_behind_unstored_reply")) {
    return false;
  }
  request_acknowledgement();
  return true;
}

bool EndpointChannel::has_effect_without_receipt(const CommandSpec& spec) const {
  constexpr std::uint32_t kEffectFlags = commands::kPublishes | commands::kAdmin;
  if (const CommandQueue* const queue = client_.find_command_queue())
    return spec.has_flag(kExecutesQueue) && (queue->flags & kEffectFlags) != 0 &&
           !keeps_order(spec);
  // SCRIPT LOAD is the only write without keys whose parts have no receipts.
  return spec.handler == nullptr ? spec.has_flag(kEffectFlags)
                                 : !spec.has_keys() && spec.may_write();
}

void EndpointChannel::record_own_reply() {
  if (!routing_) return;
  routing_->unstored_replies.add_reply(
      {routing_->source.get_request_identity().stamp, /*attempt=*/0, std::nullopt},
      streams_.get_route_change_count());
}

std::optional<shard::Stamp> EndpointChannel::find_first_unanswered_stamp() const {
  return requests_.empty() ? std::nullopt : std::optional(requests_[0].stamp);
}

bool EndpointChannel::has_exempt_request() const {
  return !requests_.empty() && (blocking_.is_blocked_on_stream ||
                                streams_.get_time() - progress_time_ < 3 * kProgressInterval / 2);
}

// --- Taking requests ---

bool EndpointChannel::must_wait(const ClientRequest& request) {
  if (routing_ && routing_->unstored_replies.get_count() > 0) {
    if (routing_->unstored_replies.get_count() > 2 * kMaxForwardedRequestCount) [[unlikely]] {
      request_acknowledgement();
      return true;
    }
    if (has_effect_without_receipt(*request.spec) &&
        await_unstored_replies(routing_->source.get_request_identity().stamp)) [[unlikely]] {
      return true;
    }
  }
  if (!keeps_order(*request.spec)) [[unlikely]] {
    // The command may be AUTH or HELLO. Waiting keeps the context of the unanswered requests.
    is_context_current_ &= !requests_.empty();
    return !requests_.empty();
  }
  return !requests_.empty() &&
         (((unsent_sequence_ != kNoSequence || requests_[0].is_exclusive) &&
           !(requests_.get_tail().back().is_batchable && may_batch_read(request))) ||
          requests_.size() >= streams_.get_max_request_count() ||
          request_bytes_.size() + client_.get_pending_requests().get_buffered_bytes() >=
              kMaxForwardedRequestBytes);
}

bool EndpointChannel::is_waiting_for_link() const {
  const std::size_t max_count = streams_.get_max_request_count();
  return (awaited_stream_ != nullptr && awaited_stream_->find_accepting_stream() != nullptr) ||
         (max_count < kMaxForwardedRequestCount && requests_.size() >= max_count);
}

bool EndpointChannel::accepts_request(const CommandSpec& spec) {
  return is_forwarded(spec) || (spec.has_flag(kExecutesQueue) && accepts_block());
}

inline bool EndpointChannel::is_wide(const CommandSpec& spec, commands::Arguments arguments) const {
  return !has_total_order_ &&
         cross_shard::may_use_other_slots(client_.get_command_table(), spec, arguments);
}

// Not even reads on different shards would take effect in order.
bool EndpointChannel::may_join_requests(Slot slot) const {
  if (!has_total_order_) return call_bytes_ == 0 || may_join_calls(slot);
  return requests_.empty() ||
         (&streams_.get_stream(requests_[0].slot) == &streams_.get_stream(slot) &&
          unsent_sequence_ == kNoSequence) ||
         reach_injection_point("bug_ignore_total_order");
}

Dispatch EndpointChannel::submit_request(const ClientRequest& client_request) {
  const CommandSpec& spec = *client_request.spec;
  if (spec.has_flag(kExecutesQueue | kHasToken)) [[unlikely]] {
    if (spec.has_flag(kExecutesQueue)) return submit_block();
    if (cross_shard::has_keys_outside_token_slot(client_.get_command_table(),
                                                 client_request.arguments)) {
      return streams_.has_version_5() ? submit_command_call(client_request)
                                      : refuse_call(spec.flags);
    }
  }
  if (!client_request.slot && ReplicaWaiter::is_wait_command(spec)) [[unlikely]] {
    if (!requests_.empty()) return client_.postpone_request();
    replica_waiter_.start_wait(client_, streams_, client_request);
    return Dispatch::kForwarded;
  }
  const Slot slot = client_request.slot.value_or(0);
  const bool is_watch = spec.handler != nullptr && is_transaction_command(spec);
  const bool blocks = spec.has_flag(commands::kBlocking) && client_request.slot &&
                      may_block(spec, client_request.arguments);
  const bool has_several_slots =
      client_request.has_several_slots ||
      (is_watch && is_watching() && (slot != watched_slot_ || watched_streams_));
  if (has_several_slots && needs_call_for_slots()) [[unlikely]] {
    if (!streams_.has_version_5()) {
      if (is_watch) client_.get_watches().invalidate();
      return refuse_call(spec.flags);
    }
    if (is_watch) return submit_watch_call(client_request);
    return cross_shard::BlockingCall::accepts_command(spec, client_request.arguments)
               ? submit_blocking_call(client_request)
               : submit_command_call(client_request);
  }
  Request* const request =
      try_add_client_request(slot, spec.flags,
                             {.is_exclusive = blocks,
                              .has_several_slots = has_several_slots,
                              .is_wide = is_wide(spec, client_request.arguments)});
  if (request == nullptr) [[unlikely]] {
    return client_request.slot && may_batch_read(client_request)
               ? submit_batchable_read(client_request)
               : client_.postpone_request();
  }
  if (requests_.size() == 1 && client_.get_input().get_size() == client_request.bytes.size() &&
      is_repeatable_read(spec)) {
    request->flags |= kIsSingleRead;
    if (streams_.get_options().has_local_reads) allow_local_read(*request, client_request.bytes);
  }
  if (client_.find_tracker() != nullptr) [[unlikely]] {
    request->has_tracked_script = is_tracked_script(spec);
  }
  if (blocks) [[unlikely]] {
    const Duration router_wait = measure_router_wait(*request);
    blocking_ = {
        .exists = true,
        .is_timed_pop = is_timed_pop(spec, client_request.arguments),
        .has_unresolved_id = UnresolvedRead::has_unresolved_id(spec, client_request.arguments),
        .has_waited_in_router = request->is_router_resend || router_wait > 0s};
    start_blocking_timeout(router_wait);
  }
  if (is_watch) [[unlikely]] {
    request->is_watch = true;
    if (watched_streams_) drop_watched_streams();
    record_watched_keys(client_request, has_several_slots);
  }
  request_bytes_.get_tail().append(client_request.bytes);
  finish_submission(*request);
  return Dispatch::kForwarded;
}

Dispatch EndpointChannel::submit_batchable_read(const ClientRequest& client_request) {
  Request& request = *try_add_client_request(*client_request.slot, client_request.spec->flags,
                                             {.is_batchable = true});
  request.is_batchable = true;
  unsent_sequence_ = std::min(unsent_sequence_, get_next_sequence() - 1);
  request_bytes_.get_tail().append(client_request.bytes);
  finish_submission(request);
  return Dispatch::kForwarded;
}

// No receipt carries a local reply, so later requests wait for it. That would slow a pipeline.
void EndpointChannel::allow_local_read(Request& request, std::string_view bytes) const {
  constexpr SequenceNumber kMinUnpipelinedCount = 16;
  if ((pipelined_sequence_ != 0 && first_sequence_ < pipelined_sequence_ + kMinUnpipelinedCount) ||
      !streams_.has_version_5() || bytes.size() > kMaxChunkBytes || request.is_during_watch ||
      client_.find_tracker() != nullptr) {
    return;
  }
  request.flags |= kMayBeLocal;
  request.is_exclusive = !reach_injection_point("bug_send_behind_local_read");
}

Dispatch EndpointChannel::submit_block() {
  const CommandQueue& queue = client_.get_command_queue();
  const bool is_split = must_split(queue);
  const std::optional<Slot> watched_slot = find_watched_slot();
  const Slot slot = queue.slot.value_or(watched_slot.value_or(0));
  const bool has_several_slots =
      queue.has_several_slots ||
      (watched_slot && (has_watch_of_several_slots_ || slot != watched_slot));
  if (has_several_slots && needs_call_for_slots())
    return streams_.has_version_5() ? submit_block_call(slot) : refuse_call(queue.flags);
  Dispatch dispatch = Dispatch::kRefused;
  if (!is_split || check_block(queue)) {
    const bool has_wide_command = std::ranges::any_of(queue.commands, [this](const auto& command) {
      return is_wide(*command.spec, command.arguments.get());
    });
    Request* const request = try_add_client_request(
        slot, queue.flags, {.has_several_slots = has_several_slots, .is_wide = has_wide_command});
    if (request == nullptr) return client_.postpone_request();
    request->has_tracked_script = has_tracked_script(queue);
    encode_block(queue, request_bytes_.get_tail());
    if (is_split) client_.get_pending_requests().split_last_block(client_.take_command_queue());
    finish_submission(*request);
    dispatch = Dispatch::kForwarded;
  }
  client_.discard_block();
  return dispatch;
}

void EndpointChannel::submit_internal_request(Slot slot, std::string_view bytes, bool may_write,
                                              InternalCallback callback) {
  Request& request = add_request(slot, may_write);
  request.is_internal = request.is_exclusive = true;
  if (!may_write) request.flags |= kIsInternalRead;
  get_details(requests_.size() - 1).callback = std::move(callback);
  request_bytes_.get_tail().append(bytes);
  finish_submission(request);
}

[[gnu::always_inline]] inline EndpointChannel::Request* EndpointChannel::try_add_client_request(
    Slot slot, std::uint32_t command_flags, Ordering ordering) {
  const bool is_exclusive =
      ordering.is_exclusive || (ordering.has_several_slots && !has_total_order_);
  if (is_exclusive ? !requests_.empty() : !ordering.is_batchable && !may_join_requests(slot))
    return nullptr;
  if (ordering.is_wide && call_bytes_ > 0) return nullptr;
  Request& request = add_request(slot, (command_flags & kWriteFlags) != 0);
  if (ordering.is_wide) wide_stamp_ = request.stamp;
  if (wide_stamp_ >= get_client_end_stamp(request) && wide_stamp_ != 0 &&
      !reach_injection_point("bug_carry_only_own_slot")) {
    request.flags |= kFollowsAllSlots;
  }
  request.is_exclusive = is_exclusive;
  if ((requests_[0].flags & kIsSingleRead) != 0) request.flags |= kFollowsSingleRead;
  if (has_total_order_) request.flags |= kHasTotalOrder;
  if (ordering.has_several_slots) request.flags |= kHasSeveralSlots;
  if (client_.follows_failed_write()) [[unlikely]] {
    request.flags |= kFollowsFailedWrite;
  }
  if (is_watching()) [[unlikely]] {
    request.is_during_watch = true;
    if (watched_streams_) {
      // Only IFWATCHED uses the watches of one shard alone.
      if ((command_flags & kHasToken) != 0 &&
          watched_streams_->has_active_stream(streams_.get_stream(slot)) &&
          watched_streams_->is_lost())
        request.flags |= kHasLostWatch;
    } else if (slot == watched_slot_ || has_watch_of_several_slots_ || ordering.has_several_slots) {
      request.flags |= kFollowsWatch | (client_.get_watches().is_invalid() ? kHasLostWatch : 0);
    }
  }
  client_.get_pending_requests().add_request(
      /*is_muted=*/client_.get_output().get_mode() != ReplyMode::kOn, /*is_watched_block=*/false);
  return &request;
}

EndpointChannel::Request* EndpointChannel::try_add_call_request(Slot slot,
                                                                std::uint32_t command_flags,
                                                                bool is_exclusive) {
  return try_add_client_request(slot, command_flags, {.is_exclusive = is_exclusive});
}

[[gnu::always_inline]] inline EndpointChannel::Request& EndpointChannel::add_request(
    Slot slot, bool may_write) {
  if (!is_active) streams_.activate_channel(*this);
  if (!is_context_current_) [[unlikely]] {
    update_context();
  }
  ++streams_.get_statistics().request_count;
  const std::uint64_t offset = requests_.empty() ? 0 : requests_[0].offset + request_bytes_.size();
  Request& request = requests_.get_tail().emplace_back();
  request.offset = offset;
  request.arrival_time = streams_.get_time();
  request.slot = slot;
  request.may_write = may_write;
  if (may_write) replica_waiter_.record_write(slot);
  if (routing_) {
    const RequestSource::Identity identity = routing_->source.get_request_identity();
    request.stamp = identity.stamp;
    request.arrival_time -= std::exchange(routing_->used_timeout, 0s);
    request.is_router_resend = identity.is_resend;
    if (identity.is_resend) [[unlikely]] {
      const RoutedSession* const session = client_.find_routed_session();
      request.flags = kIsResend;
      if (session != nullptr && session->may_have_crashed_nodes() && streams_.has_version_5())
        request.flags |= kOnlySeeksReceipt;
    }
  } else {
    request.stamp = streams_.get_stamps().issue_stamp();
  }
  return request;
}

[[gnu::always_inline]] inline void EndpointChannel::finish_submission(Request& request) {
  request.byte_count = request_bytes_.size() - (request.offset - requests_[0].offset);
  if (expired_preparation_.first != nullptr && try_fail_prepared_request(request)) [[unlikely]] {
    return;
  }
  const SequenceNumber sequence = get_next_sequence() - 1;
  if (unsent_sequence_ == kNoSequence && try_send_request(request, sequence)) [[likely]] {
    return;
  }
  unsent_sequence_ = std::min(unsent_sequence_, sequence);
}

bool EndpointChannel::try_fail_prepared_request(const Request& request) {
  const auto [stream, time] = expired_preparation_;
  if (!request.is_internal) expired_preparation_ = {};
  if (stream != &streams_.get_stream(request.slot) ||
      streams_.get_time() - time > EndpointStreams::kTickInterval) {
    return false;
  }
  fail_request(requests_.size() - 1);
  wake();
  return true;
}

void EndpointChannel::update_context() {
  const std::shared_ptr<Origin>& origin = routing_ ? routing_->origin : streams_.get_origin();
  const control::CopyAddress& self = client_.get_port_executor().get_self();
  const bool needs_script_reads =
      client_.get_executor().get_environment().find_script_reads() != nullptr;
  ContextTable& contexts = streams_.get_contexts();
  const ContextIndex index = contexts.acquire_context(
      {.origin_id = origin->id,
       .path = {.generation = origin->generation},
       .user_name = client_.get_user_name(),
       .user_id = client_.get_user()->get_id(),
       .is_resp3 = client_.get_reply().is_resp3(),
       .session_flags = needs_script_reads ? std::uint8_t{kNeedsScriptReads} : std::uint8_t{0},
       .address = io::format_endpoint({self.host, self.port})},
      origin);
  if (context_version_ != 0) contexts.release_context(context_index_);
  context_index_ = index;
  context_version_ = contexts.get_entry(index).version;
  is_context_current_ = true;
}

// --- Sending requests ---

void EndpointChannel::finish_turn() {
  if (requests_.size() > 1 || (!requests_.empty() && client_.has_waiting_requests()))
    pipelined_sequence_ = get_next_sequence();
  if (requests_.empty() || (client_.has_waiting_requests() && !client_.is_waiting())) return;
  requests_.get_tail().back().ends_batch = true;
}

void EndpointChannel::flush(bool is_output_full) {
  is_output_full_ = is_output_full;
  has_delayed_output_ = false;
  if (unsent_sequence_ != kNoSequence) [[unlikely]] {
    send_requests();
  }
  if (!requests_.empty()) continue_first_request();
  // The block may have changed the user or the protocol.
  if (client_.get_pending_requests().try_finish_split_block()) is_context_current_ = false;
  if (!withholding_streams_.empty() && !is_output_full) [[unlikely]] {
    return_credit();
  }
  if (sent_watch_.stream != nullptr && unsent_sequence_ == kNoSequence && !is_watching())
      [[unlikely]] {
    drop_sent_watch();
  }
  if ((watched_streams_ || unrecorded_watch_bytes_ > 0) && requests_.empty() && !is_watching())
      [[unlikely]] {
    drop_sent_watch();
    unrecorded_watched_keys_.clear();
    unrecorded_watch_bytes_ = 0;
  }
}

bool EndpointChannel::follows_other_stream(std::size_t index) const {
  for (std::size_t earlier_index = 0; earlier_index < index; ++earlier_index) {
    if (const Request& earlier = requests_[earlier_index]; earlier.state == State::kSent)
      return earlier.stream != &streams_.get_stream(requests_[index].slot);
  }
  return false;
}

void EndpointChannel::send_requests() {
  if (partial_sequence_ != kNoSequence && !try_send_remaining_parts()) return;
  for (unsent_sequence_ = std::max(unsent_sequence_, first_sequence_);
       unsent_sequence_ < get_next_sequence(); ++unsent_sequence_) {
    Request& request = requests_[unsent_sequence_ - first_sequence_];
    if (request.state == State::kReturned && unsent_sequence_ == first_sequence_)
      continue_returned_request();
    if (request.state == State::kReturned ||
        (request.state == State::kInCall && request.is_exclusive))
      return;
    if (request.state != State::kUnsent) continue;
    const std::size_t index = unsent_sequence_ - first_sequence_;
    if ((index == 0 && request.is_batchable && try_start_read_batch()) ||
        (has_total_order_ && !request.is_internal && follows_other_stream(index)) ||
        !try_send_request(request, unsent_sequence_)) {
      return;
    }
  }
  unsent_sequence_ = kNoSequence;
  awaited_stream_ = nullptr;
}

[[gnu::always_inline]] inline bool EndpointChannel::try_send_request(Request& request,
                                                                     SequenceNumber sequence) {
  ShardStream& stream = streams_.get_stream(request.slot);
  if (EndpointStream* const active_stream = stream.find_accepting_stream();
      active_stream == nullptr || !active_stream->has_space(request.byte_count)) [[unlikely]] {
    return wait_for_stream(stream, sequence);
  }
  if (routing_ || request.attempt != 0 || request.is_exclusive || request.is_watch ||
      request.is_during_watch || sent_watch_.stream != nullptr || watched_streams_) [[unlikely]] {
    if (!prepare_unusual_request(request, sequence, stream)) return false;
  }
  request.state = State::kSent;
  request.stream = &stream;
  request.attempt = stream.get_attempt();
  stream.begin_request(context_index_, context_version_);
  // Without its bytes, a request that may have stopped two nodes can stop no further one.
  const std::string_view bytes =
      (request.flags & kOnlySeeksReceipt) != 0 ? kEmptyRequest : get_request_bytes(request);
  const std::size_t sent_bytes = send_part(request, sequence, bytes);
  if (sent_bytes == bytes.size()) [[likely]] {
    return true;
  }
  partial_sequence_ = sequence;
  partial_bytes_ = sent_bytes;
  return try_send_remaining_parts();
}

[[gnu::always_inline]] inline std::size_t EndpointChannel::send_part(const Request& request,
                                                                     SequenceNumber sequence,
                                                                     std::string_view bytes) {
  return request.stream->find_stream()->send_request(
      make_tag(sequence), client_id_,
      {.stamp = request.stamp,
       .client_end_stamp = get_client_end_stamp(request),
       .context_index = context_index_,
       .slot = request.slot,
       .flags = request.flags},
      bytes);
}

bool EndpointChannel::try_send_remaining_parts() {
  const Request& request = requests_[partial_sequence_ - first_sequence_];
  for (std::string_view bytes = get_request_bytes(request).substr(partial_bytes_);
       !bytes.empty();) {
    if (!request.stream->find_stream()->has_space(bytes.size()))
      return wait_for_stream(*request.stream, partial_sequence_);
    const std::size_t sent_bytes = send_part(request, partial_sequence_, bytes);
    bytes.remove_prefix(sent_bytes);
    partial_bytes_ += sent_bytes;
    progress_time_ = streams_.get_time();
  }
  partial_sequence_ = kNoSequence;
  return true;
}

bool EndpointChannel::wait_for_stream(ShardStream& stream, SequenceNumber sequence) {
  const std::size_t index = sequence - first_sequence_;
  // Otherwise each request of a pipeline would wait for the whole timeout in turn.
  if (stream.is_unavailable() && requests_[index].attempt == 0 &&
      !may_have_popped(requests_[index])) {
    fail_request(index);
    wake();
    return true;
  }
  if (std::exchange(awaited_stream_, &stream) != &stream) stream.add_waiter(index_);
  return false;
}

void EndpointChannel::handle_stream_space() {
  awaited_stream_ = nullptr;
  wake();
}

bool EndpointChannel::prepare_unusual_request(Request& request, SequenceNumber sequence,
                                              ShardStream& stream) {
  if (routing_ && request.may_write &&
      routing_->unstored_replies.delays_write(describe_reply(request, stream.get_attempt()),
                                              has_total_order_,
                                              streams_.get_route_change_count()) &&
      !reach_injection_point("bug_send_behind_unstored_reply")) {
    request_acknowledgement();
    return false;
  }
  if (blocking_.exists && !prepare_blocking_request(request)) return false;
  if (request.attempt != 0) {
    reach_injection_point("endpoint_request_resent");
    ++streams_.get_statistics().resent_request_count;
    request.flags |= kIsResend;
  }
  if (!request.is_internal) prepare_watch(request, sequence, stream);
  return true;
}

UnstoredReplies::Entry EndpointChannel::describe_reply(const Request& request,
                                                       std::uint64_t attempt) const {
  const bool is_for_all_slots =
      ((request.flags & kHasSeveralSlots) != 0 && !has_total_order_) || request.is_internal;
  return {request.stamp, attempt, is_for_all_slots ? std::nullopt : std::optional(request.slot),
          (request.flags & kFollowsAllSlots) != 0};
}

// A reply that has waited for its turn behind that of another stream holds its stream's credit.
void EndpointChannel::return_credit() {
  const bool has_room = held_reply_bytes_ + large_reply_bytes_ < kReplyWindowBytes;
  std::erase_if(withholding_streams_, [&](const ShardStream* stream) {
    if (!has_room && !requests_.empty() && requests_[0].stream != stream) return false;
    if (EndpointStream* active_stream = stream->find_stream())
      active_stream->resume_client(get_origin().id, client_id_);
    return true;
  });
}

void EndpointChannel::continue_first_request() {
  Request& request = requests_[0];
  if (request.state == State::kAnswered) [[unlikely]] {
    return release_held_replies(/*may_run_callbacks=*/true);
  }
  if (request.awaits_acknowledgement && partial_sequence_ == kNoSequence) [[unlikely]] {
    if (routing_ && routing_->acknowledged_stamp < routing_->answered_stamp &&
        routing_->answered_stamp < request.stamp) {
      return request_acknowledgement();
    }
    request.awaits_acknowledgement = false;
    request.stream->find_stream()->acknowledge_replies(
        get_client_key(),
        routing_ ? std::min(routing_->acknowledged_stamp + 1, request.stamp) : request.stamp);
  }
  if (blocking_.exists) [[unlikely]] {
    continue_blocking_request();
  } else if (client_.is_client_gone() && !std::exchange(has_reported_departure_, true) &&
             request.state == State::kSent && partial_sequence_ == kNoSequence) [[unlikely]] {
    request.stream->find_stream()->report_departure(get_client_key());
  }
}

// --- WATCH ---

bool EndpointChannel::is_watching() const {
  return watched_slot_ && !client_.get_watches().is_empty();
}

std::optional<Slot> EndpointChannel::find_watched_slot() const {
  return is_watching() ? watched_slot_ : std::nullopt;
}

void EndpointChannel::restore_lost_watch(Slot slot) {
  watched_slot_ = slot;
  has_watch_of_several_slots_ = false;
  client_.get_watches().add_key({}, /*key_exists=*/false);
  client_.get_watches().invalidate();
}

// A resent WATCH may get a stored reply without executing, so every resend counts as a loss.
void EndpointChannel::prepare_watch(Request& request, SequenceNumber sequence,
                                    ShardStream& stream) {
  if (!request.is_during_watch && (request.is_watch || sequence > sent_watch_.sequence))
    drop_sent_watch();
  const bool is_resend = (request.flags & kIsResend) != 0;
  const bool is_intact =
      !is_resend && sent_watch_.is_valid && sent_watch_.attempt == stream.get_attempt();
  if ((request.flags & kFollowsWatch) != 0 && !is_intact &&
      !reach_injection_point("bug_forget_lost_endpoint_watch")) {
    request.flags |= kHasLostWatch;
  }
  if (!request.is_watch) return;
  if (sent_watch_.attempt != stream.get_attempt()) drop_sent_watch();
  sent_watch_ = {
      &stream, stream.get_attempt(), sequence, request.is_during_watch ? is_intact : !is_resend,
      request.is_during_watch ? sent_watch_.slot_loss_count : stream.get_slot_loss_count()};
  stream.record_watch();
}

void EndpointChannel::drop_sent_watch() {
  if (watched_streams_) drop_watched_streams();
  const SentWatch watch = std::exchange(sent_watch_, {});
  if (watch.stream != nullptr && watch.stream->get_attempt() == watch.attempt)
    send_event(*watch.stream, ClientEvent::kUnwatch);
}

// --- Blocking commands ---

Duration EndpointChannel::measure_router_wait(const Request& request) const {
  if (!routing_ || request.stamp != routing_->resumed_stamp) return {};
  const Duration duration = client_.get_port_executor().read_clock() - routing_->resumed_start_time;
  return request.is_router_resend || duration >= kMaxUnresolvedDelay ? duration : Duration();
}

bool EndpointChannel::prepare_blocking_request(const Request& request) {
  const bool is_late = unsent_sequence_ != kNoSequence && streams_.get_route_change_count() > 0 &&
                       get_blocking_duration() >= kMaxUnresolvedDelay;
  blocking_.may_skip_entries |=
      blocking_.has_unresolved_id && (is_late || blocking_.has_waited_in_router);
  if (unsent_sequence_ == kNoSequence && !blocking_.has_waited_in_router) return true;
  if (blocking_.is_abandoned) return false;
  // An element popped for a client that has left would be lost, but an earlier send may have one.
  if (request.may_write && client_.is_closing()) {
    if (request.attempt == 0 && !request.is_router_resend) {
      abandon_blocking_request();
      return false;
    }
    blocking_.only_seeks_receipt = true;
    replace_blocking_request(kEmptyRequest);
  } else if (!blocking_.is_probe) {
    if (const auto bytes = deduct_elapsed_time(get_request_bytes(request), blocking_.is_probe,
                                               streams_.get_host().read_unix_time())) {
      replace_blocking_request(*bytes);
    }
  }
  return true;
}

bool EndpointChannel::has_long_timed_pop() const {
  return blocking_.is_timed_pop && get_blocking_duration() >= kMaxRedirectedPopDelay;
}

void EndpointChannel::abandon_blocking_request() {
  blocking_.is_blocked = blocking_.is_abandoned = true;
  requests_[0].state = State::kUnsent;
  wake();
}

void EndpointChannel::replace_blocking_request(std::string_view bytes) {
  request_bytes_.clear();
  request_bytes_.get_tail().append(bytes);
  requests_[0].byte_count = bytes.size();
}

void EndpointChannel::continue_blocking_request() {
  const Request& request = requests_[0];
  if (blocking_.is_blocked) client_.get_pending_requests().preempt_held_invalidations();
  if (request.state == State::kInCall && client_.is_closing())
    return get_details(0).call->handle_tick();
  if (request.state == State::kSent && partial_sequence_ == kNoSequence && client_.is_closing() &&
      !std::exchange(blocking_.has_sent_end_of_input, true)) {
    send_event(*request.stream, ClientEvent::kEndOfInput);
  }
}

void EndpointChannel::unblock(std::optional<Failure> failure) {
  if (requests_[0].state == State::kInCall) return get_details(0).call->unblock(failure);
  if (blocking_.is_abandoned) return;
  blocking_.is_unblocked = true;
  blocking_.is_blocked = false;
  unblock_failure_ = failure ? std::make_unique<Failure>(*std::move(failure)) : nullptr;
  if (blocking_.is_blocked_on_stream) send_unblock();
}

void EndpointChannel::send_unblock() {
  streams_.activate_channel(*this);
  blocking_.is_blocked_on_stream = false;
  progress_time_ = streams_.get_time();
  requests_[0].stream->find_stream()->unblock_request(
      get_client_key(), make_tag(first_sequence_),
      unblock_failure_ ? std::optional(*unblock_failure_) : std::nullopt);
}

}  // namespace keelkv::server
