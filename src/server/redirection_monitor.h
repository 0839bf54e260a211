// Tells a stopping node whether its clients are still learning where their slots have gone. See
// journal/graceful-stop.md.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>

#include "base/clock.h"
#include "base/slot.h"

namespace keelkv::server {

class RedirectionMonitor {
 public:
  // The clients have left once none of them has needed a redirection for this long.
  static constexpr Duration kQuietDuration = 1s;
  // A client that uses a slot again this long after its redirection does not follow redirections.
  static constexpr Duration kFollowTimeout = 500ms;

  void record_redirection(std::uint64_t client_id, Slot slot, MonotonicTime now) {
    Client& client = clients_[client_id];
    Redirection& sample = client.samples[slot % client.samples.size()];
    if (sample.slot != slot) sample = {slot, now};
    client.ignores_redirections |= now - sample.time >= kFollowTimeout;
    if (!client.ignores_redirections) quiet_time_ = now + kQuietDuration;
  }

  bool is_quiet(MonotonicTime now) const { return now >= quiet_time_; }

 private:
  struct Redirection {
    std::optional<Slot> slot;
    MonotonicTime time;
  };

  struct Client {
    std::array<Redirection, 64> samples;
    bool ignores_redirections = false;
  };

  std::map<std::uint64_t, Client> clients_;
  MonotonicTime quiet_time_ = MonotonicTime::min();
};

}  // namespace keelkv::server
