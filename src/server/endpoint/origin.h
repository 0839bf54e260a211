// This file defines who names the requests of an endpoint's connections. See spec/outcomes.md.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace keelkv::server {

// Gives ascending stamps to the requests of many connections, and acknowledges their replies. It is
// an incarnation of an endpoint worker, or a router. Stamps are nanoseconds of the Unix time, or
// slightly above.
struct Origin {
  std::uint64_t id = 0;  // It is random, and not 0.
  std::uint64_t generation = 0;
  // The origin has the replies of all requests with a stamp below `first_pending_stamp`, except for
  // those of `older_pending_stamps`, which ascend. It will send none of the others again.
  std::uint64_t first_pending_stamp = 0;
  std::vector<std::uint64_t> older_pending_stamps = {};
};

// Supplies the identities of the requests of one connection whose origin is a router.
class RequestSource {
 public:
  struct Identity {
    std::uint64_t stamp = 0;
    bool is_resend = false;  // The origin has also sent the request to another endpoint.
  };

  virtual ~RequestSource() = default;

  // Describes the connection's current request, which is the EXEC of a block.
  virtual Identity get_request_identity() const = 0;
  // The connection's next write waits for EndpointChannel::acknowledge_replies().
  virtual void request_acknowledgement() = 0;
  // The oldest request has blocked. Unless `resend_bytes` is empty, a resend must use them in place
  // of the client's.
  virtual void handle_blocking(std::string_view resend_bytes) = 0;
  // A shard has refused a request, because it executes no stamp at or below `floor`.
  virtual void handle_stamp_floor(std::uint64_t floor) = 0;
};

}  // namespace keelkv::server
