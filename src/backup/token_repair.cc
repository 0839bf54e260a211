#include "backup/token_repair.h"

#include <set>

#include "backup/archived_tokens.h"
#include "base/checksum.h"
#include "base/slot_tags.h"
#include "server/executor/idempotency_token.h"

namespace keelkv::backup {
namespace {

using commands::TokenScope;
using commands::TokenValue;

constexpr std::size_t kRequestsPerBatch = 512;

constexpr std::size_t kFieldsPerToken = 4;

std::optional<TokenScope> decode_scope(std::string_view bytes, std::uint8_t version) {
  return bytes.empty() ? std::nullopt : std::optional(TokenScope::decode(bytes, version));
}

client::Request make_scan_request(Slot slot, std::string cursor) {
  return {slot, {"TOKENSCAN", get_slot_tag(slot), std::move(cursor), "DETAILS"}};
}

client::Command make_expired_token_command(Slot slot) {
  return {"TOKENSET",
          get_slot_tag(slot),
          std::string(server::kTokenHashBytes, '0'),
          TokenValue().encode(),
          "1",
          "NX"};
}

// In format 1, the name is the token itself.
std::optional<server::TokenReference> find_reference(std::string_view name, std::uint8_t version) {
  return version >= TokenValue::kWideScopeVersion ? server::TokenReference::decode(name)
                                                  : std::nullopt;
}

// Returns whether the page has tokens, or is not the last.
bool has_tokens(const resp::Reply& page) {
  return page.elements.size() != 2 || page.elements[0].text != "0" ||
         !page.elements[1].elements.empty();
}

}  // namespace

// A 32-bit hash is compared only within its slot.
std::uint64_t TokenRepair::KeyHashes::qualify_hash(Slot slot, std::uint64_t hash) {
  return hash >> 32 == 0 ? std::uint64_t{slot} << 32 | hash : hash;
}

void TokenRepair::KeyHashes::add_key(std::string_view name) {
  for (const std::uint8_t version : {TokenValue::kScopedVersion, TokenValue::kWideScopeVersion}) {
    hashes_.insert(qualify_hash(get_key_slot(name), TokenScope::compute_hash(name, version)));
  }
}

void TokenRepair::KeyHashes::remove_key(std::string_view name) {
  for (const std::uint8_t version : {TokenValue::kScopedVersion, TokenValue::kWideScopeVersion}) {
    hashes_.erase(qualify_hash(get_key_slot(name), TokenScope::compute_hash(name, version)));
  }
}

bool TokenRepair::KeyHashes::has_key(std::string_view name, std::uint8_t version) const {
  return hashes_.contains(
      qualify_hash(get_key_slot(name), TokenScope::compute_hash(name, version)));
}

TokenRepair::TokenRepair(const RepairOptions& options)
    : selector_(options.restore.selector.value()),
      selected_tag_(selector_.find_tag()),
      has_pattern_(!selected_tag_ && !selector_.find_key()),
      client_(options.cluster) {}

Status TokenRepair::connect() {
  KEELKV_RETURN_IF_ERROR(client_.refresh_topology());
  KEELKV_RETURN_IF_ERROR(fence_earlier_runs());
  return find_slots_with_tokens();
}

// A late request of a killed run would otherwise change a token after this run has examined it.
Status TokenRepair::fence_earlier_runs() {
  std::set<io::Endpoint> primaries;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (!selector_.get_slots()[slot] || !primaries.insert(client_.get_primaries()[slot]).second)
      continue;
    client::Command command = make_expired_token_command(slot);
    command.emplace_back("FENCE");
    // TOKENSET stores no expired token. Other errors, such as NOPERM, must not fail a restore that
    // has no token to write.
    const Result<resp::Reply> reply = client_.execute_on_key(std::move(command));
    if (!reply && reply.error().code == ErrorCode::kUnavailable)
      return std::unexpected(reply.error());
  }
  return {};
}

// This saves a round trip for each slot without tokens.
Status TokenRepair::find_slots_with_tokens() {
  const SlotSet& slots = selector_.get_slots();
  for (Slot slot = 0; slot < kSlotCount;) {
    std::vector<client::Request> scans;
    for (; slot < kSlotCount && scans.size() < kRequestsPerBatch; ++slot) {
      if (slots[slot]) scans.push_back(make_scan_request(slot, "0"));
    }
    KEELKV_ASSIGN_OR_RETURN(const auto pages, client_.execute_idempotent(scans));
    for (std::size_t index = 0; index < scans.size(); ++index) {
      slots_with_tokens_[scans[index].slot] = has_tokens(pages[index]);
    }
  }
  return {};
}

