#pragma once

#include "base/slot.h"
#include "store/transaction.h"

namespace keelkv::commands {

// Returns whether a migration has yet to load some keys of `slot`.
bool is_slot_incomplete(store::Transaction& transaction, Slot slot);

}  // namespace keelkv::commands
