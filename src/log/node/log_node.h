#pragma once

#include "base/result.h"
#include "config/configuration.h"

namespace keelkv::log {

// Runs log node `node` on the calling thread, and returns only if it cannot start.
//
// On SIGTERM or SIGINT, the process takes a checkpoint and exits with status 0. It exits with
// status 1 after a failed write or sync. Neither stops the threads first, because a crash must be
// safe anyway. SIGHUP reloads the certificates.
Status run_log_node(const config::Configuration& configuration,
                    const config::NodeConfiguration& node);

}  // namespace keelkv::log
