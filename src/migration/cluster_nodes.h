// Reads CLUSTER NODES of a source. Unlike CLUSTER SLOTS, it lists failed and empty nodes too.
#pragma once

#include "client/cluster_client.h"

namespace keelkv::migration {

struct ClusterNode {
  std::string id;
  // The port is 0 if the address is unknown.
  io::Endpoint endpoint;
  // This is the node that has answered.
  bool is_myself = false;
  bool is_replica = false;
  bool is_connected = false;
  bool is_importing = false;
  SlotSet slots;
  SlotSet exported_slots;
};

// Returns the nodes that `endpoint` knows, with itself first.
Result<std::vector<ClusterNode>> read_cluster_nodes(client::ClusterClient& source,
                                                    const io::Endpoint& endpoint);

}  // namespace keelkv::migration
