#include "io/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/buffer_retention.h"
#include "base/types.h"
#include "io/backend.h"
#include "io/connector.h"
#include "io/handshake_pool.h"
#include "io/tls.h"

namespace keelkv::io {
namespace {

// Urgent streams are few, so their emptied buffers keep more capacity than those of clients.
constexpr std::size_t kMaxUrgentRetainedBytes = 4 * kMiB;
// This bounds what one ordinary connection contributes to an iteration.
constexpr std::size_t kMaxReceiveBytes = 64 * kKiB;
// Shared output is copied, and any output is encrypted, in parts of this size, one for each
// iteration.
constexpr std::size_t kMaxSharedPartBytes = kMiB;

void clear_buffer(std::string& buffer, bool is_urgent) {
  buffer.clear();
  if (buffer.capacity() > (is_urgent ? kMaxUrgentRetainedBytes : get_retained_buffer_bytes())) {
    buffer.shrink_to_fit();
  }
}

void set_socket_options(int socket) {
  const auto set_option = [socket](int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Frees the connections of a peer that vanished, after about a minute.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 3);
}

}  // namespace

Socket::Socket(Backend& backend) : backend_(backend) {}
Socket::~Socket() = default;

void Socket::configure(EventLoop& loop, StreamHandler& handler, const StreamOptions& options,
                       const Endpoint* server) {
  loop_ = &loop;
  handler_ = &handler;
  is_urgent_ = options.is_urgent;
  sending_ = options.preamble;
  if (options.tls) tls_ = std::make_shared<TlsSession>(*options.tls, server);
  may_linger_ = !is_urgent_ && server == nullptr;
  awaits_client_hello_ = tls_ && may_linger_;
}

void Socket::connect(const Endpoint& endpoint) {
  connector_ = std::make_unique<Connector>(*loop_, endpoint, [this](Result<FileDescriptor> result) {
    if (result) {
      open(*std::move(result));
    } else {
      close(std::move(result).error());
    }
  });
}

void Socket::open(FileDescriptor descriptor) {
  descriptor_ = std::move(descriptor);
  set_socket_options(descriptor_.get());
  update_receiving();
  schedule_flush();
}

void Socket::adopt(ReleasedStream released) {
  is_adopted_ = true;
  tls_ = std::move(released.tls);
  input_ = std::move(released.unconsumed_input);
  output_ = std::move(released.unsent_output);
  descriptor_ = std::move(released.socket);
  set_input_paused(false);
  schedule_flush();
  if (is_open() && tls_ && tls_->has_input_ended()) handle_end_of_input();
}

void Socket::release(std::move_only_function<void(ReleasedStream)> callback) {
  release_callback_ = std::move(callback);
  is_input_paused_ = true;
  if (is_open()) update_receiving();
  schedule_notification();
}

void Socket::finish_release() {
  output_.insert(0, shared_rest_);
  watcher_.reset();
  handler_ = nullptr;
  std::exchange(release_callback_, nullptr)(
      {std::move(descriptor_), std::move(tls_), input_.substr(input_offset_), std::move(output_)});
}

void Socket::detach() {
  handler_ = nullptr;
  connector_.reset();
  // Without close_notify, a peer reports a TLS error. That is right only after truncated output.
  if (is_open() && tls_ && !is_handshake_running_ && tls_->is_established() &&
      get_queued_bytes() == 0) {
    tls_->end_output();
    if (std::string alert; tls_->encrypt(output_, alert))
      send(get_descriptor(), alert.data(), alert.size(), MSG_NOSIGNAL);
  }
  close_gracefully({});
}

// Before the first output, a reset can destroy nothing. An adopted socket may have had output.
void Socket::close_gracefully(Error error) {
  FileDescriptor descriptor;
  if (is_open() && may_linger_ && !has_input_ended() && (total_sent_bytes_ > 0 || is_adopted_)) {
    watcher_.reset();
    descriptor = std::move(descriptor_);
  }
  close(std::move(error));
  if (descriptor.is_valid())
    backend_.get_lingering_sockets().add_socket(*loop_, std::move(descriptor));
}

void Socket::close(Error error) {
  if (close_reason_) return;
  close_reason_ = std::move(error);
  if (is_open()) watcher_.reset();
  descriptor_.reset();
  if (is_handshake_running_ && HandshakePool::get_instance().cancel_step(handshake_step_id_)) {
    is_handshake_running_ = false;
  }
  if (handler_ != nullptr) schedule_notification();
}

void Socket::fail(int error_number, std::string_view operation) {
  close(make_system_error(error_number, operation).error());
}

std::string& Socket::get_output() {
  schedule_flush();
  return output_;
}

void Socket::write_unbuffered(std::string_view bytes) {
  if (is_open() && !tls_ && sending_.empty() && shared_rest_.empty()) {
    std::array parts{iovec{output_.data(), output_.size()},
                     iovec{const_cast<char*>(bytes.data()), bytes.size()}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    // After an error everything is buffered, and the send of the next flush reports the failure.
    const std::size_t sent_bytes =
        std::max<ssize_t>(sendmsg(get_descriptor(), &message, MSG_DONTWAIT | MSG_NOSIGNAL), 0);
    total_sent_bytes_ += sent_bytes;
    bytes.remove_prefix(sent_bytes - std::min(sent_bytes, output_.size()));
    output_.erase(0, sent_bytes);
  }
  get_output().append(bytes);
}

void Socket::write_shared(std::shared_ptr<const std::string> bytes) {
  if (!is_open() || shared_output_ ||
      (tls_ && (is_handshake_running_ || !tls_->is_established()))) {
    get_output().append(*bytes);
    return;
  }
  if (!tls_) {
    sending_.append(output_);
    output_.clear();
  } else if (Status status = tls_->encrypt(output_, sending_); !status) {
    return close(std::move(status).error());
  }
  shared_rest_ = *bytes;
  shared_output_ = std::move(bytes);
  schedule_flush();
}

Status Socket::continue_shared_output() {
  std::string part(shared_rest_.substr(0, kMaxSharedPartBytes));
  shared_rest_.remove_prefix(part.size());
  if (shared_rest_.empty()) shared_output_.reset();
  if (tls_) return tls_->encrypt(part, sending_);
  sending_.empty() ? sending_.swap(part) : void(sending_.append(part));
  return {};
}

void Socket::free_empty_buffers() {
  for (std::string* buffer : {&input_, &output_, &sending_}) {
    if (buffer->empty()) buffer->shrink_to_fit();
  }
}

void Socket::request_drain_notification() {
  should_report_drain_ = true;
  schedule_flush();
}

void Socket::close_after_flush() {
  should_close_after_flush_ = true;
  schedule_flush();
}

void Socket::set_input_paused(bool is_paused) {
  is_input_paused_ = is_paused;
  if (is_paused) return;  // Receiving stops when more input arrives, which usually none does.
  if (is_open()) update_receiving();
  if (!input_.empty()) {
    should_present_input_ = true;
    schedule_notification();
  }
}

void Socket::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) backend_.schedule_flush(*this);
}

