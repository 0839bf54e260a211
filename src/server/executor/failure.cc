#include "server/executor/failure.h"

#include <fmt/format.h>

#include "shard/reply_gate.h"

namespace keelkv::server {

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
