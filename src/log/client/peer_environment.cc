#include "log/client/peer_environment.h"

#include "log/protocol/messages.h"

namespace keelkv::log {
namespace {

// The senders of entries stop far below this. It bounds the small messages to a peer that has
// stopped reading, which the protocol repeats if they are lost.
constexpr std::size_t kMaxQueuedBytes = 256 * kMiB;
// A larger payload is copied only once, although it goes to several peers.
constexpr std::size_t kMaxUnsharedBytes = 2 * kMiB;

}  // namespace

PeerEnvironment::PeerEnvironment(io::EventLoop& loop, io::PeerContext context,
                                 Duration batch_interval)
    : loop_(loop),
      context_(std::move(context)),
      poll_hook_(loop, [this] { poll_handler(); }),
      poll_timer_(loop, [this] { request_poll(); }),
      batch_hook_(loop, batch_interval,
                  [this] {
                    may_send_batch_ = true;
                    poll_handler();
                    may_send_batch_ = false;
                  }),
      may_send_batch_(batch_interval == Duration::zero()) {}

bool PeerEnvironment::try_send_batch() {
  if (!may_send_batch_) batch_hook_.schedule();
  return may_send_batch_;
}

void PeerEnvironment::set_handler(ProtocolHandler& handler) {
  handler_ = &handler;
  request_poll();
}

void PeerEnvironment::accept_channel(std::unique_ptr<io::PeerChannel> channel) {
  const ConnectionId connection = next_id_++;
  channel->set_callbacks(make_callbacks(connection));
  connections_[connection].incoming_channel = std::move(channel);
}

ConnectionId PeerEnvironment::connect(const NodeAddress& node) {
  const auto [iterator, is_new] = outgoing_ids_.try_emplace(node, next_id_);
  if (!is_new) return iterator->second;

  const ConnectionId connection = next_id_++;
  io::PeerChannel::Callbacks callbacks = make_callbacks(connection);
  callbacks.handle_open = [this, connection] {
    request_poll();
    handler_->handle_connected(connection);
  };
  connections_[connection].outgoing_link = std::make_unique<io::PeerLink>(
      loop_, context_, io::PeerAddress{node.name, node.site, {node.host, node.port}},
      std::string(kLogServiceName), std::move(callbacks));
  return connection;
}

std::uint64_t PeerEnvironment::count_unanswered_attempts(ConnectionId connection) const {
  return connections_.at(connection).outgoing_link->get_unanswered_attempt_count();
}

void PeerEnvironment::disconnect(ConnectionId connection) {
  connections_.erase(connection);
  std::erase_if(outgoing_ids_,
                [connection](const auto& item) { return item.second == connection; });
}

void PeerEnvironment::send(ConnectionId connection, std::string_view head,
                           std::string_view payload) {
  io::PeerChannel* channel = find_channel(connection);
  if (channel == nullptr || channel->get_queued_bytes() > kMaxQueuedBytes) return;
  if (payload.size() <= kMaxUnsharedBytes) [[likely]] {
    return channel->send_frame(head, payload);
  }
  std::shared_ptr<const std::string> copy = last_shared_payload_.lock();
  if (!copy || *copy != payload)
    last_shared_payload_ = copy = std::make_shared<std::string>(payload);
  channel->send_shared_frame(head, std::move(copy));
}

std::size_t PeerEnvironment::get_queued_bytes(ConnectionId connection) const {
  const io::PeerChannel* channel = find_channel(connection);
  return channel == nullptr ? 0 : channel->get_queued_bytes();
}

io::PeerChannel::Callbacks PeerEnvironment::make_callbacks(ConnectionId connection) {
  return {.handle_frame =
              [this, connection](std::string_view frame) {
                handler_->handle_message(connection, frame);
                request_poll();
              },
          .handle_close = [this, connection](const Error&) { handle_close(connection); }};
}

io::PeerChannel* PeerEnvironment::find_channel(ConnectionId connection) const {
  const auto iterator = connections_.find(connection);
  if (iterator == connections_.end()) return nullptr;
  const auto& [link, channel] = iterator->second;
  return link ? link->get_channel() : channel.get();
}

void PeerEnvironment::handle_close(ConnectionId connection) {
  if (connections_.at(connection).incoming_channel) connections_.erase(connection);
  request_poll();
  handler_->handle_disconnected(connection);
}

void PeerEnvironment::poll_handler() {
  const MonotonicTime deadline = handler_->poll();
  // An earlier timer stays: a spare poll costs less than moving the timer in every iteration.
  if (!poll_timer_.is_running() || deadline < poll_timer_.get_deadline()) {
    poll_timer_.start_at(deadline);
  }
}

}  // namespace keelkv::log
