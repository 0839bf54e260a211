#pragma once

#include <vector>

#include "base/result.h"
#include "base/slot.h"
#include "io/endpoint.h"
#include "resp/reply_parser.h"

namespace keelkv::client {

struct SlotOwners {
  SlotRange slots;
  // The primary comes first, and then the replicas.
  std::vector<io::Endpoint> endpoints;
};

using SlotMap = std::vector<SlotOwners>;

// Parses the reply of `server` to CLUSTER SLOTS. An empty or malformed one is kUnavailable.
Result<SlotMap> parse_slot_map(const resp::Reply& reply, const io::Endpoint& server);

}  // namespace keelkv::client