// Continues each of `scans` to the end of its slot.
Status TokenRepair::visit_tokens(std::vector<client::Request> scans,
                                 const std::function<void(Token)>& visit) {
  while (!scans.empty()) {
    const auto batch_begin =
        scans.end() - std::min<std::ptrdiff_t>(std::ssize(scans), kRequestsPerBatch);
    const std::vector<client::Request> batch(batch_begin, scans.end());
    scans.erase(batch_begin, scans.end());
    KEELKV_ASSIGN_OR_RETURN(const auto pages, client_.execute_idempotent(batch));
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const resp::Reply& page = pages[index];
      const Slot slot = batch[index].slot;
      if (page.elements.size() != 2 || page.elements[1].elements.size() % kFieldsPerToken != 0) {
        return make_error(ErrorCode::kInvalidArgument, "the reply to TOKENSCAN is not a page");
      }
      if (page.elements[0].text != "0")
        scans.push_back(make_scan_request(slot, page.elements[0].text));
      for (std::span fields = page.elements[1].elements; !fields.empty();
           fields = fields.subspan(kFieldsPerToken)) {
        const auto version = static_cast<std::uint8_t>(fields[2].integer);
        // The entries of a migration share the table.
        if (version == 0) continue;
        visit({slot, fields[0].text, version, fields[3].integer,
               decode_scope(fields[1].text, version)});
      }
    }
  }
  return {};
}

// The request that an import or restore has fenced may still arrive, so this token has to stay.
bool TokenRepair::is_fence_token(const Token& token) {
  return token.scope && std::ranges::equal(token.scope->key_hashes,
                                           std::array{TokenScope::compute_hash(
                                               client::make_fence_key(token.slot), token.version)});
}

void TokenRepair::add_selected_key(std::string_view name) {
  const std::lock_guard lock(mutex_);
  selected_keys_.add_key(name);
  slots_with_selected_keys_.set(get_key_slot(name));
}

void TokenRepair::add_logged_token(std::string_view name, UnixMilliseconds deadline) {
  const std::lock_guard lock(mutex_);
  if (deadline >= min_live_deadline_) logged_token_hashes_.insert(compute_checksum(name, deadline));
}

bool TokenRepair::has_unresolved_keys() {
  const std::lock_guard lock(mutex_);
  return !unresolved_keys_.is_empty();
}

void TokenRepair::resolve_key(std::string_view name) {
  const std::lock_guard lock(mutex_);
  unresolved_keys_.remove_key(name);
}

void TokenRepair::add_own_token(std::string_view token) {
  const std::lock_guard lock(mutex_);
  own_token_names_.insert(server::make_token_key(token).name);
}

void TokenRepair::add_overwritten_key(std::string_view name) {
  const std::lock_guard lock(mutex_);
  slots_with_overwritten_keys_.set(get_key_slot(name));
  overwritten_keys_.add_key(name);
}

bool TokenRepair::is_overwritten(std::string_view name) {
  const std::lock_guard lock(mutex_);
  return overwritten_keys_.has_key(name, TokenValue::kWideScopeVersion);
}

void TokenRepair::add_surviving_key(std::string_view name) {
  const std::lock_guard lock(mutex_);
  if (is_key_of_later_token(name)) surviving_keys_.add_key(name);
}

bool TokenRepair::is_key_of_later_token(std::string_view name) const {
  return keys_of_later_tokens_.has_key(name, TokenValue::kScopedVersion) ||
         keys_of_later_tokens_.has_key(name, TokenValue::kWideScopeVersion);
}

Status TokenRepair::examine_slots(const SlotSet& slots, RebuiltShard& shard) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slots[slot]) KEELKV_RETURN_IF_ERROR(examine_slot(slot, shard));
  }
  return {};
}

Status TokenRepair::examine_slot(Slot slot, RebuiltShard& shard) {
  KEELKV_RETURN_IF_ERROR(shard.visit_keys(slot, [&](const store::Key& key) {
    if (selector_.matches_key(key.get_name())) add_selected_key(key.get_name());
    return Status();
  }));
  const std::lock_guard lock(mutex_);
  Deadlines deadlines;
  if (selected_tag_ || slots_with_tokens_[slot]) {
    KEELKV_RETURN_IF_ERROR(visit_tokens({make_scan_request(slot, "0")}, [&](Token token) {
      deadlines[token.name] = token.deadline;
      examine_token(std::move(token), shard);
    }));
  }
  if (!selected_tag_ && !slots_with_selected_keys_[slot]) return {};
  return restore_archived_tokens(slot, shard, deadlines);
}

