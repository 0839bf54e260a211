#include "server/forwarding/logged_reply.h"

#include <algorithm>
#include <utility>

#include "server/forwarding/untyped_reply.h"

namespace keelkv::server {
namespace {

// No RESP reply starts with one of these bytes.
constexpr char kErrorTag = 0;
constexpr char kDiscardedBlockTag = 1;
constexpr std::size_t kHeaderBytes = 2;

}  // namespace

std::string encode_logged_error(std::string_view reply, const Failure* failure) {
  const Outcome outcome = failure == nullptr ? Outcome::kExecuted : failure->outcome;
  std::string bytes{failure != nullptr && failure->discards_block ? kDiscardedBlockTag : kErrorTag,
                    static_cast<char>(std::to_underlying(outcome))};
  bytes += reply;
  return bytes;
}

LoggedReply decode_logged_reply(std::string_view bytes) {
  if (bytes.size() <= kHeaderBytes || (bytes[0] != kErrorTag && bytes[0] != kDiscardedBlockTag))
    return {bytes, guess_failure(bytes)};
  const std::string_view reply = bytes.substr(kHeaderBytes);
  const auto outcome = static_cast<Outcome>(bytes[1]);
  if (outcome == Outcome::kExecuted || outcome == Outcome::kRejected) return {reply};
  std::string_view error = reply.substr(1, reply.find('\r') - 1);
  const bool discards_block = bytes[0] == kDiscardedBlockTag;
  if (discards_block)
    error.remove_prefix(std::min(describe_discarded_block({}).size(), error.size()));
  return {
      reply,
      Failure{.outcome = outcome, .error = std::string(error), .discards_block = discards_block}};
}

}  // namespace keelkv::server
