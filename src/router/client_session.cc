#include "router/client_session.h"

#include "base/logging.h"
#include "resp/reply_writer.h"
#include "router/router.h"

namespace keelkv::router {
namespace {

// The client is not read while this much of its complete requests waits for the path.
constexpr std::size_t kMaxUnsentBytes = 256 * kKiB;
// A larger request is only validated, because its words would take more memory than its bytes.
constexpr resp::RequestLimits kRequestLimits{.max_split_bytes = kMiB};
// A client's smaller output is not counted, because its progress is not reported.
constexpr std::size_t kMinAccountedOutputBytes = 16 * kKiB;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kClosedStallTimeout = 10s;

}  // namespace

ClientSession::ClientSession(Router& router, SessionId id, std::string address,
                             ConnectionFactory connect)
    : router_(router),
      id_(id),
      client_(connect(*this)),
      parser_(kRequestLimits),
      address_(std::move(address)) {
  if (router.get_selector().get_directory().needs_password) state_.flags = kIsUnauthenticated;
}

ClientSession::~ClientSession() {
  router_.add_memory(-static_cast<std::int64_t>(accounted_bytes_));
}

// --- The client's input ---

std::size_t ClientSession::handle_input(std::string_view input) {
  if (has_input_ended_) return input.size();
  const std::size_t previous_count = requests_.size();
  input_.get_tail().append(input);
  parse_requests();
  if (requests_.size() > previous_count) {
    router_.get_statistics().request_count += requests_.size() - previous_count;
    if (previous_count == 0) {
      waiting_since_ = timeout_start_ = router_.read_clock();
      router_.add_waiting_session(*this);
    }
    router_.schedule_sending(*this);
  }
  update_progress();
  return input.size();
}

void ClientSession::parse_requests() {
  std::vector<std::string_view>& arguments = router_.get_argument_buffer();
  const std::string_view input(input_.data(), input_.size());
  while (request_bytes_ + empty_bytes_ < input.size()) {
    arguments.clear();
    const resp::ParseResult result =
        parser_.parse(input.substr(request_bytes_ + empty_bytes_), arguments);
    if (result.status != resp::ParseStatus::kComplete) [[unlikely]] {
      if (result.status == resp::ParseStatus::kError) return end_input(parser_.get_error());
      if (parser_.get_deferred_bytes() == 0) break;
      parser_ = resp::RequestParser(kRequestLimits);
    } else if (arguments.empty()) [[unlikely]] {
      empty_bytes_ += result.byte_count;
      continue;
    }
    Request& request = requests_.get_tail().emplace_back();
    request.byte_count = std::exchange(empty_bytes_, 0) + result.byte_count;
    request_bytes_ += request.byte_count;
  }
  parser_.release_inline_arguments();
  if (requests_.empty()) input_.remove_prefix(std::exchange(empty_bytes_, 0));
}

void ClientSession::end_input(std::string_view error) {
  if (std::exchange(has_input_ended_, true)) return;
  final_error_ = error;
  if (input_.size() > request_bytes_) {
    std::string requests(input_.data(), request_bytes_);
    input_.take_elements();
    input_.get_tail() = std::move(requests);
  }
  router_.schedule_sending(*this);
}

bool ClientSession::handle_end_of_input() {
  has_client_ended_input_ = true;
  end_input();
  update_progress();
  return true;
}

// The received requests still execute, as on a direct connection.
void ClientSession::handle_close(const Error& /*error*/) {
  client_.reset();
  has_client_ended_input_ = true;
  end_input();
  is_closed_ ? router_.schedule_destruction(*this) : update_progress();
}

void ClientSession::update_progress() {
  if (is_stopping_ && (state_.flags & (kIsInBlock | kIsWatching)) == 0 && requests_.empty())
      [[unlikely]] {
    end_input();
  }
  // An unanswered request may be an AUTH, so the input pauses until its reply.
  const bool exceeds_unauthenticated_limit =
      (state_.flags & kIsUnauthenticated) != 0 &&
      input_.size() - request_bytes_ > resp::kUnauthenticatedRequestLimits.max_request_bytes;
  if (exceeds_unauthenticated_limit && requests_.empty()) [[unlikely]] {
    end_input(fmt::format("ERR Protocol error: an unauthenticated request exceeds {} bytes",
                          resp::kUnauthenticatedRequestLimits.max_request_bytes));
  }
  if (has_input_ended_ && requests_.empty()) [[unlikely]] {
    close();
  }
  account_memory();
  if (is_closed_) return;
  if (has_output_credit_to_report()) router_.schedule_sending(*this);
  const bool must_pause =
      exceeds_unauthenticated_limit || request_bytes_ - path_.sent_bytes >= kMaxUnsentBytes;
  if (must_pause != is_input_paused_ && client_) [[unlikely]] {
    is_input_paused_ = must_pause;
    client_->set_input_paused(must_pause);
  }
}

// --- Frames to the endpoint ---

bool ClientSession::send_frames(Connection& link, bool may_start_requests) {
  if (is_closed_) return false;
  if (!path_.is_open) [[unlikely]] {
    send_opening(link);
  }
  const bool has_more = send_input_part(link, may_start_requests);
  if (std::exchange(path_.must_acknowledge, false) || has_output_credit_to_report()) {
    if (!is_client_stalled()) path_.reported_bytes = path_.total_received_bytes;
    write_frame<RouterFrame>(link.get_output(),
                             AcknowledgeSession{id_, answered_stamp_, path_.reported_bytes});
  }
  if (std::exchange(path_.must_probe, false) && path_.announced_count > 0) [[unlikely]] {
    write_frame<RouterFrame>(link.get_output(), ProbeRequest{id_, get_oldest_stamp()});
  }
  if (has_input_ended_ && path_.sent_bytes == request_bytes_ && path_.replay.empty() &&
      !std::exchange(path_.has_sent_end, true)) [[unlikely]] {
    // The endpoint takes an end without recent input for the client's departure, unless it has
    // paused that input.
    if (!has_client_ended_input_ && path_.total_sent_bytes - path_.credited_bytes < kWindowBytes)
      write_frame<RouterFrame>(link.get_output(),
                               Requests{.session_id = id_, .acknowledged_stamp = answered_stamp_});
    write_frame<RouterFrame>(link.get_output(), EndInput{id_});
  }
  if (is_input_paused_) update_progress();
  return has_more;
}

void ClientSession::send_opening(Connection& link) {
  path_.is_open = true;
  const MonotonicTime now = router_.read_clock();
  path_.replay = state_.subscriptions.bytes + state_.block.bytes;
  write_frame<RouterFrame>(
      link.get_output(),
      OpenSession{.session_id = id_,
                  .client_address = address_,
                  .ticket = state_.ticket,
                  .flags = state_.flags,
                  .replay_count = state_.subscriptions.request_count + state_.block.request_count,
                  .waiting_duration = requests_.empty() ? Duration::zero() : now - waiting_since_,
                  .used_timeout = requests_.empty() ? Duration::zero() : now - timeout_start_});
}

bool ClientSession::send_input_part(Connection& link, bool may_start_requests) {
  // A part may exceed the window, so that the first request of a frame is whole unless it is large.
  if (path_.total_sent_bytes - path_.credited_bytes >= kWindowBytes) return false;
  Requests frame{.session_id = id_, .acknowledged_stamp = answered_stamp_};
  if (!path_.replay.empty()) [[unlikely]] {
    frame.bytes = std::string_view(path_.replay).substr(path_.replay_offset, kMaxPartBytes);
    path_.replay_offset += frame.bytes.size();
  } else {
    if (path_.sent_bytes == path_.announced_bytes) {
      if (!may_start_requests || path_.announced_count == requests_.size()) return false;
      announce_requests(frame);
    }
    frame.bytes = {input_.data() + path_.sent_bytes,
                   std::min(path_.announced_bytes - path_.sent_bytes, kMaxPartBytes)};
    path_.sent_bytes += frame.bytes.size();
  }
  write_frame<RouterFrame>(link.get_output(), frame);
  path_.total_sent_bytes += frame.bytes.size();
  path_.must_acknowledge = false;
  if (!path_.replay.empty() && path_.replay_offset == path_.replay.size())
    std::string().swap(path_.replay);
  return !path_.replay.empty() || path_.sent_bytes < request_bytes_;
}

void ClientSession::announce_requests(Requests& frame) {
  frame.first_stamp = requests_[path_.announced_count].stamp;
  frame.is_resend = path_.is_resending = frame.first_stamp != 0;
  if (!frame.is_resend) frame.first_stamp = router_.get_next_stamp();
  for (; path_.announced_count < requests_.size(); ++path_.announced_count) {
    Request& request = requests_[path_.announced_count];
    const Stamp stamp = frame.first_stamp + frame.request_count;
    const std::size_t byte_count = path_.announced_bytes - path_.sent_bytes + request.byte_count;
    if (request.stamp != (frame.is_resend ? stamp : 0) ||
        (frame.request_count > 0 && byte_count > kMaxPartBytes)) {
      break;
    }
    request.stamp = stamp;
    path_.announced_bytes += request.byte_count;
    ++frame.request_count;
  }
  if (frame.is_resend) {
    router_.get_statistics().resend_count += frame.request_count;
  } else {
    router_.use_stamps(frame.request_count);
  }
}

void ClientSession::append_pending_ranges(std::vector<StampRange>& ranges) const {
  for (std::size_t index = 0; index < requests_.size() && requests_[index].stamp != 0; ++index) {
    const Stamp stamp = requests_[index].stamp;
    if (ranges.empty() || ranges.back().first + ranges.back().count != stamp)
      ranges.push_back({stamp, 0});
    ++ranges.back().count;
  }
}

// --- Frames from the endpoint ---

Status ClientSession::handle_frame(const Output& frame, MonotonicTime now) {
  if (is_closed_) return {};
  path_.total_received_bytes += frame.bytes.size();
  if (frame.chunk_end && path_.partial_chunk.empty()) [[likely]] {
    KEELKV_RETURN_IF_ERROR(finish_chunk(frame.bytes, *frame.chunk_end, now));
  } else {
    path_.partial_chunk.append(frame.bytes);
    timeout_start_ = now;
    if (frame.chunk_end) {
      KEELKV_RETURN_IF_ERROR(finish_chunk(path_.partial_chunk, *frame.chunk_end, now));
      std::string().swap(path_.partial_chunk);
    }
  }
  update_progress();
  return {};
}

Status ClientSession::finish_chunk(std::string_view chunk, const ChunkEnd& end, MonotonicTime now) {
  if (end.answered_count > path_.announced_count || end.block_count > end.answered_count ||
      end.update_bytes > chunk.size()) [[unlikely]] {
    return make_error(ErrorCode::kCorruption, "it answered {} of the {} requests of session {}",
                      end.answered_count, path_.announced_count, id_);
  }
  remove_requests(end);
  state_.flags = end.flags;
  if (end.answered_count > 0) waiting_since_ = timeout_start_ = now;
  const std::string_view replies = chunk.substr(0, chunk.size() - end.update_bytes);
  const Status status =
      end.update_bytes == 0 ? Status() : apply_update(chunk.substr(replies.size()), end);
  if (!client_ || replies.empty()) return status;
  std::string& output = client_->get_output();
  if (output.empty() && !path_.partial_chunk.empty()) {
    path_.partial_chunk.resize(replies.size());
    output.swap(path_.partial_chunk);
  } else {
    output.append(replies);
  }
  return status;
}

void ClientSession::remove_requests(const ChunkEnd& end) {
  if (state_.block.request_count > 0 && (end.begins_block || (end.flags & kIsInBlock) == 0))
      [[unlikely]] {
    state_.block = {};
  }
  if (end.answered_count == 0) return;
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < end.answered_count; ++index) {
    if (index >= end.answered_count - end.block_count) [[unlikely]] {
      state_.block.bytes.append(input_.data() + byte_count, requests_[index].byte_count);
      ++state_.block.request_count;
    }
    byte_count += requests_[index].byte_count;
  }
  answered_stamp_ = requests_[end.answered_count - 1].stamp;
  requests_.remove_prefix(end.answered_count);
  input_.remove_prefix(byte_count);
  request_bytes_ -= byte_count;
  path_.announced_count -= end.answered_count;
  path_.announced_bytes -= byte_count;
  path_.sent_bytes -= std::min(byte_count, path_.sent_bytes);
  if (requests_.empty()) return waiting_hook.unlink();
  // A later write may wait for this. Otherwise the next request carries it.
  path_.must_acknowledge = true;
  router_.schedule_sending(*this);
}

