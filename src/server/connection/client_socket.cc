#include "server/connection/client_socket.h"

namespace keelkv::server {

using EventType = ConnectionExchange::EventType;

ClientSocket::ClientSocket(ConnectionExchange& exchange, std::uint64_t id,
                           io::FileDescriptor socket, io::StreamHandler& handler,
                           const io::StreamOptions& options, bool may_lend)
    : exchange_(exchange), id_(id), handler_(handler), may_lend_(may_lend) {
  stream_.emplace(exchange.loop_, std::move(socket), handler, options);
}

ClientSocket::ClientSocket(ConnectionExchange& exchange, std::uint64_t id,
                           io::ReleasedStream stream, io::StreamHandler& handler)
    : exchange_(exchange), id_(id), handler_(handler) {
  // The socket has had output, which try_release_stream() must see.
  total_output_bytes_ = stream.unsent_output.size() + 1;
  stream_.emplace(exchange.loop_, std::move(stream), handler);
}

ClientSocket::~ClientSocket() {
  if (stream_) return;
  exchange_.lent_connections_.erase(id_);
  exchange_.send_event(io_worker_index_, {.type = EventType::kDestroy, .connection_id = id_});
}

void ClientSocket::request_drain_notification() {
  needs_drain_ = true;
  apply_requests();
}

void ClientSocket::close_after_flush() {
  needs_close_ = true;
  apply_requests();
}

void ClientSocket::start_timer(Timer timer, Duration delay, std::function<void()> action) {
  std::unique_ptr<io::Timer>& entry = timers_[std::to_underlying(timer)];
  if (entry && entry->is_running()) return;
  entry = std::make_unique<io::Timer>(exchange_.loop_, std::move(action));
  entry->start_after(delay);
}

bool ClientSocket::try_release_stream(std::move_only_function<void(io::ReleasedStream)> callback) {
  if (state_ != State::kLocal || total_output_bytes_ > 0) return false;
  state_ = State::kReleasing;
  stream_->release(std::move(callback));
  return true;
}

bool ClientSocket::try_offer_stream(StreamTaker take_stream) {
  if (!can_release_stream()) return false;
  state_ = State::kReleasing;
  stream_->release([this, take_stream = std::move(take_stream)](io::ReleasedStream stream) mutable {
    if (needs_local_socket() || !take_stream(stream)) adopt_socket(std::move(stream));
  });
  return true;
}

// While the socket is in transit, adopt_socket() applies the requests later.
void ClientSocket::apply_requests() {
  if (state_ == State::kLent) reclaim_socket();
  if (state_ != State::kLocal) return;
  is_input_paused_ || is_input_held_ ? stream_->pause_input() : stream_->resume_input();
  if (std::exchange(needs_drain_, false)) stream_->request_drain_notification();
  if (needs_close_) stream_->close_after_flush();
}

void ClientSocket::report_activity() {
  activity_period_ = exchange_.get_activity_period();
  if (!may_lend_ || !can_release_stream()) return;
  const std::optional<std::size_t> io_worker_index = exchange_.count_active_connection();
  if (!io_worker_index) return;
  io_worker_index_ = *io_worker_index;
  state_ = State::kReleasing;
  stream_->release([this](io::ReleasedStream released) {
    stream_.reset();
    needs_local_socket() ? adopt_socket(std::move(released)) : lend_socket(std::move(released));
  });
}

void ClientSocket::lend_socket(io::ReleasedStream released) {
  state_ = State::kLent;
  output_bytes_since_input_ = 0;
  exchange_.lent_connections_.emplace(id_, this);
  exchange_.send_event(io_worker_index_,
                       {.type = EventType::kLend,
                        .connection_id = id_,
                        .stream = std::make_unique<io::ReleasedStream>(std::move(released))});
}

std::string& ClientSocket::get_remote_output() {
  return state_ == State::kLent ? exchange_.get_outgoing_bytes(io_worker_index_)
                                : returning_output_;
}

void ClientSocket::forward_output(std::size_t byte_count) {
  if (byte_count == 0) return;
  exchange_.send_event(
      io_worker_index_,
      {.type = EventType::kOutput, .connection_id = id_, .byte_count = byte_count});
  output_bytes_since_input_ += byte_count;
  if (output_bytes_since_input_ > kMaxLentOutputBytes) reclaim_socket();
}

void ClientSocket::handle_forwarded_input(std::string_view input) {
  output_bytes_since_input_ = 0;
  handler_.handle_input(input);
}

void ClientSocket::reclaim_socket() {
  if (state_ != State::kLent) return;
  state_ = State::kReturning;
  exchange_.send_event(io_worker_index_, {.type = EventType::kReclaim, .connection_id = id_});
}

void ClientSocket::adopt_socket(io::ReleasedStream released) {
  exchange_.lent_connections_.erase(id_);
  released.unsent_output += std::exchange(returning_output_, {});
  state_ = State::kLocal;
  stream_.emplace(exchange_.loop_, std::move(released), handler_);
  apply_requests();
}

}  // namespace keelkv::server
