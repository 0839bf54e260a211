// Recognizes the records of a transaction across shards by their effects on hidden keys.
#pragma once

#include <optional>

#include "store/effects.h"
#include "store/lock_record.h"

namespace keelkv::backup {

struct TransactionStep {
  enum class Kind : std::uint8_t { kLock, kDecision, kRelease };

  Kind kind = Kind::kLock;
  store::AttemptId attempt;
  // This is an encoded store::LockRecord or server::cross_shard::Decision, and points into the
  // effect.
  std::string_view value;
};

// A slot move also copies decisions.
std::optional<TransactionStep> find_transaction_step(const store::KeyedEffect& change);

}  // namespace keelkv::backup