Status ClientSession::apply_update(std::string_view bytes, const ChunkEnd& end) {
  KEELKV_ASSIGN_OR_RETURN(StateUpdate update, decode<StateUpdate>(bytes));
  if (update.ticket) {
    state_.ticket = *std::move(update.ticket);
    receiver_id_ = update.receiver_id;
  }
  if (update.clears_subscriptions) state_.subscriptions = {};
  state_.subscriptions.append(update.subscriptions);
  // Without a stamp, the update may belong to a request that its own chunk has answered.
  if (update.resolved_request && !requests_.empty() &&
      (update.resolved_stamp == 0 ? end.answered_count == 0
                                  : update.resolved_stamp == get_oldest_stamp()) &&
      path_.sent_bytes >= requests_[0].byte_count) {
    waiting_since_ = router_.read_clock() - update.resolved_age;
    const std::size_t new_bytes = update.resolved_request->size();
    const std::size_t old_bytes = std::exchange(requests_[0].byte_count, new_bytes);
    input_.get_tail() = input_.take_elements().replace(0, old_bytes, *update.resolved_request);
    for (std::size_t* count : {&request_bytes_, &path_.announced_bytes, &path_.sent_bytes})
      *count += new_bytes - old_bytes;
  }
  return {};
}

Status ClientSession::handle_frame(const InputCredit& frame, MonotonicTime now) {
  path_.credited_bytes = std::min(frame.consumed_bytes, path_.total_sent_bytes);
  // The timeout of a large request begins once it has been transferred.
  if (!requests_.empty() && path_.sent_bytes < requests_[0].byte_count) timeout_start_ = now;
  router_.schedule_sending(*this);
  return {};
}

