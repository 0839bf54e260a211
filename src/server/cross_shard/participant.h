// Holds what the participant of transactions across shards keeps outside the log, for one port.
// Performs no I/O. Not thread-safe.
#pragma once

#include <map>
#include <string>

#include "server/cross_shard/hot_key_counter.h"

namespace keelkv::server {
class PortExecutor;
}

namespace keelkv::server::cross_shard {

class Participant {
 public:
  explicit Participant(PortExecutor& port) : port_(port) {}

  HotKeyCounter& get_hot_keys() { return hot_keys_; }

  // Call this after a new lock, and when the copy may have become the primary.
  void start_timer();
  MonotonicTime get_next_deadline() const { return next_check_time_; }
  // Asks the homes about the locks that their fronts have not released in time.
  void resolve_old_locks(MonotonicTime now);
  // Returns for how long this primary has known its oldest lock, to within the timer's interval.
  Duration get_oldest_lock_age(MonotonicTime now) const;

 private:
  struct LockTimes {
    MonotonicTime first_seen_time;
    MonotonicTime next_resolve_time;
  };

  PortExecutor& port_;
  HotKeyCounter hot_keys_;
  MonotonicTime next_check_time_ = MonotonicTime::max();
  std::map<std::string, LockTimes, std::less<>> times_by_lock_name_;
};

}  // namespace keelkv::server::cross_shard