void Socket::schedule_notification() {
  if (!std::exchange(is_notification_scheduled_, true)) backend_.schedule_notification(*this);
}

void Socket::flush() {
  is_flush_scheduled_ = false;
  if (!is_open() || is_sending_ || is_handshake_running_) return;
  if (tls_ && output_.size() > kMaxSharedPartBytes && !shared_output_ && tls_->is_established())
      [[unlikely]] {
    shared_output_ = std::make_shared<const std::string>(std::exchange(output_, {}));
    shared_rest_ = *shared_output_;
  }
  if (!shared_rest_.empty()) [[unlikely]] {
    if (Status status = continue_shared_output(); !status) return close(std::move(status).error());
  } else if (tls_) {
    if (Status status = tls_->encrypt(output_, sending_); !status) {
      close(std::move(status).error());
      return;
    }
    if (output_.empty()) clear_buffer(output_, is_urgent_);
  } else if (sending_.empty()) {
    sending_.swap(output_);
  }
  if (!sending_.empty()) {
    is_sending_ = true;
    last_send_time_ = MonotonicClock::now();
    start_sending();
  } else if (should_report_drain_ || should_close_after_flush_) {
    schedule_notification();
  }
}

void Socket::handle_sent(std::size_t byte_count) {
  sent_bytes_ += byte_count;
  total_sent_bytes_ += byte_count;
  if (sent_bytes_ < sending_.size()) return;
  is_sending_ = false;
  sent_bytes_ = 0;
  clear_buffer(sending_, is_urgent_);
  if (tls_ || !output_.empty() || !shared_rest_.empty() || should_report_drain_ ||
      should_close_after_flush_ || release_callback_) {
    schedule_notification();
  }
}

