// A close and a half-close both arrive as the end of the input. A client that closes after its
// timeout sends the request again, so the first copy must not execute. One that half-closes does so
// directly behind its pipeline. See journal/parked-request-of-closed-client.md.
#pragma once

#include "server/session.h"

namespace keelkv::server {

// A client counts as gone if its input ends this long after its last byte.
inline constexpr Duration kMinDepartureDelay = 100ms;

// Returns whether the session's current request has had no effect, and waits for a pause or has
// long waited for its shard. Such a wait can outlast a client's timeout.
inline bool has_parked_request(Session& session) {
  const PortExecutor& port = session.get_port_executor();
  return session.is_waiting() &&
         (port.get_pause().is_active() ||
          session.get_wait_limit().measure_wait(port.read_clock()) >= kMinDepartureDelay);
}

}  // namespace keelkv::server
