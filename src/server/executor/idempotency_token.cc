#include "server/executor/idempotency_token.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/injection.h"
#include "commands/argument_parsing.h"

namespace keelkv::server {

using namespace commands;

namespace {

constexpr std::int64_t kMaxTokenSeconds = 30 * 24 * 3600;
constexpr std::size_t kMaxTokenBytes = 1024;
constexpr char kTokenFormatVersion = 1;

}  // namespace

TokenRequest parse_token_request(Arguments arguments) {
  TokenRequest request{.name = arguments[1]};
  if (request.name.size() > kMaxTokenBytes) {
    throw_error("ERR token of {} bytes exceeds {} bytes", request.name.size(), kMaxTokenBytes);
  }
  ArgumentReader reader(arguments, 2);
  if (reader.accept_keyword("ex", 1)) {
    request.lifetime_seconds = parse_integer_in_range(reader.read_next(), 1, kMaxTokenSeconds);
  }
  request.command = reader.get_remaining();
  return request;
}

std::uint64_t extend_fingerprint(std::uint64_t fingerprint, const CommandSpec& spec,
                                 Arguments arguments) {
  fingerprint = compute_checksum(spec.name, fingerprint + arguments.size());
  for (const std::string_view argument : arguments.subspan(1)) {
    fingerprint = compute_checksum(argument, fingerprint);
  }
  return fingerprint;
}

IdempotencyToken::IdempotencyToken(store::Transaction& transaction, const TokenRequest& request,
                                   std::uint64_t fingerprint, resp::Protocol protocol)
    : transaction_(transaction), request_(request) {
  ByteWriter writer(header_);
  writer.write_byte(kTokenFormatVersion);
  writer.write_byte(std::to_underlying(protocol));
  writer.write_fixed(fingerprint);
}

std::optional<std::string_view> IdempotencyToken::find_reply() const {
  const store::Key key = open_key();
  if (!key.exists()) return std::nullopt;
  if (!key.get_string().starts_with(header_)) {
    throw_error("ERR token was already used with a different request or RESP version");
  }
  reach_injection_point("server_token_replayed");
  return key.get_string().substr(header_.size());
}

void IdempotencyToken::store_reply(std::string_view reply) const {
  if (reach_injection_point("bug_forget_token")) return;
  store::Key key = open_key();
  const std::int64_t lifetime_ms = 1000 * request_.lifetime_seconds;
  transaction_.set_string(key, std::string(header_).append(reply),
                          transaction_.get_lifetime_start(lifetime_ms) + lifetime_ms);
}

store::Key IdempotencyToken::open_key() const {
  return transaction_.open_token(get_key_slot(request_.name), request_.name);
}

}  // namespace keelkv::server
