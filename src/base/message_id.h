#pragma once

#include <cstdint>

namespace keelkv {

// Tells a Pub/Sub message from those that its worker has published later, so that a router's
// subscriber gets none twice from two endpoints. Messages that are sent together share one.
struct MessageId {
  std::uint64_t source = 0;    // It is random for each incarnation of a worker, or 0 if unknown.
  std::uint64_t sequence = 0;  // It ascends, from 1.
};

// Names the router's client that has published a message, and the router's path.
struct MessagePublisher {
  std::uint64_t id = 0;  // It is 0 for any other client.
  std::uint64_t generation = 0;
};

}  // namespace keelkv
