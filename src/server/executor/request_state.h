// This file defines the state machine of one client's current request.
// docs/contributors/architecture.md lists the bound of each state's duration.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/clock.h"

namespace keelkv::server {

enum class RequestState : std::uint8_t {
  kIdle,         // Every request so far has its reply in the gate.
  kExecuting,    // The worker is running the request. No callback of the event loop ends here.
  kWaiting,      // It has had no effect, and its owner submits it again after a wakeup.
  kAuthorizing,  // It has had no effect, and awaits a confirmation or the end of a delay.
  kRunning,      // It is too slow for the worker, and runs on another thread.
  kBlocked,      // It is a command such as BLPOP, and is executed again when a key changes.
  kDelegated,    // Its handler has passed it to another component, which supplies the reply.
};

constexpr bool is_valid_transition(RequestState from, RequestState to) {
  using enum RequestState;
  switch (from) {
    case kExecuting:
      return to != kExecuting;
    case kAuthorizing:
      return to == kWaiting;
    case kWaiting:
      return to == kExecuting || to == kBlocked;
    case kBlocked:
      return to == kExecuting || to == kIdle;
    default:
      return to == kExecuting;
  }
}

class RequestStateMachine {
 public:
  RequestState get_state() const { return state_; }
  bool is_in(RequestState state) const { return state_ == state; }

  void enter_state(RequestState state) {
    KEELKV_CHECK(is_valid_transition(state_, state), "request state {} cannot follow state {}",
                 std::to_underlying(state), std::to_underlying(state_));
    state_ = state;
  }

 private:
  RequestState state_ = RequestState::kIdle;
};

// Limits the total time for which a request waits, whatever its causes and however they alternate.
class WaitLimit {
 public:
  // The limit is this multiple of write_timeout, because a key stays locked for a whole large
  // write.
  static constexpr int kWriteTimeoutFactor = 20;

  // Returns false once `timeout` has passed since the first call for the current request.
  bool try_wait(MonotonicTime now, Duration timeout) {
    if (!start_time_) start_time_ = now;
    has_expired_ = now - *start_time_ >= timeout;
    return !has_expired_;
  }

  Duration measure_wait(MonotonicTime now) const { return now - start_time_.value_or(now); }

  // An expired limit also applies to the following requests, which have been waiting behind this
  // one. Otherwise each request of a pipeline would wait for the whole timeout in turn.
  void finish_request() {
    if (!has_expired_) start_time_.reset();
  }

  // So does the expiry of the shorter wait for backlog space.
  void expire_backlog_wait() { has_backlog_wait_expired_ = true; }
  bool has_backlog_wait_expired() const { return has_backlog_wait_expired_; }

  // LoadShedder uses these. The first returns the ticks since reset(), of which its first call
  // counts as one.
  int count_queued_tick(int elapsed_count) {
    return queued_tick_count_ += queued_tick_count_ == 0 ? 1 : elapsed_count;
  }
  // Returns whether the requests have queued for several ticks, or the current one has waited since
  // before `time`.
  bool was_delayed_before(MonotonicTime time) const {
    return queued_tick_count_ > 1 || (start_time_ && *start_time_ < time);
  }
  void mark_overdue() { is_overdue_ = true; }
  bool is_overdue() const { return is_overdue_; }

  // This runs for every request. Copying a temporary would stall on its narrower stores.
  void reset() {
    start_time_.reset();
    queued_tick_count_ = 0;
    has_expired_ = is_overdue_ = has_backlog_wait_expired_ = false;
  }

 private:
  std::optional<MonotonicTime> start_time_;
  int queued_tick_count_ = 0;
  bool has_expired_ = false;
  bool is_overdue_ = false;
  bool has_backlog_wait_expired_ = false;
};

}  // namespace keelkv::server
