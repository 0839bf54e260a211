// This file defines an operator's permission for one forced recovery. It covers only the members
// that are unreachable, because a forced election discards the log of each member that it leaves
// out.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "log/client/member_tracker.h"

namespace keelkv::log {

class ForceRequest {
 public:
  ForceRequest(const MemberTracker& members, const std::vector<std::string>& required_nodes,
               MonotonicTime now);

  // Returns true if the request has not expired and every required node has reported its status.
  // A node that is connected at any call is required from then on.
  bool permits_election(MonotonicTime now);

  // Returns true if `is_unreadable` has a member, and the operator has named none of them.
  bool accepts_loss_of(const MemberFlags& is_unreadable) const;

  // Loading a snapshot does not use up the time of the request.
  void suspend_expiry(MonotonicTime now);
  void resume_expiry(MonotonicTime now);
  // Neither does replaying the log. This has no effect on an expired request.
  void postpone_expiry(MonotonicTime now);

 private:
  void require_connected_nodes();

  const MemberTracker& members_;
  const std::set<std::string> named_nodes_;
  std::set<std::string> required_nodes_ = named_nodes_;
  MonotonicTime expiry_time_;
};

}  // namespace keelkv::log
