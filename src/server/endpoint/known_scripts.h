#pragma once

#include <absl/container/flat_hash_set.h>

#include <string_view>

#include "base/types.h"

namespace keelkv::server {

// Returns whether a request's entries may be wrong. A script's own error can look the same, which
// only costs a lookup.
inline bool is_missing_script_reply(std::string_view reply) {
  return reply.starts_with("-NOSCRIPT ");
}

// Remembers which shards an endpoint's worker has found to have a script. A wrong entry only causes
// NOSCRIPT, so it keeps hashes.
class KnownScripts {
 public:
  static constexpr std::size_t kMaxEntryCount = 100'000;

  bool contains(ShardId shard_id, std::string_view sha) const {
    return hashes_.contains(absl::HashOf(shard_id, sha));
  }
  void add(ShardId shard_id, std::string_view sha) {
    if (hashes_.size() >= kMaxEntryCount) clear();
    hashes_.insert(absl::HashOf(shard_id, sha));
  }
  void remove(ShardId shard_id, std::string_view sha) {
    hashes_.erase(absl::HashOf(shard_id, sha));
  }
  void clear() { hashes_.clear(); }

 private:
  absl::flat_hash_set<std::size_t> hashes_;
};

}  // namespace keelkv::server
