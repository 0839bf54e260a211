#pragma once

#include <filesystem>

#include "config/configuration.h"

namespace keelkv::config {

// Returns `node.directory`, or the default of a data node: the node's name within systemd's
// $STATE_DIRECTORY if that is set, and otherwise beside the directory of its site's first log node.
std::filesystem::path resolve_node_directory(const Configuration& configuration,
                                             const NodeConfiguration& node);

}  // namespace keelkv::config
