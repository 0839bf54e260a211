#include "cli/local/relay_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include "base/codec.h"
#include "base/logging.h"
#include "base/types.h"
#include "io/peer_handshake.h"

namespace keelkv::cli {
namespace {

constexpr std::size_t kReceiveBytes = 256 * kKiB;
constexpr std::size_t kMaxBufferedBytes = 8 * kMiB;
constexpr std::size_t kMaxBlockedBytes = 64 * kKiB;
// Heartbeats are further apart than this, so an idle cluster causes no spinning.
constexpr Duration kBusyInterval = 10ms;

void enable_option(int socket, int level, int option) {
  const int enabled = 1;
  setsockopt(socket, level, option, &enabled, sizeof(enabled));
}

// Returns how long ago the kernel queued the newest byte of `message`. Counting the delay from then
// keeps the relay's own wake-up time out of it.
Duration get_message_age(msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return {};
  const auto timestamp = load_unaligned<timespec>(CMSG_DATA(header));
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_nsec);
  return std::max(age, Duration::zero());
}

}  // namespace

RelayConnection::RelayConnection(io::EventLoop& loop, io::FileDescriptor socket,
                                 const RelayTiming& timing, const RelayFaults& faults,
                                 std::function<void()> handle_finish)
    : loop_(loop),
      timing_(timing),
      faults_(faults),
      handle_finish_(std::move(handle_finish)),
      timer_(loop, [this] { advance(); }),
      spin_hook_(loop, [this] { advance(); }) {
  watch_socket(sides_[0], std::move(socket));
}

void RelayConnection::apply_faults() {
  delay_ = timing_.delay;
  for (Side& side : sides_) {
    side.is_blocked = faults_.blocked_routes.contains({side.site, get_other_side(side).site});
    const auto node_delay = faults_.node_delays.find(side.node);
    if (node_delay != faults_.node_delays.end()) delay_ += node_delay->second;
  }
  timer_.start_after({});
}

RelayConnection::Side& RelayConnection::get_other_side(const Side& side) {
  return sides_[&side == sides_.data() ? 1 : 0];
}

void RelayConnection::watch_socket(Side& side, io::FileDescriptor socket) {
  enable_option(socket.get(), IPPROTO_TCP, TCP_NODELAY);
  enable_option(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS);
  side.socket = std::move(socket);
  side.watcher.emplace(loop_.get_backend(), side.socket.get(), EPOLLIN,
                       [this, &side](std::uint32_t events) { handle_events(side, events); });
}

void RelayConnection::handle_events(Side& side, std::uint32_t events) {
  if ((events & (EPOLLIN | EPOLLHUP | EPOLLERR)) != 0) receive_bytes(side);
  if (!destination_ && !side.has_ended) read_request();
  advance();
}