void Socket::update_receiving() {
  std::uint32_t events = is_send_blocked_ ? std::uint32_t{EPOLLOUT} : 0;
  if (should_receive()) events |= EPOLLIN;
  if (!has_input_ended() && !has_peer_closed_) events |= EPOLLRDHUP;
  if (watcher_) {
    watcher_->set_events(events);
  } else {
    watcher_.emplace(
        backend_, get_descriptor(), events,
        [this](std::uint32_t ready_events) { handle_events(ready_events); },
        Watcher::Failure::kReport);
    if (const int error_number = watcher_->get_error_number()) fail(error_number, "epoll_ctl");
  }
}

void Socket::start_sending() {
  const std::string_view bytes = get_unsent();
  // The last bytes share their packet with the end of the stream.
  const int flags = MSG_NOSIGNAL | (should_close_after_flush_ ? MSG_MORE : 0);
  const ssize_t result =
      send(get_descriptor(), bytes.data(), std::min(bytes.size(), get_max_send_bytes()), flags);
  if (result < 0 && errno != EAGAIN) {
    fail(errno, "send");
    return;
  }
  if (result > 0) handle_sent(result);
  const bool is_blocked = std::cmp_less(result, bytes.size());
  if (std::exchange(is_send_blocked_, is_blocked) != is_blocked) update_receiving();
}

void Socket::handle_events(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0 && is_send_blocked_) start_sending();
  if (!is_open() || events == EPOLLOUT) return;
  if (awaits_client_hello_ && (events & EPOLLRDHUP) != 0) [[unlikely]] {
    close({ErrorCode::kUnavailable, "connection closed by the peer"});
  } else if (should_receive()) {
    receive();
  } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
    fail(ECONNRESET, "receive");
  } else {
    if ((events & EPOLLRDHUP) != 0) handle_peer_close_while_paused();
    update_receiving();
  }
}

void Socket::receive() {
  const std::span buffer(backend_.get_receive_buffer(),
                         is_urgent() ? Backend::kReceiveBufferBytes : kMaxReceiveBytes);
  SocketWaitSampler& sampler = backend_.get_socket_wait_sampler();
  const ssize_t result = sampler.is_requested() && !is_urgent()
                             ? sampler.receive_bytes(get_descriptor(), buffer)
                             : recv(get_descriptor(), buffer.data(), buffer.size(), 0);
  if (result > 0) {
    handle_received(std::string_view(buffer.data(), result));
  } else if (result == 0) {
    handle_end_of_input();
  } else if (errno != EAGAIN) {
    fail(errno, "receive");
  }
}

// Input before the end stays in the kernel until the handler resumes.
void Socket::handle_peer_close_while_paused() {
  has_peer_closed_ = true;
  if (recv(get_descriptor(), backend_.get_receive_buffer(), 1, MSG_PEEK) == 0) {
    handle_end_of_input();
  } else {
    handler_->handle_pending_end_of_input();
  }
}

void Socket::handle_received(std::string_view bytes) {
  // A closing TLS stream must finish its handshake, or it could never send its queued output.
  if (should_close_after_flush_ && !is_handshake_running_ && (!tls_ || tls_->is_established()))
    return;
  if (is_handshake_running_) {
    waiting_ciphertext_.append(bytes);
  } else if (tls_ && !is_urgent_ && !tls_->is_established()) {
    start_handshake_step(bytes);
  } else if (tls_) {
    const std::size_t previous_size = input_.size();
    Status status = tls_->decrypt(bytes, input_);
    handle_decrypted(std::move(status), input_.size() > previous_size);
  } else if (input_.empty() && !is_input_paused_) [[likely]] {
    input_.append(bytes.substr(handler_->handle_input(bytes)));
  } else {
    input_.append(bytes);
    present_buffered_input();
  }
}

