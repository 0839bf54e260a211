#pragma once

#include <functional>
#include <optional>
#include <string>

#include "control/cluster_map.h"
#include "server/session.h"

namespace keelkv::server {

// A read-modify-write of an entry that the whole cluster shares.
struct SharedEntryUpdate {
  control::SharedTableId table = control::SharedTableId::kUsers;
  std::string key;
  // Returns the new value from the port's present state, or nullopt to delete the entry. Runs again
  // after a concurrent change. May throw CommandError.
  std::function<std::optional<std::string>(const ClientPort&)> compute_value;
  // Writes the reply, once this node has applied the change.
  std::function<void(Session&)> finish;
};

// Suspends the running command until `update` has committed or failed.
void update_shared_entry(Session& session, const SharedEntryUpdate& update);

}  // namespace keelkv::server