Status ClientSession::handle_frame(const RequestExempt& frame, MonotonicTime now) {
  if (!requests_.empty() && get_oldest_stamp() == frame.stamp) timeout_start_ = now;
  return {};
}

Status ClientSession::handle_frame(const SessionClosed& frame, MonotonicTime /*now*/) {
  forget_path();
  if (!frame.error.empty() && !is_closed_) {
    log_warning("the endpoint has closed client {}: {:?}", address_, frame.error);
    ++router_.get_statistics().aborted_session_count;
    fail_requests(fmt::format("the endpoint has closed this connection: {}", frame.error));
  }
  close();
  account_memory();
  return {};
}

// --- Timeouts and closing ---

bool ClientSession::check_timeout(MonotonicTime now, Duration timeout) {
  // The endpoint executes nothing for a client that does not read.
  if (is_client_stalled()) timeout_start_ = now;
  // A primary needs a while to notice that its log stalls, and reports progress until then.
  const Duration probe_delay = timeout / (timeout_start_ == waiting_since_ ? 2 : 3);
  if (now - timeout_start_ >= probe_delay && now - probe_time_ >= kProbeInterval) {
    probe_time_ = now;
    path_.must_probe = true;
    router_.schedule_sending(*this);
  }
  if (now - timeout_start_ < timeout) return false;
  if (!may_have_popped()) return true;
  timeout_start_ = now;
  return false;
}

