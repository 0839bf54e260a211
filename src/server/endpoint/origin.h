// This file defines who names the requests of an endpoint's connections. See spec/outcomes.md.
#pragma once

#include <string_view>

#include "shard/origin.h"

namespace keelkv::server {

// Gives ascending stamps to the requests of many connections, and acknowledges their replies. It is
// an incarnation of an endpoint's worker, or a connection of a router.
struct Origin {
  // A resent write has been given up on the stream of `attempt`. Its acknowledgement deletes the
  // receipt of an earlier send, so that last send must not execute afterwards.
  void abandon_attempt(std::uint64_t attempt) {
    acknowledgement.abandoned_attempt = std::max(acknowledgement.abandoned_attempt, attempt);
  }

  shard::OriginId id = 0;
  std::uint64_t generation = 0;
  // Its owner advances the stamps, and the channels raise `abandoned_attempt`.
  shard::Acknowledgement acknowledgement = {};
  bool has_ended = false;  // The router's link has closed, so `acknowledgement` is final.
};

// Supplies the identities of the requests of one connection whose origin is a router.
class RequestSource {
 public:
  struct Identity {
    shard::Stamp stamp = 0;
    bool is_resend = false;  // The origin has also sent the request to another endpoint.
  };

  virtual ~RequestSource() = default;

  // Describes the connection's current request, which is the EXEC of a block.
  virtual Identity get_request_identity() const = 0;
  // A request of the connection waits for EndpointChannel::acknowledge_replies(). This is repeated
  // at each wakeup until then.
  virtual void request_acknowledgement() = 0;
  // The oldest request has blocked. Unless `resend_bytes` is empty, a resend must use them in place
  // of the client's.
  virtual void handle_blocking(std::string_view resend_bytes) = 0;
  // A shard has refused a request, because it executes no stamp at or below `floor`.
  virtual void handle_stamp_floor(shard::Stamp floor) = 0;
};

}  // namespace keelkv::server
