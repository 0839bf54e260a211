#pragma once

#include "base/result.h"
#include "config/configuration.h"

namespace keelkv::log {

// Runs log node `node` on the calling thread, and returns only if it cannot start.
//
// There is no shutdown sequence, because a crash must be safe anyway: the process exits with status
// 0 on SIGTERM or SIGINT, and with status 1 after a failed write or sync. SIGHUP reloads the
// certificates.
Status run_log_node(const config::Configuration& configuration,
                    const config::NodeConfiguration& node);

}  // namespace keelkv::log
