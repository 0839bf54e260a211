#include "log/client/lease_keeper.h"

namespace keelkv::log {
namespace {

constexpr Duration kUnusedConnectionTimeout = 10s;
// However long the leases are, the PathMonitor needs several answers per window.
constexpr Duration kMaxRenewalInterval = 50ms;

}  // namespace

LeaseKeeper::LeaseKeeper(LeaseDurationRange durations, Environment& environment,
                         LeaseTable& lease_table)
    : environment_(environment),
      lease_table_(lease_table),
      sender_(environment),
      duration_policy_(durations, environment.get_time()),
      next_renewal_time_(environment.get_time()) {}

void LeaseKeeper::handle_connected(ConnectionId /*connection*/) {
  next_renewal_time_ = std::min(next_renewal_time_, environment_.get_time());
}

void LeaseKeeper::handle_message(ConnectionId connection, std::string_view bytes) {
  const std::optional<Message> message = decode_message(bytes);
  const auto* result = message ? std::get_if<LeaseResult>(&message->body) : nullptr;
  if (result == nullptr) return;
  lease_table_.record_grants(*result, environment_.get_time());
  // A thread that lacks CPU time is usually delayed before it sends, and not while it waits.
  path_monitor_.record_answer(connections_.at(connection).node,
                              std::max(environment_.get_time() - result->send_time, timer_delay_));
}

MonotonicTime LeaseKeeper::poll() {
  const MonotonicTime now = environment_.get_time();
  if (now < next_renewal_time_) return next_renewal_time_;
  timer_delay_ = now - next_renewal_time_;
  next_renewal_time_ = now + std::min(duration_policy_.get_renewal_interval(), kMaxRenewalInterval);
  send_renewals(now);
  if (path_monitor_.advance_window(now)) lease_table_.set_path_delays(path_monitor_.get_delays());
  return next_renewal_time_;
}

void LeaseKeeper::send_renewals(MonotonicTime now) {
  const std::vector<std::shared_ptr<Lease>> leases = lease_table_.list_leases();
  const Duration interval = next_renewal_time_ - now;
  Duration delay = timer_delay_;
  for (const std::shared_ptr<Lease>& lease : leases) {
    delay = std::max(delay, now - lease->get_majority_contact_time() - interval);
  }
  duration_policy_.record_delay(delay, now);
  lease_table_.record_renewals(now, duration_policy_.get_duration());

  std::map<ConnectionId, std::vector<LeaseClaim>> claims_by_connection;
  for (const NodeAddress& node : lease_table_.list_probed_nodes()) {
    claims_by_connection.try_emplace(use_connection(node, now));
  }
  for (const std::shared_ptr<Lease>& lease : leases) {
    lease->set_duration(duration_policy_.get_duration());
    const std::optional<LeaseClaim> claim = lease->make_claim(now);
    if (!claim) continue;
    for (const NodeAddress& node : lease->get_nodes()) {
      claims_by_connection[use_connection(node, now)].push_back(*claim);
    }
  }
  for (auto& [connection, claims] : claims_by_connection) {
    sender_.send(connection, 0, LeaseRequest{now, std::move(claims)});
  }
  std::erase_if(connections_, [&](const auto& item) {
    const bool is_unused = now - item.second.last_use_time > kUnusedConnectionTimeout;
    if (is_unused) environment_.disconnect(item.first);
    return is_unused;
  });
}

ConnectionId LeaseKeeper::use_connection(const NodeAddress& node, MonotonicTime now) {
  const ConnectionId connection = environment_.connect(node);
  connections_.try_emplace(connection, node).first->second.last_use_time = now;
  return connection;
}

}  // namespace keelkv::log
