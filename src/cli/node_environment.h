#pragma once

#include "config/configuration.h"

namespace keelkv::cli {

// Prepares the process for running `node`, and adapts the settings that depend on its machine.
Status prepare_node_environment(config::Configuration& configuration,
                                config::NodeConfiguration& node);

}  // namespace keelkv::cli
