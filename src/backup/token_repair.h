#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "backup/key_repair.h"
#include "backup/shard_rebuild.h"
#include "commands/token_value.h"

namespace keelkv::backup {

// Makes an idempotency token exist exactly if its write is part of the restored state. Otherwise a
// resend would apply twice, or get its first reply and apply nothing. Where that is uncertain, the
// token is invalidated. The methods are declared in the order of their use. Thread-safe.
class TokenRepair {
 public:
  explicit TokenRepair(const RepairOptions& options);

  Status connect();
  const std::vector<io::Endpoint>& get_known_addresses() const {
    return client_.get_known_addresses();
  }
  // A token has only hashes of its keys, so this must name every selected key that the archived
  // state lacks, unless the selector is for a hash tag.
  void add_selected_key(std::string_view name);
  // The archive has the write of this token, so add_selected_key() gets its selected keys.
  void add_logged_token(std::string_view name, UnixMilliseconds deadline);
  // Call this before any key of `slots` is restored from `shard`. Otherwise the token of a write
  // that survives could be removed, and a resend could apply to a key that already has its write.
  Status examine_slots(const SlotSet& slots, RebuiltShard& shard);
  // Makes the repair leave one of its own tokens alone.
  void add_own_token(std::string_view token);
  // The repair replaces or deletes this key.
  void add_overwritten_key(std::string_view name);
  // The answer is right for selected keys.
  bool is_overwritten(std::string_view name);
  // Returns whether add_surviving_key() can change the result.
  bool needs_surviving_keys() const { return !later_tokens_.empty(); }
  // The repair leaves this selected key as it is, although the archived state lacks it.
  void add_surviving_key(std::string_view name);
  // A pattern may match any key of an unarchived write, until the name of that key is found.
  bool has_unresolved_keys();
  void resolve_key(std::string_view name);
  // Call this before keys are deleted, because a repeated repair may not find their tokens.
  Status invalidate_undone_tokens();
  // Call this after the last key is overwritten.
  Status finish();

  const TokenCounts& get_counts() const { return counts_; }

 private:
  // This says how many of a token's keys return to their archived state.
  enum class Coverage : std::uint8_t { kUnknown, kNone, kSome, kAll };

  // The key is the name of a token in the cluster.
  using Deadlines = absl::flat_hash_map<std::string, UnixMilliseconds>;

  struct Token {
    Slot slot = 0;
    std::string name;
    std::uint8_t version = 0;
    // A token that has expired or was deleted can be used again, and then has another deadline.
    UnixMilliseconds deadline = 0;
    std::optional<commands::TokenScope> scope;
  };

  // Holds key names as the hashes that tokens have of them.
  class KeyHashes {
   public:
    void add_key(std::string_view name);
    void add_hash(const Token& token, std::uint64_t hash) {
      hashes_.insert(qualify_hash(token.slot, hash));
    }
    bool has_hash(const Token& token, std::uint64_t hash) const {
      return hashes_.contains(qualify_hash(token.slot, hash));
    }
    void remove_key(std::string_view name);
    bool is_empty() const { return hashes_.empty(); }
    bool has_key(std::string_view name, std::uint8_t version) const;

   private:
    static std::uint64_t qualify_hash(Slot slot, std::uint64_t hash);

    absl::flat_hash_set<std::uint64_t> hashes_;
  };

  Status find_slots_with_tokens();
  Status examine_slot(Slot slot, RebuiltShard& shard);
  Status fence_earlier_runs();
  Status visit_tokens(std::vector<client::Request> scans, const std::function<void(Token)>& visit);
  static bool is_fence_token(const Token& token);
  bool is_key_of_later_token(std::string_view name) const;
  Coverage compute_coverage(const Token& token) const;
  void mark_examined(const Token& token);
  void add_if_unarchived(Token token);
  void examine_token(Token token, RebuiltShard& shard);
  Status restore_archived_tokens(Slot slot, RebuiltShard& shard, const Deadlines& deadlines);
  Status invalidate_concurrent_tokens();
  Status remove_token(const Token& token, bool invalidates);
  Status flush_requests(std::size_t min_count = 0);

  const KeySelector selector_;
  const std::optional<std::string_view> selected_tag_;
  const bool has_pattern_;
  SlotSet slots_with_tokens_ = ~SlotSet();
  std::mutex mutex_;
  client::ClusterClient client_;
  KeyHashes selected_keys_;
  SlotSet slots_with_selected_keys_;
  KeyHashes overwritten_keys_;
  SlotSet slots_with_overwritten_keys_;
  KeyHashes surviving_keys_;
  // The archived state lacks these tokens of selected keys.
  std::vector<Token> later_tokens_;
  KeyHashes keys_of_later_tokens_;
  // This only bounds the next set. With a wrong clock, more tokens need their keys resolved.
  const UnixMilliseconds min_live_deadline_ = get_unix_milliseconds();
  absl::flat_hash_set<std::uint64_t> logged_token_hashes_;
  // The archive lacks the writes of these tokens, and no key of theirs is known to be selected.
  std::vector<Token> unarchived_tokens_;
  KeyHashes unresolved_keys_;
  // These are the hashed names and deadlines of the tokens that preceded the repair of their keys.
  absl::flat_hash_set<std::uint64_t> examined_tokens_;
  // The archived tokens with these hashed names are sent with NX, which leaves a later token of the
  // same name in place. That token is invalidated but not deleted, as the archived write is back.
  absl::flat_hash_set<std::uint64_t> retained_name_hashes_;
  absl::flat_hash_set<std::string> own_token_names_;
  std::vector<client::Request> requests_;
  TokenCounts counts_;
};

}  // namespace keelkv::backup
