#include "server/endpoint/routed_session.h"

#include "server/endpoint/endpoint_channel.h"
#include "server/endpoint/router_link.h"

namespace keelkv::server {
namespace {

using namespace router;
using commands::CommandSpec;

// A shard adds to stamps, and its horizon follows them.
constexpr Stamp kMaxStamp = Stamp{1} << 62;
// A longer one could overflow the clock.
constexpr Duration kMaxWaitingDuration = std::chrono::years(100);

// Returns whether the command changes the cluster's users, settings or nodes.
bool is_cluster_change(const CommandSpec& spec) {
  return spec.handler == nullptr && spec.has_flag(commands::kAdmin) &&
         spec.has_flag(commands::kNoMulti);
}

}  // namespace

RoutedSession::~RoutedSession() {
  link_.remove_session(id_, !error_.empty() || (needs_close_ && chunks_.empty())
                                ? error_
                                : "it was killed, or exceeded a limit of its buffers");
}

void RoutedSession::destroy_connection() {
  connection_->get_port_executor().destroy_connection(connection_->get_id());
}

void RoutedSession::abort(std::string error) {
  if (error_.empty()) error_ = std::move(error);
  connection_->abort();
}

// --- Resumption ---

void RoutedSession::open(ClientConnection& connection, std::shared_ptr<Origin> origin,
                         const OpenSession& frame) {
  connection_ = &connection;
  connection.routed_session_ = this;
  publisher_ = {origin->id + id_, origin->generation};
  connection.find_endpoint_channel()->set_origin(std::move(origin), id_, *this);
  connection.find_endpoint_channel()->set_used_timeout(frame.used_timeout);
  flags_ = frame.flags;
  replay_count_ = frame.replay_count;
  follows_two_crashes_ =
      frame.used_timeout > 0s && link_.have_two_sites_lost_nodes(frame.used_timeout);
  // The first path has lost no time that a direct connection would not have.
  if (frame.waiting_duration > 0s && publisher_.generation > 1) {
    waiting_start_time_ = connection.get_port_executor().read_clock() -
                          std::min(frame.waiting_duration, kMaxWaitingDuration);
  }
  if (const Status status = recorder_.emplace(link_, id_, connection).restore_ticket(frame.ticket);
      !status) {
    return abort(status.error().message);
  }
  if (is_restored()) finish_restoring();
}

bool RoutedSession::is_authenticated() const {
  return connection_->get_user() != nullptr && !connection_->is_aborted();
}

void RoutedSession::finish_restoring() {
  // Only a disconnection makes its application empty the cache, and ask for the new ID.
  if (recorder_->receives_invalidations())
    return abort("it receives invalidations, and its CLIENT ID has changed");
  recorder_->restore_flags(flags_);
  executed_flags_ = recorder_->read_flags();
  if (const std::optional<TicketTracking>& tracking = recorder_->get_tracking()) {
    tracking->receiver_id == 0 ? restore_tracking(nullptr)
                               : link_.await_receiver(id_, *tracking->receiver_id);
  }
  link_.handle_restored_session(id_);
}

void RoutedSession::restore_tracking(const RoutedSession* receiver) {
  recorder_->restore_tracking(receiver == nullptr ? nullptr : receiver->connection_);
}

void RoutedSession::refresh_state(UnixMilliseconds now, bool has_new_users) {
  if (is_restored() && recorder_->check_state(now, has_new_users)) connection_->wake();
}

// --- Input ---

bool RoutedSession::handle_frame(const Requests& frame) {
  if (received_bytes_ - credited_input_bytes_ >= kWindowBytes || frame.bytes.size() > kMaxPartBytes)
    return false;
  received_bytes_ += frame.bytes.size();
  grant_credit();
  acknowledge_replies(frame.acknowledged_stamp);
  if (connection_->phase_ >= ClientConnection::Phase::kInputEnded) return true;
  if (frame.request_count > 0) {
    // Each run but the current one has a request in the input.
    if (frame.first_stamp < end_stamp_ || frame.first_stamp > kMaxStamp ||
        runs_.size() > connection_->get_input().get_size() + 1) {
      return false;
    }
    end_stamp_ = frame.first_stamp + frame.request_count;
    if (frame.is_resend) resend_end_stamp_ = end_stamp_;
    runs_.get_tail().push_back({frame.first_stamp, frame.request_count, frame.is_resend});
    if (waiting_start_time_) [[unlikely]] {
      connection_->find_endpoint_channel()->set_waiting_start_time(
          frame.first_stamp, *std::exchange(waiting_start_time_, std::nullopt));
    }
  }
  handler_.handle_input(frame.bytes);
  return true;
}

void RoutedSession::grant_credit() {
  if (is_input_paused_ || received_bytes_ - credited_input_bytes_ < kCreditStepBytes) return;
  credited_input_bytes_ = received_bytes_;
  link_.write_frame(InputCredit{id_, credited_input_bytes_});
}

void RoutedSession::set_input_paused(bool is_paused) {
  is_input_paused_ = is_paused;
  grant_credit();
}

void RoutedSession::acknowledge_replies(Stamp stamp) {
  if (stamp <= acknowledged_stamp_) return;
  acknowledged_stamp_ = stamp;
  connection_->find_endpoint_channel()->acknowledge_replies(stamp);
}

bool RoutedSession::handle_frame(const AcknowledgeSession& frame) {
  acknowledge_replies(frame.acknowledged_stamp);
  credited_output_bytes_ = frame.consumed_bytes;
  if (!chunks_.empty()) link_.schedule_sending(*this);
  return frame.consumed_bytes <= sent_bytes_;
}

bool RoutedSession::handle_frame(const ProbeRequest& frame) {
  if (is_exempt()) link_.write_frame(RequestExempt{id_, frame.stamp});
  return true;
}

// Each of these states ends by itself, or has a limit that a client or an operator has chosen.
bool RoutedSession::is_exempt() const {
  const EndpointChannel& channel = *connection_->find_endpoint_channel();
  if (connection_->get_port_executor().get_pause().is_active() || channel.has_exempt_request())
    return true;
  if (channel.has_unanswered_request()) return false;
  const CommandSpec* const spec = connection_->get_last_command();
  return connection_->get_request_state() == RequestState::kAuthorizing
             ? is_cluster_change(*spec) || channel.has_unanswered_request()
             : connection_->has_pending_request() || connection_->find_large_request() != nullptr;
}

bool RoutedSession::handle_frame(const EndInput& /*frame*/) {
  handler_.handle_end_of_input();
  return true;
}

// --- Requests ---

std::optional<Dispatch> RoutedSession::check_request(const ClientRequest& request) {
  const CommandSpec* const spec = request.spec;
  if (!is_restored()) [[unlikely]] {
    const bool only_restores =
        spec == nullptr || (connection_->find_command_queue() != nullptr
                                ? !spec->has_flag(kNotQueued)
                                : spec->has_flag(kIgnoresReplyMode) || spec->name == "multi" ||
                                      spec->name == "monitor");
    if (only_restores) return std::nullopt;
  } else if (!runs_.empty()) [[likely]] {
    if (spec == nullptr || spec->handler != nullptr) [[likely]] {
      return std::nullopt;
    }
    recorder_->begin_request(request);
    // It has no receipt, and a second execution could undo a later change.
    if (!is_resend() || !is_cluster_change(*spec) || spec->has_flag(kAllowUnconfirmed))
      return std::nullopt;
    return connection_->refuse_request(make_uncertainty());
  }
  abort("the router has sent a request without a stamp");
  return connection_->refuse_request(make_rejection("ERR The request has no stamp"));
}

void RoutedSession::finish_request(const Failure* failure, std::size_t reply_begin) {
  resp::ReplyWriter& reply = connection_->get_reply();
  const CommandSpec* const spec = connection_->get_last_command();
  const bool has_failed = reply.has_error_at(reply_begin);
  if (!is_restored()) [[unlikely]] {
    if (has_failed && connection_->find_command_queue() == nullptr) {
      const std::string_view error = reply.get_bytes_since(reply_begin).substr(1);
      abort(fmt::format("its state cannot be restored: {}", error.substr(0, error.find('\r'))));
    }
    return reply.truncate(reply_begin);
  }
  if (spec == nullptr) return;
  if (spec->handler == nullptr) {
    recorder_->finish_request(has_failed);
    // A resend must not show a later change of the users or settings.
    if (spec->has_flag(commands::kAdmin)) connection_->find_endpoint_channel()->record_own_reply();
  }
  if (!is_resend() || was_delegated_ || reply.get_position() == reply_begin) [[likely]] {
    return;
  }
  // Its commands would execute singly, although the block may have committed.
  if (has_failed && spec->name == "multi" && connection_->find_command_queue() == nullptr)
    return abort("its resent MULTI was refused");
  // No shard has looked for the receipt of a write that the connection has answered itself. The
  // writes of a block may all have been refused, and only on this path.
  if (spec->has_flag(kExecutesQueue)
          ? connection_->is_writing_block_ || (executed_flags_ & kIsBlockRejected) != 0
          : failure != nullptr && spec->may_write()) {
    reply.truncate(reply_begin);
    make_uncertainty().write_reply(reply);
  }
}

void RoutedSession::record_request() {
  was_delegated_ = connection_->get_request_state() != RequestState::kIdle;
  if (was_delegated_) [[unlikely]] {
    return;
  }
  if (!is_restored()) [[unlikely]] {
    if (--replay_count_ == 0) finish_restoring();
  } else if (!runs_.empty()) [[likely]] {
    record_answer();
  }
}

void RoutedSession::record_answer() {
  ExecutedRequest& request = executed_requests_.get_tail().emplace_back();
  request.stamp = runs_[0].first_stamp++;
  request.flags = executed_flags_ = recorder_->read_flags();
  if (--runs_[0].request_count == 0) runs_.remove_prefix(1);
}

void RoutedSession::handle_blocking(std::string_view resend_bytes) {
  if (resend_bytes.empty()) return;
  recorder_->set_resolved_request(
      get_unanswered_stamp(), resend_bytes,
      connection_->get_port_executor().read_clock() -
          connection_->find_endpoint_channel()->get_timeout_start_time());
  connection_->wake();
}

void RoutedSession::handle_stamp_floor(std::uint64_t floor) { link_.raise_min_stamp(floor + 1); }

// --- Output ---

bool RoutedSession::accept_message(const MessageId& id) { return link_.accept_message(id); }

std::size_t RoutedSession::send_replies(shard::ReplyGate& gate) {
  const std::size_t previous_bytes = output_.size();
  gate.release_replies(output_.get_tail());
  const std::size_t reply_bytes = output_.size() - previous_bytes;
  open_chunk_bytes_ += reply_bytes;
  // A command that changes the state waits for the earlier replies, so the present state is that
  // after the last answered request.
  if (!gate.is_empty()) [[unlikely]] {
    return reply_bytes;
  }
  ChunkEnd end = take_answered_requests();
  if (is_restored()) recorder_->take_update(get_unanswered_stamp(), output_.get_tail());
  end.update_bytes = output_.size() - previous_bytes - reply_bytes;
  const std::size_t chunk_bytes = std::exchange(open_chunk_bytes_, 0) + end.update_bytes;
  if (chunk_bytes > 0 || end.answered_count > 0) add_chunk(chunk_bytes, end);
  return reply_bytes;
}

Stamp RoutedSession::get_unanswered_stamp() const {
  return connection_->find_endpoint_channel()->find_first_unanswered_stamp().value_or(UINT64_MAX);
}

ChunkEnd RoutedSession::take_answered_requests() {
  const Stamp end_stamp = get_unanswered_stamp();
  ChunkEnd end;
  for (; end.answered_count < executed_requests_.size() &&
         executed_requests_[end.answered_count].stamp < end_stamp;
       ++end.answered_count) {
    const std::uint32_t previous_flags =
        std::exchange(flags_, executed_requests_[end.answered_count].flags);
    end.block_count = (flags_ & kIsInBlock) != 0 ? end.block_count + 1 : 0;
    end.begins_block |= (flags_ & ~previous_flags & kIsInBlock) != 0;
  }
  has_answered_resend_ |= end.answered_count > 0 && executed_requests_[0].stamp < resend_end_stamp_;
  executed_requests_.remove_prefix(end.answered_count);
  if (end.answered_count > 0) connection_->find_endpoint_channel()->set_used_timeout(0s);
  end.flags = flags_;
  return end;
}

// Merging bounds the number of chunks while the router takes none.
void RoutedSession::add_chunk(std::size_t byte_count, const ChunkEnd& end) {
  link_.schedule_sending(*this);
  Chunk* const last = chunks_.empty() ? nullptr : &chunks_.get_tail().back();
  const bool is_small = last != nullptr && last->unsent_bytes + byte_count <= kMaxPartBytes &&
                        !(chunks_.size() == 1 && is_first_chunk_started_);
  // An update must precede the answer to its request, also a muted one.
  if (last == nullptr || last->end.update_bytes > 0 || (byte_count > 0 && !is_small)) {
    chunks_.get_tail().push_back({byte_count, end});
    return;
  }
  const bool continues_block = (end.flags & kIsInBlock) != 0 && !end.begins_block;
  last->unsent_bytes += byte_count;
  last->end = {.answered_count = last->end.answered_count + end.answered_count,
               .flags = end.flags,
               .block_count = end.block_count + (continues_block ? last->end.block_count : 0),
               .begins_block = last->end.begins_block || end.begins_block,
               .update_bytes = end.update_bytes};
}

void RoutedSession::send_frames() {
  // A stored reply can be older than the registration of its keys on this endpoint.
  if (std::exchange(has_answered_resend_, false) && connection_->find_tracker() != nullptr)
    connection_->find_tracker()->send_invalidation(std::nullopt);
  if (!chunks_.empty()) {
    if (sent_bytes_ - credited_output_bytes_ >= kWindowBytes) return;
    Chunk& chunk = chunks_[0];
    Output frame{.session_id = id_,
                 .bytes = {output_.data(), std::min(chunk.unsent_bytes, kMaxPartBytes)}};
    chunk.unsent_bytes -= frame.bytes.size();
    is_first_chunk_started_ = chunk.unsent_bytes > 0;
    if (!is_first_chunk_started_) {
      frame.chunk_end = chunk.end;
      chunks_.remove_prefix(1);
    }
    link_.write_frame(frame);
    sent_bytes_ += frame.bytes.size();
    output_.remove_prefix(frame.bytes.size());
    if (!chunks_.empty()) return link_.schedule_sending(*this);
  }
  if (needs_close_) return destroy_connection();
  if (std::exchange(needs_drain_, false)) handler_.handle_output_drained();
}

bool RoutedSession::waits_for_output_credit() const {
  return sent_bytes_ + output_.size() - credited_output_bytes_ >= kWindowBytes &&
         connection_->find_endpoint_channel()->awaits_router_acknowledgement();
}

void RoutedSession::request_drain_notification() {
  needs_drain_ = true;
  link_.schedule_sending(*this);
}

void RoutedSession::close_after_flush() {
  needs_close_ = true;
  link_.schedule_sending(*this);
}

void RoutedSession::free_empty_buffers() {
  runs_.free_if_empty();
  executed_requests_.free_if_empty();
  chunks_.free_if_empty();
  output_.free_if_empty();
}

void RoutedSession::start_timer(Timer timer, Duration delay, std::function<void()> action) {
  link_.start_timer(id_, timer, delay, std::move(action));
}

std::unique_ptr<InputMemoryWait> RoutedSession::start_memory_wait(MemoryBudget& budget,
                                                                  std::function<void()> retry) {
  return link_.get_host().start_memory_wait(budget, std::move(retry));
}

}  // namespace keelkv::server
