// Forced recoveries that do not know of each other start separate branches of a log, and the
// discarded one can have the higher epochs. "Separate forced recoveries" in
// docs/contributors/log-protocol.md has the rules.
#pragma once

#include <optional>
#include <span>

#include "log/client/quorum_rules.h"

namespace keelkv::log {

// Returns nothing unless the nodes of one site outrank a forced recovery that they have missed.
std::optional<RecoveryConflict> find_recovery_conflict(std::span<const NodeReport> reports);

}  // namespace keelkv::log
