#pragma once

#include <map>
#include <mutex>
#include <set>

#include "backup/key_repair.h"
#include "backup/shard_rebuild.h"

namespace keelkv::backup {

// Makes an idempotency token exist exactly if its write is part of the restored state. Otherwise a
// resend would apply twice, or get its first reply and apply nothing. Thread-safe.
class TokenRepair {
 public:
  // `deletable_keys` are the cluster's selected keys that the repair replaces or deletes.
  TokenRepair(const RepairOptions& options, const std::set<std::string>& deletable_keys);

  // Call this first.
  Status connect();
  // Call this before any key of `slot` is restored from `shard`, so that the token of a write that
  // survives the repair is never removed.
  Status examine_slot(Slot slot, RebuiltShard& shard);

  // Call this after the last slot.
  Status flush_additions();
  // Returns the requests that delete or invalidate tokens.
  std::vector<client::Request> take_requests() { return std::move(requests_); }
  const TokenCounts& get_counts() const { return counts_; }

 private:
  using KeyHashes = std::set<std::uint32_t>;
  // This says how many of a token's keys return to their archived state.
  enum class Coverage : std::uint8_t { kUnknown, kNone, kSome, kAll };

  Status find_slots_with_tokens();
  Coverage compute_coverage(std::string_view encoded_scope, const KeyHashes& repaired_hashes) const;
  Status remove_later_tokens(Slot slot, RebuiltShard& shard, const KeyHashes& repaired_hashes);
  Status restore_archived_tokens(Slot slot, RebuiltShard& shard, const KeyHashes& repaired_hashes);

  const std::optional<KeySelector> selector_;
  // This is true if the whole archive is restored into a cluster without keys.
  bool covers_all_keys_ = false;
  SlotSet slots_with_tokens_ = ~SlotSet();
  std::vector<client::Request> additions_;
  // This is set if every key with the hash tag returns to its archived state.
  std::optional<std::uint32_t> repaired_tag_hash_;
  std::mutex mutex_;
  client::ClusterClient client_;
  std::map<Slot, std::set<std::uint32_t>> deletable_hashes_;
  std::vector<client::Request> requests_;
  TokenCounts counts_;
};

}  // namespace keelkv::backup
