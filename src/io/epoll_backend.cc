// Moves socket bytes with one recv per readiness event and one send per flush.
#include <optional>

#include "base/types.h"
#include "io/backend.h"
#include "io/socket.h"
#include "io/watcher.h"

namespace keelkv::io {
namespace {

// Bounds what one connection contributes to an iteration.
constexpr std::size_t kReceiveBytes = 64 * kKiB;
constexpr std::size_t kUrgentReceiveBytes = 512 * kKiB;

class EpollSocket final : public Socket {
 public:
  EpollSocket(Backend& backend, char* receive_buffer)
      : Socket(backend), receive_buffer_(receive_buffer) {}

 private:
  void update_receiving() override {
    std::uint32_t events = is_send_blocked_ ? std::uint32_t{EPOLLOUT} : 0;
    if (should_receive()) events |= EPOLLIN;
    if (!has_input_ended() && !has_peer_closed_) events |= EPOLLRDHUP;
    if (watcher_) {
      watcher_->set_events(events);
    } else {
      watcher_.emplace(
          backend_, get_descriptor(), events,
          [this](std::uint32_t ready_events) { handle_events(ready_events); }, is_urgent());
    }
  }

  void start_sending() override {
    const std::string_view bytes = get_unsent();
    const ssize_t result = send(get_descriptor(), bytes.data(),
                                std::min(bytes.size(), get_max_send_bytes()), MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN) {
      fail(errno, "send");
      return;
    }
    if (result > 0) handle_sent(result);
    const bool is_blocked = std::cmp_less(result, bytes.size());
    if (is_blocked && !is_urgent()) backend_.get_input_batcher().record_large_transfer();
    if (std::exchange(is_send_blocked_, is_blocked) != is_blocked) update_receiving();
  }

  void stop_io() override { watcher_.reset(); }

  void handle_events(std::uint32_t events) {
    if ((events & EPOLLOUT) != 0 && is_send_blocked_) start_sending();
    if (!is_open() || events == EPOLLOUT) return;
    if (should_receive()) {
      receive();
    } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
      fail(ECONNRESET, "receive");
    } else {
      if ((events & EPOLLRDHUP) != 0) handle_peer_close_while_paused();
      update_receiving();
    }
  }

  void receive() {
    const std::span buffer(receive_buffer_, is_urgent() ? kUrgentReceiveBytes : kReceiveBytes);
    SocketWaitSampler& sampler = backend_.get_socket_wait_sampler();
    const ssize_t result = sampler.is_requested() && !is_urgent()
                               ? sampler.receive_bytes(get_descriptor(), buffer)
                               : recv(get_descriptor(), buffer.data(), buffer.size(), 0);
    if (result > 0) {
      handle_received(std::string_view(receive_buffer_, result));
    } else if (result == 0) {
      handle_end_of_input();
    } else if (errno != EAGAIN) {
      fail(errno, "receive");
    }
  }

  // Input before the end stays in the kernel until the handler resumes.
  void handle_peer_close_while_paused() {
    has_peer_closed_ = true;
    if (recv(get_descriptor(), receive_buffer_, 1, MSG_PEEK) == 0) handle_end_of_input();
  }

  char* const receive_buffer_;
  std::optional<Watcher> watcher_;
  bool is_send_blocked_ = false;
  bool has_peer_closed_ = false;
};

class EpollBackend final : public Backend {
 public:
  std::unique_ptr<Socket> make_socket() override {
    return std::make_unique<EpollSocket>(*this, receive_buffer_.get());
  }

 private:
  std::unique_ptr<char[]> receive_buffer_ =
      std::make_unique_for_overwrite<char[]>(kUrgentReceiveBytes);
};

}  // namespace

std::unique_ptr<Backend> make_epoll_backend() { return std::make_unique<EpollBackend>(); }

}  // namespace keelkv::io
