#pragma once

#include <vector>

#include "control/messages.h"

namespace keelkv::control {

// Represents the server's interpretation of the users and settings in a ClusterMap. The controller
// calls it on the control thread, always with the committed map.
class SharedStatePolicy {
 public:
  virtual ~SharedStatePolicy() = default;

  // Fails with kPermissionDenied unless the user of `requester` exists and may run its command.
  virtual Status authorize_request(const ClusterMap& map, const Requester& requester) const = 0;

  // Returns the entries that `edit` writes. `map_lsn` is the LSN of the last record in `map`.
  virtual Result<std::vector<SharedEntry>> plan_edit(const ClusterMap& map, Lsn map_lsn,
                                                     const EditSharedState& edit) const = 0;

  // Returns the entries that the controller adds to `map` without a request.
  virtual std::vector<SharedEntry> plan_missing_entries(const ClusterMap& map) const = 0;
};

}  // namespace keelkv::control
