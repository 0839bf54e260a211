// Ends an attempt whose EXECUTE may have been sent: RESOLVE, RELEASE of each part, and FORGET.
#pragma once

#include "model/transactions/cluster.h"

namespace keelkv::transaction_model {

// Asks the home for the decision. If there is none, aborts `known_parts`.
void resolve_attempt(Cluster& cluster, const Attempt& attempt,
                     const std::vector<Part>& known_parts);

// Precondition: `decision` is durable up to `commit_position`.
void deliver_decision(Cluster& cluster, const Decision& decision, const Position& commit_position);

// Precondition: `attempt` can no longer commit.
void abort_parts(Cluster& cluster, const Attempt& attempt, const std::vector<Part>& parts);

}  // namespace keelkv::transaction_model
