#pragma once

#include <string_view>

#include "base/slot.h"

namespace keelkv::store {

// A slot is part of a live migration while its token table has an entry with this name.
inline constexpr std::string_view kMigrationEntryName = "migration:1";

// The entry starts with a marker and four integers. Its origin follows, whose first members are the
// generation and whether the slot is complete.
inline constexpr std::size_t kMigrationOriginOffset = 1 + (4 * sizeof(std::uint64_t));

// Tracks the slots that have such an entry. While the database serves one of them, nothing in it
// expires, because a write that the source executed before a deadline can arrive after it.
class MigratingSlots {
 public:
  bool has_served_slot() const { return has_served_slot_; }

  void set_migrating(Slot slot, bool is_migrating) { slots_[slot] = is_migrating; }
  // Call this after set_migrating(), and whenever `served_slots` have changed.
  void update(const SlotSet& served_slots) { has_served_slot_ = (slots_ & served_slots).any(); }

 private:
  bool has_served_slot_ = false;
  SlotSet slots_;
};

}  // namespace keelkv::store
