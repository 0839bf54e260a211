#pragma once

#include <map>
#include <mutex>
#include <set>

#include "backup/key_repair.h"
#include "backup/shard_rebuild.h"

namespace keelkv::backup {

// Finds the idempotency tokens of the writes that a repair undoes. If they stayed, a resend of such
// a write would get its first reply and apply nothing. Thread-safe.
class TokenRepair {
 public:
  // `deletable_keys` are the cluster's selected keys that the repair replaces or deletes.
  TokenRepair(const RepairOptions& options, const std::set<std::string>& deletable_keys);

  // Call this before any key of `slot` is restored from `shard`, so that the token of a write that
  // survives the repair is never removed.
  Status examine_slot(Slot slot, RebuiltShard& shard);

  // Returns the requests that delete or invalidate the tokens.
  std::vector<client::Request> take_requests() { return std::move(requests_); }
  const TokenCounts& get_counts() const { return counts_; }

 private:
  void examine_token(Slot slot, const std::string& name, std::string_view encoded_scope,
                     const std::set<std::uint32_t>& repaired_hashes);

  const KeySelector selector_;
  // This is set if every key with the hash tag returns to its archived state.
  std::optional<std::uint32_t> repaired_tag_hash_;
  std::mutex mutex_;
  client::ClusterClient client_;
  std::map<Slot, std::set<std::uint32_t>> deletable_hashes_;
  std::vector<client::Request> requests_;
  TokenCounts counts_;
};

}  // namespace keelkv::backup
