#include "server/executor/idempotency_token.h"

#include <absl/strings/ascii.h>
#include <openssl/evp.h>

#include <array>
#include <map>

#include "base/check.h"
#include "base/checksum.h"
#include "base/injection.h"
#include "commands/argument_parsing.h"
#include "commands/scripting/script_header.h"
#include "commands/token_value.h"
#include "server/executor/atomic_request.h"
#include "store/effects.h"

namespace keelkv::server {

using namespace commands;

namespace {

constexpr std::int64_t kMaxPauseMs = 500;
constexpr std::size_t kMaxTokenBytes = 1024;

void visit_commands(const AtomicRequest& request, auto visit) {
  if (!request.is_block()) visit(*request.spec, request.arguments);
  for (const QueuedCommand& command : request.block) visit(*command.spec, command.arguments.get());
}

bool runs_script(const CommandSpec& spec) {
  return spec.name.starts_with("eval") || spec.name.starts_with("fcall");
}

// Before kWideScopeVersion, a token names no user, and its script may have read any key.
bool may_reveal_reply(const AtomicRequest& request, std::uint8_t version) {
  if (version >= TokenValue::kWideScopeVersion || request.token->may_use_all_keys) return true;
  bool has_script = false;
  visit_commands(request,
                 [&](const CommandSpec& spec, Arguments) { has_script |= runs_script(spec); });
  return !has_script;
}

// Clients send a script's source or its SHA-1 as they see fit, so since kScopedVersion both count
// as EVALSHA with the lowercase SHA-1. The permissions of a script's commands are checked only when
// they run, so another user must not get its reply.
std::uint64_t compute_fingerprint(const AtomicRequest& request, std::uint8_t version) {
  std::uint64_t fingerprint = request.is_block() ? 1 : 0;
  const auto add_bytes = [&](std::string_view bytes) {
    fingerprint = compute_checksum(bytes, fingerprint);
  };
  visit_commands(request, [&](const CommandSpec& spec, Arguments arguments) {
    if (is_omitted_from_token(spec, version)) return;
    fingerprint += arguments.size();
    const bool is_normalized =
        version >= TokenValue::kScopedVersion && spec.name.starts_with("eval");
    if (is_normalized) {
      add_bytes(spec.name.ends_with("_ro") ? "evalsha_ro" : "evalsha");
      add_bytes(spec.name.starts_with("evalsha") ? absl::AsciiStrToLower(std::string(arguments[1]))
                                                 : scripting::compute_sha1_hex(arguments[1]));
    } else {
      add_bytes(spec.name);
    }
    std::ranges::for_each(arguments.subspan(is_normalized ? 2 : 1), add_bytes);
    if (version >= TokenValue::kWideScopeVersion && runs_script(spec)) {
      add_bytes(request.token->user_name);
    }
  });
  return fingerprint;
}

// A script can write keys that it does not declare, and any command can leave a declared key alone.
void visit_written_keys(std::string_view effects, auto visit) {
  store::EffectReader reader(effects);
  for (store::KeyedEffect next; reader.read_next(next);) {
    if (next.form == store::KeyForm::kClient) visit(next.name);
    if (const auto* rename = std::get_if<store::effect::RenameFrom>(&next.effect))
      visit(rename->source);
  }
}

// The reply of a request that has changed nothing still depends on the keys that it would write.
TokenScope compute_declared_scope(const AtomicRequest& request) {
  TokenScope scope;
  visit_commands(request, [&](const CommandSpec& spec, Arguments arguments) {
    const KeyIndexes indexes = get_key_indexes(spec, arguments);
    // The token's hash tag is the only indication of what a script without declared keys writes.
    if (indexes.empty() && spec.may_write()) scope.add_key(request.token->name);
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      if (may_write_key(spec, position)) scope.add_key(arguments[indexes[position]]);
    }
  });
  return scope;
}

}  // namespace

TokenRequest parse_token_request(Arguments arguments) {
  TokenRequest request{.name = arguments[1]};
  if (request.name.size() > kMaxTokenBytes) {
    throw_error("ERR token of {} bytes exceeds {} bytes", request.name.size(), kMaxTokenBytes);
  }
  ArgumentReader reader(arguments, 2);
  if (reader.accept_keyword("ex", 1)) {
    request.lifetime_seconds = parse_integer_in_range(reader.read_next(), 1, kMaxTokenSeconds);
  } else if (reader.accept_keyword("nostore")) {
    request.stores_reply = false;
  }
  if (reader.accept_keyword("ifwatched", 2)) request.watched_key = reader.read_next();
  if (request.watched_key && reader.accept_keyword("pause", 2))
    request.pause_ms = parse_integer_in_range(reader.read_next(), 1, kMaxPauseMs);
  request.command = reader.get_remaining();
  return request;
}

