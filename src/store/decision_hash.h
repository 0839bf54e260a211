#pragma once

#include <string_view>

#include "base/slot.h"

namespace keelkv::store {

class Transaction;

// The token table of a slot has the decisions of the transactions whose home it is, in a hash with
// this name. Every other entry of that table is a string. The suffix is the version of the format.
inline constexpr std::string_view kDecisionTableName = "decisions:1";

// Deletes every other entry of those tables. The hash may be deleted only when its slot leaves the
// shard, because a front can send an attempt that its floor has cancelled at any later time.
void delete_tokens_except_decisions(Transaction& transaction, SlotRange slots);

}  // namespace keelkv::store
