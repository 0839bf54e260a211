// Condenses the members' statuses for routing, scheduling and monitoring.
#pragma once

#include "log/client/member_tracker.h"

namespace keelkv::log {

// Returns the fields of SessionStatus that do not depend on the copy's own state.
SessionStatus summarize_members(const MemberTracker& members);

}  // namespace keelkv::log
