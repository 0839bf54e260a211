#include "log/client/force_request.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr Duration kForceDuration = 10s;

}  // namespace

ForceRequest::ForceRequest(const MemberTracker& members,
                           const std::vector<std::string>& required_nodes, MonotonicTime now)
    : members_(members),
      named_nodes_(required_nodes.begin(), required_nodes.end()),
      expiry_time_(now + kForceDuration) {
  require_connected_nodes();
}

bool ForceRequest::permits_election(MonotonicTime now) {
  if (now >= expiry_time_) return false;
  require_connected_nodes();
  const auto has_reported = [this](const std::string& name) {
    const MemberTracker::Peer* peer = members_.find_peer(name);
    return peer == nullptr || peer->status.has_value() || members_.is_outvoted(name);
  };
  return std::ranges::all_of(required_nodes_, has_reported) ||
         reach_injection_point("bug_force_without_reachable_member");
}

bool ForceRequest::accepts_loss_of(const MemberFlags& is_unreadable) const {
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (is_unreadable[index] &&
        named_nodes_.contains((*members_.get_membership())[index].node.name) &&
        !reach_injection_point("bug_discard_named_unreadable_log")) {
      return false;
    }
  }
  return is_unreadable != MemberFlags{};
}

void ForceRequest::suspend_expiry(MonotonicTime now) {
  if (now < expiry_time_) expiry_time_ = MonotonicTime::max();
}

void ForceRequest::resume_expiry(MonotonicTime now) {
  if (expiry_time_ == MonotonicTime::max()) expiry_time_ = now + kForceDuration;
}

void ForceRequest::postpone_expiry(MonotonicTime now) {
  if (now < expiry_time_ && !reach_injection_point("bug_expire_force_request_during_replay"))
    expiry_time_ = std::max(expiry_time_, now + kForceDuration);
}

void ForceRequest::require_connected_nodes() {
  for (std::string& name : members_.list_connected_nodes()) required_nodes_.insert(std::move(name));
}

}  // namespace keelkv::log
