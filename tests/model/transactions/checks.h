// The properties of a finished run.
#pragma once

#include <deque>

#include "model/transactions/cluster.h"

namespace keelkv::transaction_model {

// Requires that the final values have all or none of each request, and that a serial order gives
// those values and all replies, and respects real time.
void check_history(const Cluster& cluster, const std::deque<Request>& requests);

// Restores the logs to a random time with skewed clocks, and requires all or none of each request.
void check_restore(const Cluster& cluster, const std::deque<Request>& requests);

}  // namespace keelkv::transaction_model
