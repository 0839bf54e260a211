// Bounds the time for which requests queue behind those of many other clients. See
// journal/overload.md.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace keelkv::server {

class Session;

// Each worker has one. It measures time in the worker's ticks, so a request pays nothing for it.
// A late tick counts as several, but only a few, so that a pause of the process is no overload.
class LoadShedder {
 public:
  // Fewer connections are taken for a bulk load, which needs backpressure instead of errors.
  static constexpr std::size_t kMinDelayedSessionCount = 32;

  explicit LoadShedder(Duration write_timeout);

  void start_tick(MonotonicTime now);
  // At each tick, call this once for each session that waits for a turn or has been woken.
  void age_requests(Session& session);
  void finish_tick();
  bool is_overloaded() const { return congested_tick_count_ >= max_burst_tick_count_; }
  // Returns whether requests have recently become overdue.
  bool is_shedding() const { return shedding_tick_count_ > 0; }

 private:
  // A request is refused after it has queued for this many ticks.
  const int max_queued_tick_count_;
  // A burst that ends within this many ticks is served whole.
  const int max_burst_tick_count_;
  MonotonicTime counted_until_;
  int elapsed_tick_count_ = 1;  // The current tick counts as this many.
  int congested_tick_count_ = 0;
  int shedding_tick_count_ = 0;  // is_shedding() holds for this many further ticks.
  std::size_t delayed_session_count_ = 0;
};

}  // namespace keelkv::server
