#pragma once

#include <cstdint>

namespace keelkv {

// Tells a Pub/Sub message from those that its worker has published later, so that a router's
// subscriber gets none twice from two endpoints. Messages that are sent together share one.
struct MessageId {
  std::uint64_t source = 0;    // It is random for each incarnation of a worker, or 0 if unknown.
  std::uint64_t sequence = 0;  // It ascends, from 1.
};

}  // namespace keelkv
