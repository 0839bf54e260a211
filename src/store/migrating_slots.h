#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/slot.h"

namespace keelkv::store {

// A slot is part of a live migration while its token table has an entry with this name.
inline constexpr std::string_view kMigrationEntryName = "migration:1";

// The entry starts with a marker and four integers. Its origin follows, whose first members are the
// generation and whether the slot is complete.
inline constexpr std::size_t kMigrationOriginOffset = 1 + (4 * sizeof(std::uint64_t));

// The last of those integers is a replication offset. A whole restore has none, and stores this.
inline constexpr std::uint64_t kRestoreOffset = UINT64_MAX;

// Tracks the slots that have such an entry.
class MigratingSlots {
 public:
  bool has_served_slot() const { return has_served_slot_; }
  // While the database serves a slot that follows a source, nothing in it expires, because a write
  // that the source executed before a deadline can arrive after it.
  bool suspends_expiry() const { return suspends_expiry_; }

  // `entry` is the value of the slot's entry, or empty if it has none.
  void set_entry(Slot slot, std::string_view entry) {
    slots_[slot] = !entry.empty();
    following_slots_[slot] =
        entry.size() >= kMigrationOriginOffset &&
        load_unaligned<std::uint64_t>(&entry[kMigrationOriginOffset - sizeof(std::uint64_t)]) !=
            kRestoreOffset;
  }
  // Call this after set_entry(), and whenever `served_slots` have changed.
  void update(const SlotSet& served_slots) {
    has_served_slot_ = (slots_ & served_slots).any();
    suspends_expiry_ = (following_slots_ & served_slots).any();
  }

 private:
  bool has_served_slot_ = false;
  bool suspends_expiry_ = false;
  SlotSet slots_;
  SlotSet following_slots_;
};

}  // namespace keelkv::store