void TokenRepair::mark_examined(const Token& token) {
  examined_tokens_.insert(compute_checksum(token.name, token.deadline));
  if (const auto reference = find_reference(token.name, token.version))
    examined_tokens_.insert(compute_checksum(reference->name, token.deadline));
}

void TokenRepair::add_if_unarchived(Token token) {
  if (!has_pattern_ || !token.scope || own_token_names_.contains(token.name) ||
      logged_token_hashes_.contains(compute_checksum(token.name, token.deadline)))
    return;
  for (const std::uint64_t hash : token.scope->key_hashes) unresolved_keys_.add_hash(token, hash);
  unarchived_tokens_.push_back(std::move(token));
}

void TokenRepair::examine_token(Token token, RebuiltShard& shard) {
  if (is_fence_token(token)) return;
  const Coverage coverage = compute_coverage(token);
  if (coverage != Coverage::kNone) mark_examined(token);
  const bool is_archived = shard.read_database([&](store::Transaction& transaction) {
    const store::Key key = transaction.open_token(token.slot, token.name);
    return key.exists() && key.get_deadline() == token.deadline;
  });
  if (is_archived) return;
  if (coverage == Coverage::kNone) return add_if_unarchived(std::move(token));
  if (coverage == Coverage::kUnknown) {
    ++counts_.unscoped_count;
    return;
  }
  if (token.scope) {
    for (const std::uint64_t hash : token.scope->key_hashes)
      keys_of_later_tokens_.add_hash(token, hash);
  }
  later_tokens_.push_back(std::move(token));
}

// If the cluster lacks an archived token, the keys that are not restored lack its write. The
// cluster ignores a token that has expired, which this machine's clock must not decide.
Status TokenRepair::restore_archived_tokens(Slot slot, RebuiltShard& shard,
                                            const Deadlines& deadlines) {
  for (const store::Entry* entry : list_archived_tokens(shard, slot)) {
    TokenValue value = TokenValue::decode(entry->get_string());
    if (value.version < TokenValue::kUnscopedVersion) continue;
    const Token token{slot, std::string(entry->get_name()), value.version,
                      get_restored_deadline(*entry), decode_scope(value.scope, value.version)};
    const Coverage coverage = compute_coverage(token);
    if (coverage < Coverage::kSome) continue;
    mark_examined(token);
    const bool invalidates =
        coverage == Coverage::kSome || value.reply.size() > kMaxRestoredReplyBytes;
    if (invalidates) value = {.version = value.version, .scope = value.scope};
    requests_.push_back({slot,
                         {"TOKENSET", get_slot_tag(slot), token.name, value.encode(),
                          std::to_string(token.deadline)}});
    client::Command& command = requests_.back().command;
    command.emplace_back(invalidates ? "NX" : "IFDEADLINE");
    if (invalidates) {
      retained_name_hashes_.insert(compute_checksum(token.name));
    } else {
      command.push_back(
          std::to_string(deadlines.contains(token.name) ? deadlines.at(token.name) : 0));
    }
    // The token's own slot may not be selected. If it is, it overwrites this invalidated token.
    if (const auto reference = find_reference(token.name, token.version)) {
      retained_name_hashes_.insert(compute_checksum(reference->name));
      // With the reference's partial scope, a later repair of only those keys would delete it.
      const std::string empty_scope = TokenScope().encode(token.version);
      const TokenValue placeholder{.version = token.version, .scope = empty_scope};
      requests_.push_back({reference->slot,
                           {"TOKENSET", get_slot_tag(reference->slot), reference->name,
                            placeholder.encode(), std::to_string(token.deadline), "NX"}});
    }
  }
  // The scan of a later slot has to see what a reference has stored there.
  return flush_requests();
}

Status TokenRepair::invalidate_undone_tokens() {
  const std::lock_guard lock(mutex_);
  for (const Token& token : later_tokens_) {
    if (compute_coverage(token) != Coverage::kNone)
      KEELKV_RETURN_IF_ERROR(remove_token(token, /*invalidates=*/true));
  }
  return flush_requests();
}

