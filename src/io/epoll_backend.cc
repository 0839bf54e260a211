// Moves socket bytes with one recv per readiness event and one send per flush.
#include <cstdlib>
#include <optional>

#include "base/types.h"
#include "io/backend.h"
#include "io/socket.h"
#include "io/watcher.h"
#define KNOB(name, fallback)                                                                 \
  ([] {                                                                                      \
    static const long value = std::getenv(name) ? std::atol(std::getenv(name)) : (fallback); \
    return value;                                                                            \
  }())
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

  void stop_io() override {
    discard_peeked_bytes();
    watcher_.reset();
  }

  void finish_receiving() override {
    if (!discard_peeked_bytes()) fail(ECONNRESET, "receive");
  }

  // Returns false if the connection has failed.
  bool discard_peeked_bytes() {
    const ssize_t byte_count = std::exchange(peeked_bytes_, 0);
    return byte_count == 0 ||
           recv(get_descriptor(), receive_buffer_, byte_count, MSG_TRUNC) == byte_count;
  }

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

  // A receive that empties the socket after two small segments sends a TCP acknowledgement, which
  // costs as much as a reply. Peeking until the iteration's sends lets a reply carry it instead.
  void receive() {
    const int flags = KNOB("PEEK", 0) && is_peer_pipelining() ? MSG_PEEK : 0;
    const std::span buffer(receive_buffer_, is_urgent() ? kUrgentReceiveBytes : kReceiveBytes);
    SocketWaitSampler& sampler = backend_.get_socket_wait_sampler();
    const ssize_t result = sampler.is_requested() && !is_urgent()
                               ? sampler.receive_bytes(get_descriptor(), buffer, flags)
                               : recv(get_descriptor(), buffer.data(), buffer.size(), flags);
    if (result > 0) {
      if (flags == MSG_PEEK) {
        peeked_bytes_ = result;
        schedule_notification();
      }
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
  ssize_t peeked_bytes_ = 0;  // The handler has seen these, and the kernel still holds them.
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
