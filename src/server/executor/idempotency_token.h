// Tokens make a command or a MULTI block safe to send again (docs/contributors/formats/tokens.md).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "commands/command_spec.h"
#include "commands/token_value.h"
#include "store/key_name.h"
#include "store/transaction.h"

namespace keelkv::server {

inline constexpr std::int64_t kMaxTokenSeconds = 30 * 24 * 3600;

struct AtomicRequest;

inline constexpr std::size_t kTokenHashBytes = 16;

// Represents the arguments of IDEMPOTENT.
struct TokenRequest {
  static constexpr std::int64_t kDefaultLifetimeSeconds = 600;

  std::string_view name;
  std::int64_t lifetime_seconds = kDefaultLifetimeSeconds;
  // If false, the request is refused once the token is used, but does not use the token itself.
  bool stores_reply = true;
  // If this is set, the request executes only while WatchSet::is_key_unchanged() holds for it.
  std::optional<std::string_view> watched_key = {};
  // If `watched_key` refuses the request, other writes to its slot wait this long for a repetition.
  std::int64_t pause_ms = 0;
  std::string_view user_name = {};
  bool may_use_all_keys = true;  // See User::may_use_all_keys().
  commands::Arguments command;   // This is empty inside MULTI.
};

// Throws CommandError.
TokenRequest parse_token_request(commands::Arguments arguments);

// Returns whether a token of `version` leaves `spec` out of its fingerprint and its reply. Such a
// command concerns only its connection, so a gateway does not forward it, and a resend executes it.
bool is_omitted_from_token(const commands::CommandSpec& spec, std::uint8_t version);

// Returns the key of a token, whose name is a hash of `token`. Version 1 used `token` itself.
store::KeyName make_token_key(std::string_view token);

// Opens the token `name`, whose make_token_key() is `key`. The result may refer to either argument.
store::Key open_stored_token(store::Transaction& transaction, const store::KeyName& key,
                             std::string_view name);

// A script can write keys of other slots than its token's. Each such slot gets a reference to the
// token, so that a repair of that slot finds it. Its name is that of the token and the token's
// slot.
struct TokenReference {
  static constexpr std::size_t kNameBytes = kTokenHashBytes + sizeof(Slot);

  // Returns nothing if `name` is not that of a reference.
  static std::optional<TokenReference> decode(std::string_view name);
  std::string encode() const;

  std::string name;
  Slot slot = 0;
};

// Represents the token of `request` within one transaction.
class IdempotencyToken {
 public:
  IdempotencyToken(store::Transaction& transaction, const AtomicRequest& request,
                   resp::Protocol protocol);

  // Returns what the first execution stored, if there was one. Throws if its request differed.
  std::optional<commands::TokenValue> find_reply() const;
  void store_reply(std::string_view reply, UnixMilliseconds deadline) const;

 private:
  store::Transaction& transaction_;
  const AtomicRequest& request_;
  const store::KeyName key_;
  const std::uint8_t protocol_;
};

}  // namespace keelkv::server
