#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "log/protocol/entry.h"
#include "shard/receipt.h"
#include "store/record_limit.h"
#include "store/transaction.h"

namespace keelkv::shard {

static_assert(2 * store::kMaxEffectsBytes + store::kMaxBytesBesideElement <= log::kMaxRecordBytes);

inline bool exceeds_record(const store::Transaction& transaction) {
  return transaction.get_effects_bytes() > store::kMaxEffectsBytes &&
         (transaction.get_effects_bytes() >
              log::kMaxRecordBytes - kMaxReceiptBytes - kDigestPrefixBytes ||
          !store::fits_in_record(transaction.get_effects()));
}

// This is enough for the pop of any element.
inline constexpr std::size_t kMaxStoredReplyBytes = store::kMaxEffectsBytes + kMiB;
static_assert((2 * kMaxStoredReplyBytes) + kMaxReceiptBytes <= log::kMaxRecordBytes);

// Returns false if a receipt must omit its reply, because their record could be too large. Earlier
// replies may take the other half of kMaxReceiptBytes.
inline bool fits_beside_effects(std::size_t reply_bytes, std::size_t effects_bytes) {
  return reply_bytes <= kMiB / 2 || std::max(reply_bytes, effects_bytes) <= kMaxStoredReplyBytes;
}

// Undoes a transaction that exceeds a record, and replaces its reply with the error.
[[gnu::cold]] inline void refuse_oversized_transaction(store::Transaction& transaction,
                                                       std::string& replies,
                                                       std::size_t reply_begin) {
  replies.resize(reply_begin);
  replies += fmt::format(
      "-ERR the command would log {} bytes, above the limit of {}; nothing was changed\r\n",
      transaction.get_effects_bytes(), store::kMaxEffectsBytes);
  transaction.roll_back();
}

}  // namespace keelkv::shard
