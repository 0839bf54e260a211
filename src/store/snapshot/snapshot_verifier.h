#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "store/effects.h"
#include "store/snapshot/list_order_verifier.h"
#include "store/snapshot/section_builder.h"
#include "store/snapshot/snapshot_digests.h"

namespace keelkv::store {

// Computes the digests that a Database would have after loading a snapshot, from the bytes of its
// sections and in bounded memory. A writer's digest is maintained incrementally, so a mismatch
// reveals memory corruption as well as a wrong scan.
class SnapshotVerifier {
 public:
  // The sections of a partition must be added in order.
  Status add_section(const SnapshotSection& section);
  Status finish(const SnapshotDigests& expected);

 private:
  struct PartialKey {
    ValueType type = ValueType::kNone;
    UnixMilliseconds deadline = kNoDeadline;
    std::uint64_t value_digest = 0;
    // These are the elements, or the bytes of a string, that have yet to appear.
    std::uint64_t remaining_count = 0;
    std::uint32_t compressed_order_digest = 0;
    ListOrderVerifier list_order = {};
  };

  bool add_effect(const Effect& effect, PartialKey& key);
  PartialKey resume_key(TableId table, std::string_view name);
  void suspend_key(TableId table, std::string_view name, const PartialKey& key);
  void add_key(TableId table, std::string_view name, const PartialKey& key);

  // Keys that may continue in a later effect.
  std::map<std::pair<TableId, std::string>, PartialKey> partial_keys_;
  std::map<std::uint64_t, bool> is_defined_by_dictionary_id_;
  std::uint64_t digest_ = 0;
  std::uint64_t order_digest_ = 0;
};

}  // namespace keelkv::store
