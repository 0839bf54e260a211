#include "log/client/client_context.h"

#include <algorithm>

namespace keelkv::log {
namespace {

constexpr std::uint64_t kSharedFeedWindowBytes = 1 * kMiB;
constexpr std::uint64_t kMinFeedWindowBytes = 64 * kKiB;

}  // namespace

ClientContext::ClientContext(LogClientOptions options, Environment& environment,
                             LeaseTable& lease_table, std::uint64_t random_seed)
    : options_(std::move(options)),
      environment_(environment),
      lease_table_(lease_table),
      sender_(environment),
      random_(random_seed) {}

std::uint64_t ClientContext::generate_id() { return random_() | 1; }

Duration ClientContext::generate_delay(Duration max_delay) {
  return Duration(random_() % (max_delay.count() + 1));
}

ConnectionId ClientContext::acquire_connection(const NodeAddress& node) {
  const ConnectionId connection = environment_.connect(node);
  ++connections_[connection].user_count;
  return connection;
}

void ClientContext::release_connection(ConnectionId connection) {
  if (--connections_.at(connection).user_count > 0) return;
  connections_.erase(connection);
  environment_.disconnect(connection);
}

bool ClientContext::is_connected(ConnectionId connection) const {
  const auto iterator = connections_.find(connection);
  return iterator != connections_.end() && iterator->second.is_connected;
}

void ClientContext::set_connected(ConnectionId connection, bool is_connected) {
  const auto iterator = connections_.find(connection);
  if (iterator != connections_.end()) iterator->second.is_connected = is_connected;
}

void ClientContext::add_lease_claim(ConnectionId connection, const LeaseClaim& claim) {
  connections_.at(connection).unsent_claims.push_back(claim);
  has_unsent_claims_ = true;
}

void ClientContext::send_lease_claims() {
  if (!std::exchange(has_unsent_claims_, false)) return;
  const MonotonicTime now = environment_.get_time();
  for (auto& [id, connection] : connections_) {
    if (connection.unsent_claims.empty()) continue;
    send(id, 0, LeaseRequest{now, std::exchange(connection.unsent_claims, {})});
  }
}

std::uint64_t ClientContext::get_feed_window_bytes() const {
  return std::max(kMinFeedWindowBytes,
                  kSharedFeedWindowBytes / std::max<std::size_t>(lagging_feed_count_, 1));
}

}  // namespace keelkv::log
