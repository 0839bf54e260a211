#include "server/executor/idempotency_token.h"

#include <openssl/evp.h>

#include <array>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/injection.h"
#include "commands/argument_parsing.h"

namespace keelkv::server {

using namespace commands;

namespace {

constexpr std::int64_t kMaxTokenSeconds = 30 * 24 * 3600;
constexpr std::size_t kMaxTokenBytes = 1024;
constexpr char kUnhashedTokenFormatVersion = 1;
constexpr char kTokenFormatVersion = 2;
constexpr std::size_t kTokenHashBytes = 16;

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

// The hash is cryptographic, so that no user can construct a collision with another's token.
store::KeyName make_token_key(std::string_view token) {
  // Fetching the algorithm for each call would take longer than the hash.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash;
  KEELKV_CHECK(EVP_Digest(token.data(), token.size(), hash.data(), nullptr, algorithm, nullptr) ==
               1);
  return {static_cast<store::TableId>(store::kFirstTokenTable + get_key_slot(token)),
          std::string(hash.begin(), hash.begin() + kTokenHashBytes)};
}

IdempotencyToken::IdempotencyToken(store::Transaction& transaction, const TokenRequest& request,
                                   std::uint64_t fingerprint, resp::Protocol protocol)
    : transaction_(transaction), request_(request), key_(make_token_key(request.name)) {
  ByteWriter writer(header_);
  writer.write_byte(kTokenFormatVersion);
  writer.write_byte(std::to_underlying(protocol));
  writer.write_fixed(fingerprint);
}

std::optional<std::string_view> IdempotencyToken::find_reply() const {
  store::Key key = open_key(key_.name);
  if (!key.exists()) {
    key = open_key(request_.name);
    if (!key.exists() || !key.get_string().starts_with(kUnhashedTokenFormatVersion)) {
      return std::nullopt;
    }
  }
  if (!key.get_string().substr(1).starts_with(std::string_view(header_).substr(1))) {
    throw_error("ERR token was already used with a different request or RESP version");
  }
  reach_injection_point("server_token_replayed");
  return key.get_string().substr(header_.size());
}

void IdempotencyToken::store_reply(std::string_view reply) const {
  if (reach_injection_point("bug_forget_token")) return;
  store::Key key = open_key(key_.name);
  const std::int64_t lifetime_ms = 1000 * request_.lifetime_seconds;
  transaction_.set_string(key, std::string(header_).append(reply),
                          transaction_.get_lifetime_start(lifetime_ms) + lifetime_ms);
}

store::Key IdempotencyToken::open_key(std::string_view name) const {
  return transaction_.open_token(key_.table - store::kFirstTokenTable, name);
}

}  // namespace keelkv::server
