#include "server/executor/failure.h"

#include <fmt/format.h>

#include "shard/reply_gate.h"

namespace keelkv::server {

void Failure::adapt_to_endpoint() {
  if (outcome == Outcome::kUnavailable || outcome == Outcome::kBehindFailedWrite) {
    error.replace(0, error.find(' '), "UNAVAILABLE");
  } else if (outcome == Outcome::kReadOnly || (outcome == Outcome::kMoved && !slot)) {
    outcome = Outcome::kUnavailable;
    error = "UNAVAILABLE The shard has changed its primary or its slots; nothing was executed";
  }
}

void Failure::write_reply(resp::ReplyWriter& reply) const {
  reply.write_error(discards_block ? describe_discarded_block(error) : error);
}

std::string Failure::encode_reply() const {
  std::string bytes;
  resp::ReplyWriter reply(bytes);
  write_reply(reply);
  return bytes;
}

Failure make_uncertainty() { return {Outcome::kUncertain, std::string(shard::kUncertainError)}; }

std::string describe_discarded_block(std::string_view cause) {
  return fmt::format("EXECABORT Transaction discarded because of: {}", cause);
}

}  // namespace keelkv::server
