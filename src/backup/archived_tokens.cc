#include "backup/archived_tokens.h"

#include "base/slot_tags.h"
#include "server/executor/idempotency_token.h"
#include "store/keyspace_reader.h"

namespace keelkv::backup {

std::vector<store::Entry*> list_archived_tokens(RebuiltShard& shard, Slot slot) {
  constexpr std::size_t kScanCount = 512;
  return shard.read_database([slot](store::Transaction& transaction) {
    std::vector<store::Entry*> tokens;
    std::uint64_t cursor = 0;
    do {
      cursor = store::KeyspaceReader(transaction).scan_tokens(slot, cursor, kScanCount, tokens);
    } while (cursor != 0);
    return tokens;
  });
}

// Release 0.5.0 stored no deadline for the token of a large block with keys of several slots.
UnixMilliseconds get_restored_deadline(const store::Entry& token) {
  return token.get_deadline() != store::kNoDeadline
             ? token.get_deadline()
             : get_unix_milliseconds() + (1000 * server::kMaxTokenSeconds);
}

std::optional<client::Request> make_token_request(Slot slot, const store::Entry& token) {
  using commands::TokenValue;
  TokenValue value = TokenValue::decode(token.get_string());
  if (value.version == 0) return std::nullopt;
  std::string name(token.get_name());
  // Format 2 differs from format 1 only in its name.
  if (value.version == TokenValue::kUnhashedVersion) {
    name = server::make_token_key(name).name;
    value.version = TokenValue::kUnscopedVersion;
  }
  if (value.reply.size() > kMaxRestoredReplyBytes)
    value = {.version = value.version, .scope = value.scope};
  return client::Request{slot,
                         {"TOKENSET", get_slot_tag(slot), std::move(name), value.encode(),
                          std::to_string(get_restored_deadline(token))}};
}

}  // namespace keelkv::backup