bool ClientSession::may_have_popped() const {
  if (has_input_ended_ || get_oldest_stamp() == 0 || requests_[0].byte_count > kMaxPartBytes)
    return false;
  std::vector<std::string_view> arguments;
  resp::RequestParser parser;
  for (std::string_view input(input_.data(), requests_[0].byte_count); arguments.empty();)
    input.remove_prefix(parser.parse(input, arguments).byte_count);
  return state_.is_blocking_pop(arguments);
}

void ClientSession::fail_requests(std::string_view cause) {
  const std::string uncertain_error =
      fmt::format("UNCERTAIN {}; the request may or may not have been applied", cause);
  const std::string unsent_error = fmt::format("UNAVAILABLE {}; nothing was executed", cause);
  std::string discarded_output;
  std::string& output = client_ ? client_->get_output() : discarded_output;
  std::vector<std::string_view> arguments;
  std::string_view input(input_.data(), request_bytes_);
  bool is_open = true;
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    resp::RequestParser parser;
    for (arguments.clear(); arguments.empty();)
      input.remove_prefix(parser.parse(input, arguments).byte_count);
    const bool was_sent = requests_[index].stamp != 0;
    is_open &= state_.fail_request(arguments, was_sent ? uncertain_error : unsent_error, output);
    ++(was_sent ? router_.get_statistics().uncertain_count
                : router_.get_statistics().unavailable_count);
  }
  requests_.clear();
  input_.remove_prefix(std::exchange(request_bytes_, 0));
  waiting_hook.unlink();
  if (!is_open) end_input();
  update_progress();
}

