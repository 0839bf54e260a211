#include "log/client/lease_keeper.h"

namespace keelkv::log {
namespace {

constexpr Duration kUnusedConnectionTimeout = 10s;

}  // namespace

LeaseKeeper::LeaseKeeper(Duration lease_duration, Environment& environment, LeaseTable& lease_table)
    : renewal_interval_(lease_duration / kRenewalsPerLease),
      environment_(environment),
      lease_table_(lease_table),
      sender_(environment) {}

void LeaseKeeper::handle_connected(ConnectionId /*connection*/) { next_renewal_time_ = {}; }

void LeaseKeeper::handle_message(ConnectionId /*connection*/, std::string_view bytes) {
  const std::optional<Message> message = decode_message(bytes);
  if (!message) return;
  if (const auto* result = std::get_if<LeaseResult>(&message->body)) {
    lease_table_.record_grants(*result);
  }
}

MonotonicTime LeaseKeeper::poll() {
  const MonotonicTime now = environment_.get_time();
  if (now >= next_renewal_time_) {
    next_renewal_time_ = now + renewal_interval_;
    send_renewals(now);
  }
  return next_renewal_time_;
}

void LeaseKeeper::send_renewals(MonotonicTime now) {
  std::map<ConnectionId, std::vector<LeaseClaim>> claims_by_connection;
  for (const std::shared_ptr<Lease>& lease : lease_table_.list_leases()) {
    const std::optional<LeaseClaim> claim = lease->make_claim(now);
    if (!claim) continue;
    for (const NodeAddress& node : lease->get_nodes()) {
      claims_by_connection[environment_.connect(node)].push_back(*claim);
    }
  }
  for (auto& [connection, claims] : claims_by_connection) {
    sender_.send(connection, 0, LeaseRequest{now, std::move(claims)});
    last_use_times_[connection] = now;
  }
  std::erase_if(last_use_times_, [&](const auto& item) {
    const bool is_unused = now - item.second > kUnusedConnectionTimeout;
    if (is_unused) environment_.disconnect(item.first);
    return is_unused;
  });
}

}  // namespace keelkv::log
