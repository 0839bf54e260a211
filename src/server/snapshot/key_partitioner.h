#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>

#include "base/result.h"
#include "store/key_name.h"

namespace keelkv::server {

// Divides the keys of a log into partitions that can be replayed separately. A key depends only on
// its own effects, unless a rename, a copy or a record group links it to other keys.
class KeyPartitioner {
 public:
  static constexpr std::size_t kPartitionCount = 256;

  struct Range {
    std::size_t first = 0;
    std::size_t count = kPartitionCount;

    bool is_whole() const { return count == kPartitionCount; }
    bool contains(std::size_t partition) const { return partition - first < count; }
  };

  // These two link the keys that they are given. A new link changes the partitions, so call them
  // for the whole log with an empty `range` first.
  //
  // Returns the effects that concern the partitions of `range`.
  Result<std::string> filter_effects(std::string_view effects, Range range);
  // Returns whether `keys` belong to the partitions of `range`.
  bool contains_group(std::span<const store::KeyName> keys, Range range);

  std::size_t get_link_count() const { return parents_.size(); }

 private:
  // Links are recorded between buckets of keys, which bounds their memory.
  using Bucket = std::uint32_t;

  Bucket find_root(store::TableId table, std::string_view name);
  Bucket link_roots(Bucket first, Bucket second);

  absl::flat_hash_map<Bucket, Bucket> parents_;  // This is a disjoint-set forest.
};

}  // namespace keelkv::server
