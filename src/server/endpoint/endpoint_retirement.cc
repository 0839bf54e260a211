#include "server/endpoint/endpoint_retirement.h"

#include "base/checksum.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

// The second round closes the connections that a load balancer with slow checks has sent meanwhile.
// Later clients have no other address, and are served.
constexpr auto kRoundDelays = std::to_array<Duration>({1s, 15s});
// A connection that has had no request for this long closes without waiting for another.
constexpr Duration kMinIdleDuration = 200ms;
// Each worker has reported its watches after the first. The second limits the wait for them.
constexpr Duration kWatchPollInterval = 20ms;
constexpr Duration kMaxWatchWaitDuration = 10s;

// Prefers the node's own site. The hash gives different nodes different successors.
std::optional<io::Endpoint> select_successor(const ClientPort& port) {
  const config::NodeConfiguration& self = port.get_node().self;
  std::map<std::pair<bool, std::uint64_t>, io::Endpoint> candidates;
  for (const control::NodeEndpoints& node : port.get_topology().endpoints) {
    const std::uint16_t port_number = node.ports.get_port(port.get_endpoint_kind());
    if (!node.is_available || port_number == 0) continue;
    candidates[{node.site != self.site, compute_checksum(self.name + '/' + node.node_name)}] = {
        node.host, port_number};
  }
  return candidates.empty() ? std::nullopt : std::optional(candidates.begin()->second);
}

}  // namespace

EndpointRetirement::EndpointRetirement(ClientPort& port, io::EventLoop& loop)
    : port_(port), watch_timer_(loop, [this] { update(MonotonicClock::now()); }) {}

void EndpointRetirement::update(MonotonicTime now) {
  const std::optional<io::Endpoint> successor =
      port_.get_topology().are_endpoints_retiring ? select_successor(port_) : std::nullopt;
  if (successor && may_redirect() && !port_.get_successor() && !try_end_watch_wait(now))
    return watch_timer_.start_after(kWatchPollInterval);
  watch_timer_.cancel();
  watch_wait_start_time_.reset();
  report_watches(false);
  port_.set_successor(may_redirect() ? successor : std::nullopt);
  if (!successor) {
    start_time_.reset();
  } else if (may_redirect()) {
    redirect_blocked_clients();
  } else if (!start_time_) {
    start_time_ = now;
    round_index_ = 0;
  }
  close_connections(now);
}

// A cluster client that learns of the successor between WATCH and MULTI sends its block there. It
// may ask any worker for the topology, so all of them begin together.
bool EndpointRetirement::try_end_watch_wait(MonotonicTime now) {
  if (!watch_wait_start_time_) watch_wait_start_time_ = now;
  report_watches(std::ranges::any_of(port_.get_connections(), [](const auto& entry) {
    return !entry.second->get_info().is_routed && !entry.second->get_watches().is_empty();
  }));
  NodeContext& node = port_.get_node();
  const Duration duration = now - *watch_wait_start_time_;
  if (node.redirection_start_time.load() < *watch_wait_start_time_ &&
      duration < (node.watching_port_count == 0 ? kWatchPollInterval : kMaxWatchWaitDuration)) {
    return false;
  }
  node.redirection_start_time = now;
  return true;
}

void EndpointRetirement::report_watches(bool has_watches) {
  if (std::exchange(has_watches_, has_watches) != has_watches)
    port_.get_node().watching_port_count += has_watches ? 1 : -1;
}

bool EndpointRetirement::may_redirect() const {
  return port_.get_endpoint_kind() == EndpointKind::kCluster &&
         port_.get_node().self.load_balancer_address.empty();
}

void EndpointRetirement::redirect_blocked_clients() const {
  for (const auto& [id, connection] : port_.get_connections()) {
    if (connection->is_blocked_on_primary()) connection->redirect_blocked_request();
  }
}

void EndpointRetirement::close_connections(MonotonicTime now) {
  const bool starts_round = start_time_ && !round_start_time_ &&
                            round_index_ < kRoundDelays.size() &&
                            now >= *start_time_ + kRoundDelays[round_index_];
  if (starts_round) {
    ++round_index_;
    round_start_time_ = now;
  } else if (!round_start_time_ || now < *round_start_time_ + kMinIdleDuration) {
    return;
  }
  for (const auto& [id, connection] : port_.get_connections()) {
    const ClientInfo& info = connection->get_info();
    if (info.is_routed || info.created_at > *round_start_time_) continue;
    if (starts_round) {
      connection->close_after_next_reply();
    } else if (!connection->has_forwarded_request() || connection->is_blocked_on_primary()) {
      connection->close_after_input();
    }
  }
  if (!starts_round) round_start_time_.reset();
}

}  // namespace keelkv::server