void ClientSession::stop(bool is_forced) {
  is_stopping_ = true;
  if (is_forced) end_input();
  update_progress();
}

void ClientSession::forget_path() {
  // No endpoint has had all of this request, so the next one may refuse it as a new one.
  if (path_.sent_bytes < path_.announced_bytes && !path_.is_resending &&
      path_.announced_count > 0 && !requests_.empty()) {
    requests_[path_.announced_count - 1].stamp = 0;
  }
  std::exchange(path_, {});
}

void ClientSession::leave_path() {
  if (path_.is_open) router_.abort_session(id_);
  std::exchange(path_, {});
}

void ClientSession::close() {
  if (std::exchange(is_closed_, true)) return;
  if (client_ && !final_error_.empty() && requests_.empty())
    resp::ReplyWriter(client_->get_output()).write_error(final_error_);
  has_input_ended_ = true;
  input_.take_elements();
  requests_.take_elements();
  request_bytes_ = 0;
  leave_path();
  std::exchange(state_, {});
  waiting_hook.unlink();
  if (!client_) return router_.schedule_destruction(*this);
  // Unread input would reset the connection, and discard the last replies.
  client_->set_input_paused(false);
  client_->close_after_flush();
  timeout_start_ = router_.read_clock();
  router_.add_closed_session(*this);
}

bool ClientSession::is_stalled(MonotonicTime now) {
  const std::size_t queued_bytes = client_ ? client_->get_queued_bytes() : 0;
  if (std::exchange(unread_bytes_, queued_bytes) != queued_bytes) timeout_start_ = now;
  return now - timeout_start_ >= kClosedStallTimeout;
}

std::size_t ClientSession::account_memory() {
  std::size_t byte_count = input_.size() + (requests_.size() * sizeof(Request)) +
                           path_.partial_chunk.size() + path_.replay.size() +
                           state_.get_memory_bytes();
  if (const std::size_t output_bytes = client_ ? client_->get_queued_bytes() : 0;
      output_bytes >= kMinAccountedOutputBytes) {
    byte_count += output_bytes;
    client_->request_drain_notification();
  }
  router_.add_memory(static_cast<std::int64_t>(byte_count - accounted_bytes_));
  return accounted_bytes_ = byte_count;
}

void ClientSession::evict(std::string_view cause) {
  log_warning("disconnecting client {}: {}", address_, cause);
  if (!has_input_ended_ && input_.size() - request_bytes_ > accounted_bytes_ / 2) {
    end_input(fmt::format("OOM {}; the request was not executed", cause));
  } else if (!client_ || client_->get_queued_bytes() <= accounted_bytes_ / 2) {
    // Without a reply, a stock client would resend requests that have executed.
    leave_path();
    end_input();
    fail_requests(cause);
  } else {
    client_.reset();
    close();
    router_.schedule_destruction(*this);
  }
  update_progress();
}

}  // namespace keelkv::router
