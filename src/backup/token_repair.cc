#include "backup/token_repair.h"

#include "base/slot_tags.h"
#include "commands/token_value.h"
#include "store/keyspace_reader.h"
#include "transfer/cluster_target.h"

namespace keelkv::backup {
namespace {

using commands::TokenScope;
using commands::TokenValue;

constexpr std::size_t kRequestsPerBatch = 512;
// A large command can store a reply that does not fit into the record of a TOKENSET.
constexpr std::size_t kMaxRestoredReplyBytes = 32 * kMiB;

bool is_unexpired(const store::Key& key) {
  return key.exists() &&
         (key.get_deadline() == store::kNoDeadline || key.get_deadline() > get_unix_milliseconds());
}

// The write of such a token is part of the restored state. An expired token may have been reused.
bool has_archived_token(RebuiltShard& shard, Slot slot, std::string_view name) {
  return shard.read_database([&](store::Transaction& transaction) {
    return is_unexpired(transaction.open_token(slot, name));
  });
}

std::vector<store::Entry*> list_archived_tokens(RebuiltShard& shard, Slot slot) {
  return shard.read_database([slot](store::Transaction& transaction) {
    std::vector<store::Entry*> tokens;
    std::uint64_t cursor = 0;
    do {
      cursor =
          store::KeyspaceReader(transaction).scan_tokens(slot, cursor, kRequestsPerBatch, tokens);
    } while (cursor != 0);
    return tokens;
  });
}

}  // namespace

TokenRepair::TokenRepair(const RepairOptions& options, const std::set<std::string>& deletable_keys)
    : selector_(options.restore.selector), client_(options.cluster) {
  if (const auto tag = selector_.and_then(&KeySelector::find_tag);
      tag && !options.restore.keeps_new_keys) {
    repaired_tag_hash_ = TokenScope::compute_hash(*tag);
  }
  for (const std::string& name : deletable_keys) {
    deletable_hashes_[get_key_slot(name)].insert(TokenScope::compute_hash(name));
  }
}

Status TokenRepair::connect() {
  KEELKV_RETURN_IF_ERROR(client_.refresh_topology());
  if (selector_) return {};
  KEELKV_ASSIGN_OR_RETURN(const auto sizes, client_.execute_on_all_shards({"DBSIZE"}));
  covers_all_keys_ = std::ranges::count(sizes, 0, &resp::Reply::integer) == std::ssize(sizes);
  return find_slots_with_tokens();
}

// This saves a round trip for each slot of a new cluster.
Status TokenRepair::find_slots_with_tokens() {
  for (Slot slot = 0; slot < kSlotCount;) {
    std::vector<client::Request> scans;
    for (Slot next = slot; scans.size() < kRequestsPerBatch; ++next)
      scans.push_back({next, {"TOKENSCAN", get_slot_tag(next), "0"}});
    KEELKV_ASSIGN_OR_RETURN(const auto pages, client_.execute_idempotent(std::move(scans)));
    for (const resp::Reply& page : pages) {
      slots_with_tokens_[slot++] = page.elements.size() != 2 || page.elements[0].text != "0" ||
                                   !page.elements[1].elements.empty();
    }
  }
  return {};
}

Status TokenRepair::examine_slot(Slot slot, RebuiltShard& shard) {
  KeyHashes repaired_hashes;
  const auto add_key = [&](const store::Key& key) {
    if ((!selector_ || selector_->matches_key(key.get_name())) && is_unexpired(key)) {
      repaired_hashes.insert(TokenScope::compute_hash(key.get_name()));
    }
    return Status();
  };
  if (!covers_all_keys_) KEELKV_RETURN_IF_ERROR(shard.visit_keys(slot, add_key));
  const std::lock_guard lock(mutex_);
  repaired_hashes.merge(deletable_hashes_[slot]);
  if (repaired_hashes.empty() && !repaired_tag_hash_ && selector_) return {};
  if (slots_with_tokens_[slot])
    KEELKV_RETURN_IF_ERROR(remove_later_tokens(slot, shard, repaired_hashes));
  return restore_archived_tokens(slot, shard, repaired_hashes);
}

Status TokenRepair::remove_later_tokens(Slot slot, RebuiltShard& shard,
                                        const KeyHashes& repaired_hashes) {
  std::string cursor = "0";
  do {
    KEELKV_ASSIGN_OR_RETURN(const resp::Reply page,
                            client_.execute_on_key({"TOKENSCAN", get_slot_tag(slot), cursor}));
    if (page.elements.size() != 2) {
      return make_error(ErrorCode::kInvalidArgument, "the reply to TOKENSCAN is not a page");
    }
    cursor = page.elements[0].text;
    const std::vector<resp::Reply>& fields = page.elements[1].elements;
    for (std::size_t index = 0; index + 1 < fields.size(); index += 2) {
      const std::string& name = fields[index].text;
      if (has_archived_token(shard, slot, name)) continue;
      const Coverage coverage = compute_coverage(fields[index + 1].text, repaired_hashes);
      if (coverage == Coverage::kUnknown) {
        ++counts_.unscoped_count;
      } else if (coverage == Coverage::kAll) {
        requests_.push_back({slot, {"TOKENDEL", get_slot_tag(slot), name}});
        ++counts_.deleted_count;
      } else if (coverage == Coverage::kSome) {
        requests_.push_back({slot, {"TOKENDEL", get_slot_tag(slot), name, "INVALIDATE"}});
        ++counts_.invalidated_count;
      }
    }
  } while (cursor != "0");
  return {};
}

// If the cluster lacks an archived token, the keys that are not restored lack its write.
Status TokenRepair::restore_archived_tokens(Slot slot, RebuiltShard& shard,
                                            const KeyHashes& repaired_hashes) {
  for (const store::Entry* token : list_archived_tokens(shard, slot)) {
    TokenValue value = TokenValue::decode(token->get_string());
    if (value.version < TokenValue::kUnscopedVersion ||
        token->get_deadline() <= get_unix_milliseconds()) {
      continue;
    }
    const Coverage coverage =
        selector_ ? compute_coverage(value.scope, repaired_hashes) : Coverage::kAll;
    if (coverage < Coverage::kSome) continue;
    const bool invalidates =
        coverage == Coverage::kSome || value.reply.size() > kMaxRestoredReplyBytes;
    if (invalidates) value = {.version = value.version, .scope = value.scope};
    additions_.push_back({slot,
                          {"TOKENSET", get_slot_tag(slot), std::string(token->get_name()),
                           value.encode(), std::to_string(token->get_deadline())}});
    if (invalidates) additions_.back().command.emplace_back("NX");
  }
  // A cluster serves during a repair, so there the tokens precede their keys.
  if (!selector_ && additions_.size() < kRequestsPerBatch) return {};
  return flush_additions();
}

Status TokenRepair::flush_additions() {
  KEELKV_RETURN_IF_ERROR(client_.execute_idempotent(std::exchange(additions_, {})));
  return {};
}

TokenRepair::Coverage TokenRepair::compute_coverage(std::string_view encoded_scope,
                                                    const KeyHashes& repaired_hashes) const {
  if (covers_all_keys_) return Coverage::kAll;
  if (encoded_scope.empty()) return Coverage::kUnknown;
  const TokenScope scope = TokenScope::decode(encoded_scope);
  const auto is_repaired = [&](std::uint32_t hash) {
    return scope.tag_hash == repaired_tag_hash_ || repaired_hashes.contains(hash);
  };
  if (std::ranges::none_of(scope.key_hashes, is_repaired)) return Coverage::kNone;
  return std::ranges::all_of(scope.key_hashes, is_repaired) ? Coverage::kAll : Coverage::kSome;
}

}  // namespace keelkv::backup
