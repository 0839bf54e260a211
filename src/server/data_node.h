#pragma once

#include "base/result.h"
#include "config/configuration.h"

namespace keelkv::server {

// Runs the data node `self` until SIGTERM or SIGINT, and then hands its primaries over. SIGHUP
// reloads the TLS certificates. Call it before the process starts any thread.
Status run_data_node(const config::Configuration& configuration,
                     const config::NodeConfiguration& self);

}  // namespace keelkv::server
