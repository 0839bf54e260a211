#pragma once

#include <stop_token>

#include "base/memory_budget.h"
#include "server/snapshot/snapshot_transfers.h"

namespace keelkv::server {

// Returns the ordered digest that the log produces at the committed `position`, from its newest
// snapshot and the later entries. Blocks. It builds a second copy of the shard, which is expected
// to take `expected_bytes`, and fails with kNoSpace once `budget` cannot hold that. `budget` may be
// null.
Result<std::uint64_t> compute_log_digest(const TransferOptions& options, log::Position position,
                                         std::uint64_t expected_bytes, MemoryBudget* budget,
                                         const std::stop_token& stop_token);

}  // namespace keelkv::server
