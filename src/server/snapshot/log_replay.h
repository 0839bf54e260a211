#pragma once

#include <stop_token>

#include "base/memory_budget.h"
#include "server/snapshot/snapshot_transfers.h"

namespace keelkv::server {

// `errors` has the failure of each member to supply the same part of a log. The result has the code
// kCorruption only if a quorum has answered, because a silent member may have an intact copy.
Error select_log_error(std::span<const Error> errors);

// Returns the ordered digest that the log produces at the committed `position`, from its newest
// snapshot and the later entries. Blocks. It builds a second copy of the shard, which is expected
// to take `expected_bytes`. If `budget` cannot hold that, it builds one part of the keys at a time,
// and fails with kNoSpace if even the smallest part does not fit. `budget` may be null.
Result<std::uint64_t> compute_log_digest(const TransferOptions& options, log::Position position,
                                         std::uint64_t expected_bytes, MemoryBudget* budget,
                                         const std::stop_token& stop_token);

}  // namespace keelkv::server
