// Reads the idempotency tokens of a rebuilt shard.
#pragma once

#include "backup/shard_rebuild.h"
#include "client/cluster_client.h"

namespace keelkv::backup {

// A large command can store a reply that does not fit into the record of a TOKENSET.
inline constexpr std::size_t kMaxRestoredReplyBytes = 32 * kMiB;

// The result includes the entries of a migration, which share the table.
std::vector<store::Entry*> list_archived_tokens(RebuiltShard& shard, Slot slot);

UnixMilliseconds get_restored_deadline(const store::Entry& token);

// Returns the TOKENSET that restores `token`, or nothing for the entry of a migration. It converts
// a token of format 1, and invalidates one with too large a reply.
std::optional<client::Request> make_token_request(Slot slot, const store::Entry& token);

}  // namespace keelkv::backup
