// This file defines what a shard remembers of the requests that came through endpoints. The table
// is a function of the committed log, so it is never undone. spec/outcomes.md has its rules.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/result.h"
#include "shard/stored_replies.h"

namespace keelkv::shard {

// The replies are in `stored_replies`, and not in the base class.
struct OriginEntry : OriginState {
  Stamp get_floor(Slot slot) const;
  Stamp get_max_floor() const;

  StoredReplies stored_replies;
};

// Returns the whole log record.
std::string encode_outcome_change(OutcomeChangeBody body);
Result<OutcomeChangeBody> decode_outcome_change(std::string_view record);

class OutcomeTable {
 public:
  // Both fail with kCorruption, after which the copy must be rebuilt.
  Status apply_receipt(std::string_view body);
  Status apply_change(std::string_view record);

  // An entry keeps its address until it expires. These return null if there is none.
  const OriginEntry* find_origin(OriginId id) const;
  const OriginEntry* find_origin_at(std::uint64_t index) const;
  void visit_origins(absl::FunctionRef<void(const OriginEntry&)> visit) const;

  bool is_empty() const { return indexes_.empty() && horizon_ == 0; }
  std::size_t get_origin_count() const { return indexes_.size(); }
  std::size_t get_reply_bytes() const { return reply_bytes_; }
  // Sums StoredReplies::get_large_bytes() over all origins.
  std::size_t count_large_bytes() const;
  std::size_t get_memory_bytes() const;

  // Returns the record that turns any table into this one.
  std::string encode_state() const;
  // Returns the record that the target of a move of `slots` must log. The receipts of other slots
  // only order their clients' requests there, so from k5 on they lack large replies.
  std::string encode_export(const std::vector<SlotRange>& slots, ClusterVersion version) const;

 private:
  OutcomeState copy_state(const SlotSet& slots, std::size_t max_other_reply_bytes = SIZE_MAX) const;
  OriginEntry& get_or_create_origin(OriginId id);
  void add_reply(OriginEntry& entry, const StoredReply& stored);

  // Each returns false if the change is invalid.
  bool apply(OutcomeState state);
  bool apply(const OriginFence& fence);
  bool apply(const ReplyDeletion& deletion);
  bool apply(const OriginExpiry& expiry);
  bool apply(const OutcomeImport& import);
  void import_origin(const OriginState& source, const std::vector<SlotRange>& slots);

  std::vector<std::unique_ptr<OriginEntry>> entries_;  // A new entry takes the first null element.
  absl::flat_hash_map<OriginId, OriginIndex> indexes_;
  OriginIndex min_free_index_ = 0;
  Stamp horizon_ = 0;
  std::size_t reply_bytes_ = 0;
};

}  // namespace keelkv::shard
