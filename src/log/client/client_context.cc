#include "log/client/client_context.h"

#include <algorithm>

#include "base/check.h"
#include "base/injection.h"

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

bool ClientContext::is_from_other_cluster(const LogStatus& status) const {
  return are_different_clusters(cluster_id_, status.cluster_id) &&
         !reach_injection_point("bug_ignore_cluster_id");
}

std::uint64_t ClientContext::generate_id() { return random_() | 1; }

Duration ClientContext::generate_delay(Duration max_delay) {
  return Duration(random_() % (max_delay.count() + 1));
}

ConnectionId ClientContext::acquire_connection(const NodeAddress& node) {
  const ConnectionId connection = environment_.connect(node);
  Connection& state = connections_[connection];
  ++state.user_count;
  state.is_in_local_site = node.site == options_.site;
  return connection;
}

void ClientContext::release_connection(ConnectionId connection) {
  if (--connections_.at(connection).user_count > 0) return;
  connections_.erase(connection);
  confirmation_channels_.erase(connection);
  environment_.disconnect(connection);
}

bool ClientContext::is_connected(ConnectionId connection) const {
  const auto iterator = connections_.find(connection);
  return iterator != connections_.end() && iterator->second.is_connected;
}

bool ClientContext::is_in_local_site(ConnectionId connection) const {
  const auto iterator = connections_.find(connection);
  return iterator != connections_.end() && iterator->second.is_in_local_site;
}

void ClientContext::set_connected(ConnectionId connection, bool is_connected) {
  const auto iterator = connections_.find(connection);
  if (iterator == connections_.end()) return;
  iterator->second.is_connected = is_connected;
  // A node that has restarted would accept a claim whose binding has been replaced since.
  iterator->second.unsent_claims.clear();
  const auto channel = confirmation_channels_.find(connection);
  if (channel != confirmation_channels_.end()) channel->second = {};
}

MonotonicTime ClientContext::reserve_append_time(MonotonicTime now) {
  const MonotonicTime next_append_time = last_append_time_ + options_.min_append_interval;
  if (now > last_append_time_ && now < next_append_time) return next_append_time;
  last_append_time_ = now;
  return now;
}

bool ClientContext::try_start_append(ShardId shard_id) {
  if (environment_.try_send_batch()) return true;
  if (!std::ranges::count(deferred_shards_, shard_id)) deferred_shards_.push_back(shard_id);
  return false;
}

void ClientContext::take_deferred_shards(std::vector<ShardId>& shard_ids) {
  if (deferred_shards_.empty() || !environment_.try_send_batch()) return;
  shard_ids.insert(shard_ids.end(), deferred_shards_.begin(), deferred_shards_.end());
  deferred_shards_.clear();
}

void ClientContext::add_lease_claim(ConnectionId connection, const LeaseClaim& claim) {
  connections_.at(connection).unsent_claims.push_back(claim);
  has_unsent_claims_ = true;
}

void ClientContext::request_clock_sample(ConnectionId connection) {
  connections_.at(connection).needs_clock_sample = true;
  has_unsent_claims_ = true;
}

void ClientContext::send_lease_claims() {
  if (!std::exchange(has_unsent_claims_, false)) return;
  const MonotonicTime send_time = environment_.get_time();
  const ReadRound round = close_read_round();
  for (auto& [id, connection] : connections_) {
    if (std::exchange(connection.needs_clock_sample, false)) send(id, 0, LeaseRequest{send_time});
    if (send_time == stopped_time_) connection.unsent_claims.clear();
    if (connection.unsent_claims.empty()) continue;
    send(id, 0, LeaseRequest{send_time, std::exchange(connection.unsent_claims, {}), round});
  }
}

ConfirmationChannel& ClientContext::get_confirmation_channel(ConnectionId connection) {
  KEELKV_CHECK(connections_.contains(connection), "connection {} is not acquired", connection);
  return confirmation_channels_[connection];
}

MonotonicTime ClientContext::poll_confirmation_requests(MonotonicTime now) {
  MonotonicTime deadline = MonotonicTime::max();
  for (auto& [connection, channel] : confirmation_channels_) {
    if (!channel.has_unsent_request() || !is_connected(connection)) continue;
    const MonotonicTime send_time = channel.get_next_send_time();
    // A request costs no system call if it shares a write with an append.
    if (environment_.get_queued_bytes(connection) > 0) {
      send_confirmation_request(connection, channel);
    } else if (now >= send_time) {
      if (environment_.try_send_batch()) send_confirmation_request(connection, channel);
    } else {
      deadline = std::min(deadline, send_time);
    }
  }
  return deadline;
}

void ClientContext::send_confirmation_request(ConnectionId connection,
                                              ConfirmationChannel& channel) {
  const bool keeps_round_open = reach_injection_point("bug_confirm_before_arrival");
  const ConfirmationRequest request{keeps_round_open ? read_round_ : close_read_round(),
                                    environment_.get_time()};
  channel.record_request(request);
  send(connection, 0, request);
}

std::uint64_t ClientContext::get_feed_window_bytes() const {
  return std::max(kMinFeedWindowBytes,
                  kSharedFeedWindowBytes / std::max<std::size_t>(lagging_feed_count_, 1));
}

}  // namespace keelkv::log