bool is_omitted_from_token(const CommandSpec& spec, std::uint8_t version) {
  return version >= TokenValue::kWideScopeVersion && is_connection_command(spec) &&
         !spec.has_flag(kNoAuth | kAdmin);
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

store::Key open_stored_token(store::Transaction& transaction, const store::KeyName& key,
                             std::string_view name) {
  const Slot slot = key.table - store::kFirstTokenTable;
  const store::Key hashed = transaction.open_token(slot, key.name);
  if (hashed.exists()) return hashed;
  const store::Key unhashed = transaction.open_token(slot, name);
  return unhashed.get_string().starts_with(char{TokenValue::kUnhashedVersion}) ? unhashed : hashed;
}

std::optional<TokenReference> TokenReference::decode(std::string_view name) {
  if (name.size() != kNameBytes) return std::nullopt;
  ByteReader reader(name);
  TokenReference reference{std::string(reader.read_bytes(kTokenHashBytes)),
                           reader.read_fixed<Slot>()};
  return reference.slot < kSlotCount ? std::optional(std::move(reference)) : std::nullopt;
}

std::string TokenReference::encode() const {
  std::string bytes = name;
  ByteWriter(bytes).write_fixed(slot);
  return bytes;
}

IdempotencyToken::IdempotencyToken(store::Transaction& transaction, const AtomicRequest& request,
                                   resp::Protocol protocol)
    : transaction_(transaction),
      request_(request),
      key_(make_token_key(request.token->name)),
      protocol_(std::to_underlying(protocol)) {}

std::optional<TokenValue> IdempotencyToken::find_reply() const {
  const store::Key key = open_stored_token(transaction_, key_, request_.token->name);
  if (!key.exists()) return std::nullopt;
  const TokenValue value = TokenValue::decode(key.get_string());
  if (value.protocol == TokenValue::kInvalidatedProtocol) {
    throw_error(
        "ERR a repair has undone this token's write to some of its keys, or dropped its large "
        "reply; nothing was executed");
  }
  if (value.protocol != protocol_ ||
      (value.fingerprint !=
           compute_fingerprint(request_, std::max(value.version, TokenValue::kScopedVersion)) &&
       value.fingerprint != compute_fingerprint(request_, value.version))) {
    throw_error(
        "ERR token was already used with a different request or RESP version, or by another user's "
        "script");
  }
  if (!may_reveal_reply(request_, value.version)) {
    throw_error(
        "ERR this token's request was applied before the upgrade to release 0.4, and only a user "
        "with access to all keys gets its script's reply; nothing was executed");
  }
  reach_injection_point("server_token_replayed");
  return value;
}

void IdempotencyToken::store_reply(std::string_view reply, UnixMilliseconds deadline) const {
  if (!request_.token->stores_reply || reach_injection_point("bug_forget_token")) return;
  constexpr std::uint8_t version = TokenValue::kNewestVersion;
  const Slot slot = key_.table - store::kFirstTokenTable;
  store::Key key = transaction_.open_token(slot, key_.name);
  TokenScope keys;
  std::map<Slot, TokenScope> keys_of_other_slots;
  const auto add_written_key = [&](std::string_view name) {
    const Slot key_slot = get_key_slot(name);
    // A fork writes only declared keys, but renames its results from temporary names in any slot.
    if (key_slot != slot && transaction_.is_fork()) return;
    keys.add_key(name);
    if (key_slot != slot) keys_of_other_slots[key_slot].add_key(name);
  };
  visit_written_keys(transaction_.get_effects(), add_written_key);
  std::ranges::for_each(request_.remotely_written_keys, add_written_key);
  if (keys.key_hashes.empty()) keys = compute_declared_scope(request_);
  const std::string scope = keys.encode(version);
  const TokenValue value{version, protocol_, compute_fingerprint(request_, version), scope, reply};
  transaction_.set_string(key, value.encode(), deadline);
  if (keys_of_other_slots.empty()) return;
  const std::string reference_name = TokenReference{key_.name, slot}.encode();
  for (const auto& [other_slot, other_keys] : keys_of_other_slots) {
    transaction_.write_token(
        other_slot, reference_name,
        TokenValue{.version = version, .scope = other_keys.encode(version)}.encode(), deadline);
  }
}

}  // namespace keelkv::server
