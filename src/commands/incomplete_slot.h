#pragma once

#include "base/slot.h"
#include "store/transaction.h"

namespace keelkv::commands {

inline constexpr std::string_view kIncompleteSlotError =
    "LOADING A live migration or a restore is loading this slot";

// Returns whether a migration has yet to load some keys of `slot`.
bool is_slot_incomplete(store::Transaction& transaction, Slot slot);
// Returns the same for the value of a slot's migration entry.
bool is_entry_of_incomplete_slot(std::string_view entry);

}  // namespace keelkv::commands
