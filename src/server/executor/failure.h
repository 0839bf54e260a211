#pragma once

#include <optional>
#include <string>

#include "base/slot.h"
#include "commands/outcome.h"
#include "resp/reply_writer.h"

namespace keelkv::server {

using commands::Outcome;

// Describes a request whose outcome is not kExecuted. Code decides by these fields, and never by
// the text of a reply, which a script can choose freely.
struct Failure {
  // Returns whether a write with this failure may be missing although it was valid.
  bool loses_valid_write() const { return outcome != Outcome::kRejected; }
  // Returns whether stock clients resend the request. They resend a block without its WATCH.
  bool is_retried() const {
    return !discards_block && (outcome == Outcome::kMoved || outcome == Outcome::kUnavailable ||
                               outcome == Outcome::kBehindFailedWrite);
  }
  // Replaces an error after which stock clients resend a whole pipeline. Only the redirection of an
  // endpoint that is retiring stays, which has `slot`.
  void adapt_to_endpoint();
  void write_reply(resp::ReplyWriter& reply) const;
  std::string encode_reply() const;

  Outcome outcome = Outcome::kRejected;
  std::string error;              // This starts with the error code.
  std::optional<Slot> slot = {};  // The node that redirects the request sets this.
  bool discards_block = false;    // The reply is an EXECABORT that names `error` as its cause.
  bool repeats_earlier_failure = false;  // The request only publishes behind a failed write.
};

inline Failure make_rejection(std::string_view error) {
  return {Outcome::kRejected, std::string(error)};
}
inline Failure make_unavailability(std::string_view cause) {
  return {Outcome::kUnavailable, "CLUSTERDOWN " + std::string(cause)};
}
Failure make_uncertainty();

// Returns the error of an EXEC that executed nothing.
std::string describe_discarded_block(std::string_view cause);

}  // namespace keelkv::server
