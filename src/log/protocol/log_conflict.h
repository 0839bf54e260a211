// Compares a member's log with a leader's. Committed records can conflict only after more than one
// member has lost data; see "When committed data is lost" in docs/contributors/log-protocol.md.
#pragma once

#include <optional>

#include "log/protocol/log_storage.h"

namespace keelkv::log {

// Returns a position that `log` holds as committed, in its entries or its snapshot, and that the
// log of the leader with `leader_history` is known to lack.
std::optional<Position> find_conflicting_commit(const StoredLog& log,
                                                const EpochHistory& leader_history);

// Returns true if deleting `log` in favor of the leader's could destroy an acknowledged write.
bool must_quarantine(const StoredLog& log, const EpochHistory& leader_history,
                     bool has_missed_forced_recovery);

// Returns true if `leader_history` is full and begins too late to judge the commits of `log`, whose
// last leader had `followed_epoch`, and an election in between may have lacked them.
bool may_have_lost_commit(const StoredLog& log, Epoch followed_epoch,
                          const EpochHistory& leader_history);

}  // namespace keelkv::log
