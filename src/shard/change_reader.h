#pragma once

#include <absl/functional/function_ref.h>

#include "base/slot.h"
#include "shard/record_group.h"
#include "store/effects.h"

namespace keelkv::shard {

// Turns the consecutive committed records of one shard into the changes of its data, in the order
// in which they took effect. It needs no database. The result of a record group appears at its
// commit record, and an aborted one never. A slot move copies and deletes keys only in slots that
// are not served, so those effects do not appear.
class ChangeReader {
 public:
  enum class Origin : std::uint8_t {
    kRecord,
    // The effect has run on the group's fork, where keys that the group has not locked are
    // temporary.
    kGroupFragment,
  };
  // An effect without a key, such as store::effect::ClearTables, may include slots that are not
  // served.
  using Visitor = absl::FunctionRef<void(const store::KeyedEffect&, Origin)>;
  // Returns whether the fragments of a group that begins are needed. They stay in memory,
  // compressed, until the group ends.
  using GroupFilter = absl::FunctionRef<bool(const ForkKeys&)>;

  // The first record must not be inside a record group.
  explicit ChangeReader(const SlotSet& served_slots) : served_slots_(served_slots) {}

  // During a visit, these are the slots at that effect.
  const SlotSet& get_served_slots() const { return served_slots_; }

  Status read_record(std::string_view record, Visitor visit, GroupFilter needs_group);

 private:
  Status read_effects(std::string_view effects, Visitor visit);
  Status read_fragments(Visitor visit);

  SlotSet served_slots_;
  bool needs_fragments_ = false;
  std::vector<std::string> fragment_records_;
};

}  // namespace keelkv::shard