void RelayConnection::receive_bytes(Side& side) {
  thread_local std::array<char, kReceiveBytes> bytes;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
  iovec vector{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t byte_count = recvmsg(side.socket.get(), &message, MSG_DONTWAIT);
  if (byte_count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (byte_count <= 0) return end_side(side);
  if (get_other_side(side).has_ended) return;

  const Duration age = get_message_age(message);
  const MonotonicTime now = MonotonicClock::now();
  const bool is_busy = now - std::exchange(side.last_receive_time, now) < kBusyInterval;
  side.buffer.append(bytes.data(), byte_count);
  side.chunks.push_back({now - age + delay_, static_cast<std::size_t>(byte_count), is_busy});
}

void RelayConnection::end_side(Side& side) {
  side.watcher.reset();
  side.socket.reset();
  side.has_ended = true;
  if (side.is_blocked) {
    // A sender that gave up during a partition retransmits nothing.
    side.buffer.clear();
    side.chunks.clear();
    side.forwarded_bytes = side.due_bytes = 0;
  }
  side.chunks.push_back({MonotonicClock::now() + delay_});
}

void RelayConnection::read_request() {
  Side& source = sides_[0];
  ByteReader reader(source.buffer);
  const auto size = reader.read_fixed<io::FrameSize>();
  ByteReader frame(reader.read_bytes(size));
  if (reader.has_failed() && size <= io::kMaxHandshakeBytes) return;
  io::RelayRequest request;
  io::RelayedNodes nodes;
  decode_value(frame, request);
  if (!frame.is_at_end()) decode_value(frame, nodes);
  if (frame.has_failed() || !io::is_loopback_host(request.destination.host)) {
    log_warning("closing a connection that does not name a loopback destination");
    return end_side(source);
  }
  const Result<io::SocketAddress> address = io::resolve_endpoint(request.destination);
  if (!address) return end_side(source);

  destination_ = *address;
  source.site = request.source_site;
  source.node = nodes.source_node;
  sides_[1].site = request.destination_site;
  sides_[1].node = nodes.destination_node;
  source.buffer.erase(0, sizeof(size) + size);
  source.chunks = {{source.chunks.back().deadline, source.buffer.size()}};
  apply_faults();
}

void RelayConnection::connect_to_destination() {
  io::FileDescriptor socket(
      ::socket(destination_->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Otherwise its ephemeral port could keep a restarting node from listening there.
  enable_option(socket.get(), SOL_SOCKET, SO_REUSEADDR);
  if (connect(socket.get(), destination_->get_pointer(), destination_->size) != 0 &&
      errno != EINPROGRESS) {
    return end_side(sides_[1]);
  }
  watch_socket(sides_[1], std::move(socket));
}

void RelayConnection::forward_due_bytes(Side& source, MonotonicTime now) {
  if (source.is_blocked) return;
  while (!source.chunks.empty() && source.chunks.front().deadline <= now) {
    source.due_bytes += source.chunks.front().byte_count;
    source.chunks.pop_front();
  }
  Side& destination = get_other_side(source);
  if (source.due_bytes == 0 || destination.has_ended) return;
  if (!destination.socket.is_valid()) connect_to_destination();

  // A failed socket is reported by its next receive, after the bytes that it still holds.
  const ssize_t byte_count =
      send(destination.socket.get(), source.buffer.data() + source.forwarded_bytes,
           source.due_bytes, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (byte_count <= 0) return;
  source.due_bytes -= byte_count;
  source.forwarded_bytes += byte_count;
  if (2 * source.forwarded_bytes >= source.buffer.size()) {
    source.buffer.erase(0, std::exchange(source.forwarded_bytes, 0));
  }
}

void RelayConnection::update_events(Side& side) {
  if (!side.watcher) return;
  const Side& other = get_other_side(side);
  const std::size_t limit = side.is_blocked ? kMaxBlockedBytes : kMaxBufferedBytes;
  std::uint32_t events = 0;
  if (side.buffer.size() - side.forwarded_bytes < limit || other.has_ended) events |= EPOLLIN;
  if (other.due_bytes > 0 && !other.is_blocked) events |= EPOLLOUT;
  side.watcher->set_events(events);
}

bool RelayConnection::is_finished() const {
  const auto& [source, destination] = sides_;
  const bool was_never_connected = !destination.socket.is_valid() && !destination.has_ended;
  if (source.has_ended && destination.has_ended) return true;
  if (source.has_ended && was_never_connected && (!destination_ || source.is_blocked)) return true;
  return std::ranges::any_of(sides_, [](const Side& side) {
    return side.has_ended && side.chunks.empty() && side.due_bytes == 0;
  });
}

void RelayConnection::schedule_wake_up(MonotonicTime now) {
  MonotonicTime wake_time = MonotonicTime::max();
  for (const Side& side : sides_) {
    if (side.is_blocked || side.chunks.empty()) continue;
    const Chunk& chunk = side.chunks.front();
    wake_time = std::min(wake_time,
                         chunk.deadline - (chunk.should_spin ? timing_.spin_duration : Duration{}));
  }
  if (wake_time <= now) {
    spin_hook_.schedule_next_iteration();
  } else if (wake_time != MonotonicTime::max()) {
    timer_.start_at(wake_time);
  }
}

void RelayConnection::advance() {
  const MonotonicTime now = MonotonicClock::now();
  if (destination_) {
    for (Side& side : sides_) forward_due_bytes(side, now);
    for (Side& side : sides_) update_events(side);
    schedule_wake_up(now);
  }
  if (is_finished()) std::exchange(handle_finish_, nullptr)();
}

}  // namespace keelkv::cli
