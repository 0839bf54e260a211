#include "server/connection/connection_exchange.h"

#include "server/connection/client_socket.h"

namespace keelkv::server {

// Serves another worker's socket. It never returns the socket by itself, because output may be on
// its way here: it stops reading and asks the owner to reclaim it.
class ConnectionExchange::LentSocket final : public io::StreamHandler {
 public:
  LentSocket(ConnectionExchange& exchange, std::size_t owner_index, std::uint64_t id,
             io::ReleasedStream released)
      : exchange_(exchange),
        owner_index_(owner_index),
        id_(id),
        stream_(exchange.loop_, std::move(released), *this) {}

  void write_output(std::string_view bytes) {
    input_bytes_since_output_ = 0;
    stream_.write(bytes);
    if (stream_.get_queued_bytes() > ClientSocket::kMaxLentOutputBytes) request_reclaim();
  }

  void return_socket() {
    stream_.release([this](io::ReleasedStream released) {
      finish(EventType::kReturn, std::make_unique<io::ReleasedStream>(std::move(released)));
    });
  }

 private:
  // Bounds the input that waits in the mailbox of an owner that is stalled.
  static constexpr std::size_t kMaxInputBytes = 64 * kKiB;

  std::size_t handle_input(std::string_view input) override {
    exchange_.get_outgoing_bytes(owner_index_).append(input);
    exchange_.send_event(
        owner_index_,
        {.type = EventType::kInput, .connection_id = id_, .byte_count = input.size()});
    input_bytes_since_output_ += input.size();
    if (input_bytes_since_output_ > kMaxInputBytes) request_reclaim();
    return input.size();
  }

  // The owner reads the end again from the returned socket.
  bool handle_end_of_input() override {
    request_reclaim();
    return true;
  }

  void handle_close(const Error& /*error*/) override { finish(EventType::kClosed, nullptr); }

  void request_reclaim() {
    stream_.pause_input();
    exchange_.send_event(owner_index_, {.type = EventType::kRequestReclaim, .connection_id = id_});
  }

  // Destroys this object.
  void finish(EventType type, std::unique_ptr<io::ReleasedStream> released) {
    const std::uint64_t id = id_;
    exchange_.send_event(owner_index_,
                         {.type = type, .connection_id = id, .stream = std::move(released)});
    exchange_.lent_sockets_.erase(id);
  }

  ConnectionExchange& exchange_;
  const std::size_t owner_index_;
  const std::uint64_t id_;
  std::size_t input_bytes_since_output_ = 0;
  io::Stream stream_;
};

ConnectionExchange::ConnectionExchange(io::EventLoop& loop, std::size_t index,
                                       const std::vector<ConnectionExchange*>& peers)
    : loop_(loop),
      index_(index),
      peers_(peers),
      post_hook_(loop, [this] { post_batches(); }),
      outgoing_(peers.size()) {}

ConnectionExchange::~ConnectionExchange() = default;

std::size_t ConnectionExchange::start_activity_period() {
  ++activity_period_;
  remaining_lend_count_ = 0;
  return std::exchange(active_connection_count_, 0);
}

void ConnectionExchange::lend_active_connections(std::size_t io_worker_index, std::size_t count) {
  next_io_worker_index_ = io_worker_index;
  remaining_lend_count_ = count;
}

std::optional<std::size_t> ConnectionExchange::count_active_connection() {
  ++active_connection_count_;
  if (remaining_lend_count_ == 0) return std::nullopt;
  --remaining_lend_count_;
  return next_io_worker_index_;
}

void ConnectionExchange::reclaim_connections(std::optional<std::size_t> io_worker_index,
                                             std::size_t count) {
  for (const auto& [id, connection] : lent_connections_) {
    if (io_worker_index && connection->io_worker_index_ != *io_worker_index) continue;
    if (count-- == 0) return;
    connection->reclaim_socket();
  }
}

void ConnectionExchange::send_event(std::size_t peer_index, Event event) {
  outgoing_[peer_index].events.push_back(std::move(event));
  post_hook_.schedule();
}

void ConnectionExchange::post_batches() {
  for (std::size_t peer_index = 0; peer_index < outgoing_.size(); ++peer_index) {
    Batch& batch = outgoing_[peer_index];
    if (batch.events.empty()) continue;
    ConnectionExchange* const peer = peers_[peer_index];
    peer->loop_.post([peer, sender_index = index_, batch = std::exchange(batch, {})]() mutable {
      peer->handle_batch(sender_index, std::move(batch));
    });
  }
}

void ConnectionExchange::handle_batch(std::size_t sender_index, Batch batch) {
  std::string_view remaining_bytes = batch.bytes;
  for (Event& event : batch.events) {
    const std::string_view bytes = remaining_bytes.substr(0, event.byte_count);
    remaining_bytes.remove_prefix(event.byte_count);
    event.type < EventType::kInput ? handle_owner_event(sender_index, event, bytes)
                                   : handle_io_worker_event(event, bytes);
  }
}

void ConnectionExchange::handle_owner_event(std::size_t owner_index, Event& event,
                                            std::string_view bytes) {
  const std::uint64_t id = event.connection_id;
  if (event.type == EventType::kLend) {
    lent_sockets_[id] =
        std::make_unique<LentSocket>(*this, owner_index, id, std::move(*event.stream));
    return;
  }
  const auto entry = lent_sockets_.find(id);
  if (entry == lent_sockets_.end()) return;
  if (event.type == EventType::kOutput) {
    entry->second->write_output(bytes);
  } else if (event.type == EventType::kReclaim) {
    entry->second->return_socket();
  } else {
    lent_sockets_.erase(entry);
  }
}

void ConnectionExchange::handle_io_worker_event(Event& event, std::string_view bytes) {
  const auto entry = lent_connections_.find(event.connection_id);
  if (entry == lent_connections_.end()) return;
  ClientSocket& connection = *entry->second;
  if (event.type == EventType::kInput) {
    connection.handle_forwarded_input(bytes);
  } else if (event.type == EventType::kRequestReclaim) {
    connection.reclaim_socket();
  } else if (event.type == EventType::kReturn) {
    connection.adopt_socket(std::move(*event.stream));
  } else {
    connection.handler_.handle_close({ErrorCode::kUnavailable, "connection closed"});
  }
}

}  // namespace keelkv::server
