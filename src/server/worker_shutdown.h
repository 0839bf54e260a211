// Stops one worker so that its clients lose no request. See journal/graceful-stop.md.
#pragma once

#include "io/event_loop.h"
#include "server/redirection_monitor.h"

namespace keelkv::server {

class Worker;

// Each phase ends at its deadline at the latest, because the other nodes may be stopping too.
class WorkerShutdown {
 public:
  WorkerShutdown(Worker& worker, io::Task on_finished);

  RedirectionMonitor& get_redirections() { return redirections_; }

 private:
  enum class Phase : std::uint8_t {
    kHandingOver,
    kRedirecting,    // Requests get MOVED, which unlike a closed connection has a known outcome.
    kClosingActive,  // Each connection closes together with its next reply.
    kClosingIdle,
    kLingering,  // The closed clients may still read their last replies.
  };

  void advance_phase();
  void enter_phase(Phase phase, MonotonicTime now);
  // Returns whether no copy is a primary, and all that have clients know where to redirect them.
  bool hand_over_primaries() const;
  // Returns whether a site address or a cluster endpoint has clients that must learn of another.
  bool has_redirectable_clients(MonotonicTime now) const;
  // Returns whether a session has connected or sent a request after `time`.
  bool has_session_active_after(MonotonicTime time) const;

  Worker& worker_;
  io::Task on_finished_;
  io::Timer timer_;
  Phase phase_ = Phase::kHandingOver;
  MonotonicTime phase_start_time_ = MonotonicClock::now();
  MonotonicTime earliest_closing_time_ = MonotonicTime::min();
  RedirectionMonitor redirections_;
};

}  // namespace keelkv::server