// A handshake takes about a millisecond, so thousands of connecting clients would stall the loop.
// Urgent streams are few, and must not queue behind those.
void Socket::start_handshake_step(std::string_view ciphertext) {
  const auto run_step = [this, tls = tls_,
                         mailbox = loop_->get_mailbox()](const Result<std::string>& bytes) {
    std::string plaintext;
    Status status = bytes ? tls->decrypt(*bytes, plaintext) : std::unexpected(bytes.error());
    mailbox->post([this, status = std::move(status), plaintext = std::move(plaintext)] {
      finish_handshake_step(status, plaintext);
    });
  };
  is_handshake_running_ = true;
  handshake_step_id_ = HandshakePool::get_instance().submit_step(
      {handshake_step_count_++, std::string(ciphertext), run_step});
}

void Socket::finish_handshake_step(Status status, std::string_view plaintext) {
  is_handshake_running_ = false;
  if (!is_open()) return;
  awaits_client_hello_ = tls_->awaits_client_hello();
  input_.append(plaintext);
  update_receiving();
  schedule_notification();
  handle_decrypted(std::move(status), !plaintext.empty());
  if (is_open() && !waiting_ciphertext_.empty())
    handle_received(std::exchange(waiting_ciphertext_, {}));
}

void Socket::handle_decrypted(Status status, bool has_new_input) {
  if (!status) {
    close(std::move(status).error());
    return;
  }
  if (tls_->has_output() || !output_.empty()) schedule_flush();
  if (has_new_input) present_buffered_input();
  // The peer may wait for this side's close_notify before it ends its TCP stream.
  if (is_open() && tls_->has_input_ended()) handle_end_of_input();
}

void Socket::present_buffered_input() {
  should_present_input_ = is_input_paused_ && !input_.empty();
  if (is_input_paused_ || should_close_after_flush_ || input_.empty()) return;
  input_offset_ += handler_->handle_input(std::string_view(input_).substr(input_offset_));
  if (input_offset_ == input_.size()) {
    input_offset_ = 0;
    clear_buffer(input_, is_urgent_);
  } else if (input_offset_ > input_.size() / 2) {
    input_.erase(0, std::exchange(input_offset_, 0));
  }
}

void Socket::handle_end_of_input() {
  if (std::exchange(has_input_ended_, true)) return;
  update_receiving();
  should_report_end_of_input_ = true;
  schedule_notification();
}

void Socket::notify_handler() {
  is_notification_scheduled_ = false;
  const auto is_active = [this] {
    return handler_ != nullptr && !close_reason_ && !is_handshake_running_;
  };
  if (is_active() && should_present_input_) present_buffered_input();
  // The handler gets the buffered input before its end.
  if (is_active() && !should_present_input_ && std::exchange(should_report_end_of_input_, false) &&
      !should_close_after_flush_ && !handler_->handle_end_of_input()) {
    close({ErrorCode::kUnavailable, "connection closed by the peer"});
  }
  // The handler of a closing stream is not told of the end of input, which ends the handshake.
  if (is_active() && should_close_after_flush_ && has_input_ended() && tls_ &&
      !tls_->is_established()) {
    close({ErrorCode::kUnavailable, "connection closed by the peer"});
  }
  if (is_active() && release_callback_) {
    if (!is_sending_) finish_release();
  } else if (is_active() && !is_sending_) {
    if (tls_ && should_close_after_flush_ && get_queued_bytes() == 0) tls_->end_output();
    if (get_queued_bytes() > 0 || (tls_ && tls_->has_output())) {
      if (!tls_ || tls_->is_established() || tls_->has_output()) schedule_flush();
    } else if (should_close_after_flush_) {
      // With unread input, close() alone would discard the bytes that MSG_MORE has held back.
      shutdown(get_descriptor(), SHUT_WR);
      close_gracefully({ErrorCode::kCancelled, "connection closed"});
    } else if (std::exchange(should_report_drain_, false)) {
      handler_->handle_output_drained();
    }
  }
  if (handler_ != nullptr && close_reason_) {
    std::exchange(handler_, nullptr)->handle_close(*close_reason_);
  }
}

}  // namespace keelkv::io
