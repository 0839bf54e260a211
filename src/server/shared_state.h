#pragma once

#include <map>
#include <memory>
#include <string>

#include "control/topology.h"
#include "server/acl/user.h"
#include "server/runtime_settings.h"

namespace keelkv::server {

inline constexpr std::string_view kDefaultUserName = "default";

// Always contains the default user.
using UserTable = std::map<std::string, User, std::less<>>;

// The Topology and what the server derives from it. Immutable, and shared by all workers. A member
// that did not change is the same object as in the previous state.
struct SharedState {
  std::shared_ptr<const control::Topology> topology;
  std::shared_ptr<const UserTable> users;
  std::shared_ptr<const RuntimeSettings> settings;
};

struct NodeContext;

// `previous` is empty for the first state.
SharedState make_shared_state(const NodeContext& node, const SharedState& previous,
                              std::shared_ptr<const control::Topology> topology);

}  // namespace keelkv::server
