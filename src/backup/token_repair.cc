#include "backup/token_repair.h"

#include "base/slot_tags.h"
#include "commands/token_value.h"
#include "transfer/cluster_target.h"

namespace keelkv::backup {
namespace {

using commands::TokenScope;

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

}  // namespace

TokenRepair::TokenRepair(const RepairOptions& options, const std::set<std::string>& deletable_keys)
    : selector_(options.restore.selector.value()), client_(options.cluster) {
  if (const auto tag = selector_.find_tag(); tag && !options.keeps_new_keys) {
    repaired_tag_hash_ = TokenScope::compute_hash(*tag);
  }
  for (const std::string& name : deletable_keys) {
    deletable_hashes_[get_key_slot(name)].insert(TokenScope::compute_hash(name));
  }
}

Status TokenRepair::examine_slot(Slot slot, RebuiltShard& shard) {
  const std::lock_guard lock(mutex_);
  std::set<std::uint32_t> repaired_hashes = std::move(deletable_hashes_[slot]);
  KEELKV_RETURN_IF_ERROR(shard.visit_keys(slot, [&](const store::Key& key) {
    if (selector_.matches_key(key.get_name()) && is_unexpired(key)) {
      repaired_hashes.insert(TokenScope::compute_hash(key.get_name()));
    }
    return Status();
  }));
  if (repaired_hashes.empty() && !repaired_tag_hash_) return {};
  if (client_.get_primaries().empty()) {
    KEELKV_RETURN_IF_ERROR(
        client_.retry_while_unavailable([this] { return client_.refresh_topology(); }));
  }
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
      if (has_archived_token(shard, slot, fields[index].text)) continue;
      examine_token(slot, fields[index].text, fields[index + 1].text, repaired_hashes);
    }
  } while (cursor != "0");
  return {};
}

void TokenRepair::examine_token(Slot slot, const std::string& name, std::string_view encoded_scope,
                                const std::set<std::uint32_t>& repaired_hashes) {
  if (encoded_scope.empty()) {
    ++counts_.unscoped_count;
    return;
  }
  const TokenScope scope = TokenScope::decode(encoded_scope);
  const auto is_repaired = [&](std::uint32_t hash) {
    return scope.tag_hash == repaired_tag_hash_ || repaired_hashes.contains(hash);
  };
  if (std::ranges::none_of(scope.key_hashes, is_repaired)) return;
  requests_.push_back({slot, {"TOKENDEL", get_slot_tag(slot), name}});
  if (std::ranges::all_of(scope.key_hashes, is_repaired)) {
    ++counts_.deleted_count;
  } else {
    requests_.back().command.emplace_back("INVALIDATE");
    ++counts_.invalidated_count;
  }
}

}  // namespace keelkv::backup
