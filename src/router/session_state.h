#pragma once

#include <string>
#include <string_view>

#include "resp/request_parser.h"
#include "router/protocol.h"

namespace keelkv::router {

// Holds what an endpoint needs to continue a session after its last answered request.
struct SessionState {
  // Returns whether the request would wait for an element, and remove it.
  bool is_blocking_pop(resp::Arguments arguments) const;
  std::size_t get_memory_bytes() const {
    return ticket.size() + subscriptions.bytes.size() + block.bytes.size();
  }

  // Answers a request in place of an endpoint, with `error` unless the client's later requests
  // would then change their meaning. Returns false if the client must be disconnected.
  bool fail_request(resp::Arguments arguments, std::string_view error, std::string& output);

  std::string ticket;
  std::uint32_t flags = 0;
  Replay subscriptions;
  Replay block;  // These are MULTI and the queued commands.
};

}  // namespace keelkv::router