Status TokenRepair::finish() {
  const std::lock_guard lock(mutex_);
  for (const Token& token : unarchived_tokens_) {
    const auto is_unresolved = [&](std::uint64_t hash) {
      return unresolved_keys_.has_hash(token, hash);
    };
    if (!token.scope || std::ranges::none_of(token.scope->key_hashes, is_unresolved)) continue;
    mark_examined(token);
    ++counts_.invalidated_count;
    KEELKV_RETURN_IF_ERROR(remove_token(token, /*invalidates=*/true));
  }
  KEELKV_RETURN_IF_ERROR(invalidate_concurrent_tokens());
  for (const Token& token : later_tokens_) {
    const Coverage coverage = compute_coverage(token);
    if (coverage == Coverage::kNone) continue;
    const bool is_obsolete =
        coverage == Coverage::kAll && !retained_name_hashes_.contains(compute_checksum(token.name));
    const bool is_deleted = is_obsolete && !find_reference(token.name, token.version);
    ++(is_deleted ? counts_.deleted_count : counts_.invalidated_count);
    if (is_obsolete) KEELKV_RETURN_IF_ERROR(remove_token(token, /*invalidates=*/false));
  }
  return flush_requests();
}

// A write during the repair may have preceded or followed the replacement of its key.
Status TokenRepair::invalidate_concurrent_tokens() {
  std::vector<Token> tokens;
  const auto collect_token = [&](Token token) {
    const auto is_overwritten_hash = [&](std::uint64_t hash) {
      return overwritten_keys_.has_hash(token, hash);
    };
    if (token.scope && std::ranges::any_of(token.scope->key_hashes, is_overwritten_hash) &&
        !examined_tokens_.contains(compute_checksum(token.name, token.deadline)) &&
        !is_fence_token(token) && !own_token_names_.contains(token.name)) {
      tokens.push_back(std::move(token));
    }
  };
  std::vector<client::Request> scans;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slots_with_overwritten_keys_[slot]) scans.push_back(make_scan_request(slot, "0"));
  }
  KEELKV_RETURN_IF_ERROR(visit_tokens(std::move(scans), collect_token));
  for (const Token& token : tokens)
    KEELKV_RETURN_IF_ERROR(remove_token(token, /*invalidates=*/true));
  counts_.invalidated_count += tokens.size();
  return {};
}

// The condition makes a repeated or late request leave a new use of the token alone.
Status TokenRepair::remove_token(const Token& token, bool invalidates) {
  // A reference names only some keys of its token, so it cannot justify a deletion.
  if (const auto reference = find_reference(token.name, token.version); reference && invalidates) {
    KEELKV_RETURN_IF_ERROR(remove_token(
        {reference->slot, reference->name, token.version, token.deadline}, invalidates));
  }
  client::Command command{"TOKENDEL", get_slot_tag(token.slot), token.name};
  if (invalidates) command.emplace_back("INVALIDATE");
  command.insert(command.end(), {"IFDEADLINE", std::to_string(token.deadline)});
  requests_.push_back({token.slot, std::move(command)});
  return flush_requests(kRequestsPerBatch);
}

Status TokenRepair::flush_requests(std::size_t min_count) {
  if (requests_.size() < min_count) return {};
  for (client::Request& request : requests_) {
    request.is_fenced = true;
    request.watched_key = client::make_fence_key(request.slot);
  }
  KEELKV_RETURN_IF_ERROR(client_.execute_idempotent(std::exchange(requests_, {})));
  return {};
}

// A selected key that exists neither in the archived state nor in the cluster counts as repaired.
TokenRepair::Coverage TokenRepair::compute_coverage(const Token& token) const {
  if (!token.scope) return Coverage::kUnknown;
  const TokenScope& scope = *token.scope;
  const bool are_all_selected =
      selected_tag_ && scope.tag_hash == TokenScope::compute_hash(*selected_tag_, token.version);
  const auto is_repaired = [&](std::uint64_t hash) {
    return (are_all_selected || selected_keys_.has_hash(token, hash)) &&
           !surviving_keys_.has_hash(token, hash);
  };
  if (std::ranges::none_of(scope.key_hashes, is_repaired)) return Coverage::kNone;
  // Among the many keys of a pattern, a 32-bit hash can match by chance.
  const bool is_certain =
      token.version >= TokenValue::kWideScopeVersion || are_all_selected || selector_.find_key();
  return is_certain && std::ranges::all_of(scope.key_hashes, is_repaired) ? Coverage::kAll
                                                                          : Coverage::kSome;
}

}  // namespace keelkv::backup
