#include "server/worker_shutdown.h"

#include "io/lingering_sockets.h"
#include "server/client_port.h"
#include "server/endpoint/endpoint_streams.h"

namespace keelkv::server {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr Duration kHandoverTimeout = 1s;
constexpr Duration kMinRedirectionDuration = 200ms;
// By default, systemd kills a service 90 s after SIGTERM.
constexpr Duration kMaxRedirectionDuration = 60s;
// A connection that has had no request for this long closes without waiting for another.
constexpr Duration kMinIdleDuration = 200ms;

}  // namespace

WorkerShutdown::WorkerShutdown(Worker& worker, io::Task on_finished)
    : worker_(worker),
      on_finished_(std::move(on_finished)),
      timer_(worker.get_loop(), [this] { advance_phase(); }) {
  for (const auto& [index, port] : worker_.get_ports()) {
    if (shard::Shard* shard = port->find_shard()) shard->set_eligible(false);
  }
  advance_phase();
}

void WorkerShutdown::advance_phase() {
  const MonotonicTime now = MonotonicClock::now();
  const auto has_lasted = [&](Duration duration) { return now - phase_start_time_ >= duration; };
  const bool has_sessions = has_session_active_after(MonotonicTime::min());
  if (phase_ == Phase::kHandingOver && (hand_over_primaries() || has_lasted(kHandoverTimeout)))
    enter_phase(Phase::kRedirecting, now);
  // node-redis waits forever for a newly listed port that has closed. So the ports leave the site
  // views first, and then redirect the clients that still use their last slots.
  const bool awaits_watches = std::ranges::any_of(worker_.get_ports(), [](const auto& entry) {
    return entry.second->get_retirement().awaits_watches() &&
           !entry.second->get_connections().empty();
  });
  if (awaits_watches && phase_ == Phase::kRedirecting) phase_start_time_ = now;
  if (awaits_watches || (has_redirectable_clients(now) && !has_lasted(ViewUsage::kDrainDuration)))
    earliest_closing_time_ = now + ViewUsage::kDrainDuration;
  if (phase_ == Phase::kRedirecting && now >= earliest_closing_time_ &&
      (!has_sessions || has_lasted(redirections_.is_quiet(now) ? kMinRedirectionDuration
                                                               : kMaxRedirectionDuration))) {
    enter_phase(Phase::kClosingActive, now);
    for (const auto& [index, port] : worker_.get_ports()) port->close_sessions_after_next_reply();
  }
  if (phase_ == Phase::kClosingActive &&
      (!has_session_active_after(now - kMinIdleDuration) || has_lasted(kMinIdleDuration))) {
    enter_phase(Phase::kClosingIdle, now);
    for (const auto& [index, port] : worker_.get_ports()) port->close_sessions();
  }
  // The locks of an answered transaction would otherwise wait for the timers of their shards.
  const bool is_idle =
      !has_sessions && worker_.get_endpoint_streams().get_sender().get_request_count() == 0;
  if (phase_ == Phase::kClosingIdle &&
      (is_idle || has_lasted(worker_.get_node().configuration.server.write_timeout))) {
    enter_phase(Phase::kLingering, now);
  }
  if (phase_ == Phase::kLingering &&
      (io::LingeringSockets::get_instance(worker_.get_loop()).is_empty() ||
       has_lasted(io::LingeringSockets::kExitTimeout))) {
    on_finished_();
    return;
  }
  timer_.start_after(kPollInterval);
}

void WorkerShutdown::enter_phase(Phase phase, MonotonicTime now) {
  phase_ = phase;
  phase_start_time_ = now;
}

bool WorkerShutdown::hand_over_primaries() const {
  bool is_finished = true;
  for (const auto& [index, port] : worker_.get_ports()) {
    shard::Shard* const shard = port->find_shard();
    if (shard == nullptr) continue;
    shard->hand_over({});
    is_finished &= shard->get_role() != shard::Role::kPrimary &&
                   (port->get_connections().empty() || !shard->get_primary_node().empty());
  }
  return is_finished;
}

bool WorkerShutdown::has_redirectable_clients(MonotonicTime now) const {
  return std::ranges::any_of(worker_.get_ports(), [now](const auto& entry) {
    const ClientPort& port = *entry.second;
    return port.get_view_usage().get_used_view_mask(now) != 0 ||
           (port.get_successor() && !port.get_connections().empty());
  });
}

bool WorkerShutdown::has_session_active_after(MonotonicTime time) const {
  const auto is_active = [time](const auto& entry) {
    const Session& session = *entry.second;
    return std::max(session.get_info().created_at, session.get_last_request_time()) > time;
  };
  return std::ranges::any_of(worker_.get_ports(), [&](const auto& entry) {
    return std::ranges::any_of(entry.second->get_connections(), is_active);
  });
}

}  // namespace keelkv::server
