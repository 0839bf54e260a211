#pragma once

#include "config/configuration.h"
#include "io/peer_channel.h"

namespace keelkv::config {

// Returns how `node` identifies itself to other nodes and reaches them. Loads the peer
// certificates. A command-line tool passes a node that has only a name.
Result<io::PeerContext> make_peer_context(const Configuration& configuration,
                                          const NodeConfiguration& node);

}  // namespace keelkv::config
