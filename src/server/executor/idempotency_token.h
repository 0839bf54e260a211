// Tokens make a command or a MULTI block safe to send again (docs/contributors/formats/tokens.md).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "commands/command_spec.h"
#include "store/key_name.h"
#include "store/transaction.h"

namespace keelkv::server {

// The arguments of IDEMPOTENT.
struct TokenRequest {
  static constexpr std::int64_t kDefaultLifetimeSeconds = 600;

  std::string_view name;
  std::int64_t lifetime_seconds = kDefaultLifetimeSeconds;
  commands::Arguments command;  // Empty inside MULTI.
};

// Throws CommandError.
TokenRequest parse_token_request(commands::Arguments arguments);

std::uint64_t extend_fingerprint(std::uint64_t fingerprint, const commands::CommandSpec& spec,
                                 commands::Arguments arguments);

// Returns the key of a token, whose name is a hash of `token`. Version 1 used `token` itself.
store::KeyName make_token_key(std::string_view token);

// A token within one transaction. Its value is a version byte, the RESP version, the fingerprint of
// the request, and the reply.
class IdempotencyToken {
 public:
  IdempotencyToken(store::Transaction& transaction, const TokenRequest& request,
                   std::uint64_t fingerprint, resp::Protocol protocol);

  // Returns the reply of the first execution, if there was one. Throws if its request differed.
  std::optional<std::string_view> find_reply() const;
  void store_reply(std::string_view reply) const;

 private:
  store::Key open_key(std::string_view name) const;

  store::Transaction& transaction_;
  const TokenRequest& request_;
  const store::KeyName key_;
  std::string header_;
};

}  // namespace keelkv::server
