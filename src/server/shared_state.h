#pragma once

#include <memory>

#include "control/topology.h"
#include "server/acl/user_table.h"
#include "server/runtime_settings.h"

namespace keelkv::server {

// The Topology and what the server derives from it. It is immutable, and shared by all workers. A
// member that did not change is the same object as in the previous state.
struct SharedState {
  std::shared_ptr<const control::Topology> topology;
  std::shared_ptr<const UserTable> users;
  std::shared_ptr<const RuntimeSettings> settings;
};

struct NodeContext;

// Returns the values that CONFIG SET has stored.
ParameterValues decode_parameter_overrides(const control::SharedTable& settings);

// `previous` is empty for the first state.
SharedState make_shared_state(const NodeContext& node, const UserCodec& user_codec,
                              const SharedState& previous,
                              std::shared_ptr<const control::Topology> topology);

}  // namespace keelkv::server
