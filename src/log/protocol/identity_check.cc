#include "log/protocol/identity_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/injection.h"
#include "base/logging.h"

namespace keelkv::log {
namespace {

constexpr Duration kRequestInterval = 250ms;
constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kWarningDelay = 3s;

std::vector<Incarnation> list_incarnations(const Membership& membership,
                                           Incarnation extra_incarnation) {
  std::vector<Incarnation> incarnations{extra_incarnation};
  for (const Member& member : membership) {
    incarnations.push_back(member.incarnation);
    if (member.predecessor) incarnations.push_back(member.predecessor->incarnation);
  }
  std::erase(incarnations, 0);
  return incarnations;
}

// After a power loss everywhere, a promise that only the peer has stored replaces all members. The
// peer then still has its old `voting_incarnation`, and names `own_incarnation`.
bool have_common_incarnation(const Membership& membership, Incarnation own_incarnation,
                             const AcceptorState& peer_state) {
  const bool uses_only_members = reach_injection_point("bug_relate_only_memberships");
  const auto incarnations = list_incarnations(membership, uses_only_members ? 0 : own_incarnation);
  const auto peer_incarnations = list_incarnations(
      peer_state.membership, uses_only_members ? 0 : peer_state.voting_incarnation);
  return std::ranges::find_first_of(incarnations, peer_incarnations) != incarnations.end();
}

// Such a recovery can replace all incarnations at once, and the node may hold writes to quarantine.
bool has_missed_forced_recovery(const Membership& membership, std::string_view node_name) {
  const std::optional<std::size_t> index = find_member_index(membership, node_name);
  return index && membership[*index].incarnation == 0 &&
         !reach_injection_point("bug_refuse_directory_after_forced_recovery");
}

}  // namespace

// Describes the peers' copies of one log. A related copy shares an incarnation with this node's. An
// active one has followed a leader since its node started.
struct IdentityCheck::Evidence {
  bool has_related_copy = false;
  bool has_active_related_copy = false;
  bool has_active_unrelated_copy = false;
  std::set<std::string> unrelated_sites;
};

IdentityCheck::IdentityCheck(ServiceContext& context, std::map<ShardId, Membership> memberships)
    : context_(context),
      memberships_(std::move(memberships)),
      warning_time_(context.environment.get_time() + kWarningDelay) {
  std::map<std::string, Peer> peers;
  for (const NodeAddress& node : context_.options.log_nodes) peers[node.name] = {node};
  for (const Member& member : memberships_ | std::views::values | std::views::join) {
    const std::string& name = member.node.name;
    peers.try_emplace(name, Peer{member.node}).first->second.is_member =
        std::ranges::count(context_.options.log_nodes, name, &NodeAddress::name) > 0;
  }
  peers.erase(context_.options.node_name);
  for (const auto& [name, peer] : peers) peers_[context_.environment.connect(peer.node)] = peer;
}

void IdentityCheck::handle_disconnected(ConnectionId connection) {
  if (const auto peer = peers_.find(connection); peer != peers_.end()) peer->second.results.clear();
}

void IdentityCheck::handle_result(ConnectionId connection, ShardId shard_id,
                                  const StatusResult& result) {
  const auto peer = peers_.find(connection);
  if (peer == peers_.end()) return;
  peer->second.results[shard_id] = result;
  answer_deadline_ = std::min(answer_deadline_, context_.environment.get_time() + kAnswerTimeout);
}

Result<bool> IdentityCheck::poll(MonotonicTime now) {
  if (now >= next_request_time_) {
    next_request_time_ = now + kRequestInterval;
    for (const auto& [connection, peer] : peers_) send_requests(connection);
  }
  KEELKV_ASSIGN_OR_RETURN(const bool has_passed, evaluate_results(now));
  if (has_passed) {
    for (const auto& [connection, peer] : peers_) context_.environment.disconnect(connection);
  } else if (now >= warning_time_) {
    warning_time_ = MonotonicTime::max();
    log_warning(
        "the directory has no cluster ID, so this node serves nothing until another member of its "
        "logs confirms it; start the other log nodes");
  }
  return has_passed;
}

void IdentityCheck::send_requests(ConnectionId connection) {
  const StatusRequest request{.is_identity_check = true};
  // The result for any shard has the cluster version.
  if (memberships_.empty()) context_.sender.send(connection, kSystemShardId, request);
  for (const auto& [shard_id, membership] : memberships_)
    context_.sender.send(connection, shard_id, request);
}

IdentityCheck::Evidence IdentityCheck::collect_evidence(ShardId shard_id) const {
  Evidence evidence;
  for (const auto& [connection, peer] : peers_) {
    const auto result = peer.results.find(shard_id);
    if (result == peer.results.end() || !result->second.status.exists) continue;
    const AcceptorState& state = result->second.status.state;
    const bool is_active = result->second.status.leader_epoch != 0;
    if (have_common_incarnation(memberships_.at(shard_id), context_.storage.get_incarnation(),
                                state) ||
        reach_injection_point("bug_accept_unrelated_directory")) {
      evidence.has_related_copy = true;
      evidence.has_active_related_copy |= is_active;
    } else if (!state.is_damaged &&
               !has_missed_forced_recovery(state.membership, context_.options.node_name)) {
      evidence.unrelated_sites.insert(peer.node.site);
      evidence.has_active_unrelated_copy |=
          is_active && !reach_injection_point("bug_outvote_active_directory");
    }
  }
  return evidence;
}

Result<bool> IdentityCheck::evaluate_results(MonotonicTime now) const {
  bool has_all_results = true;
  for (const auto& [connection, peer] : peers_) {
    has_all_results &= !peer.results.empty() && peer.results.size() >= memberships_.size();
    // Each log node has its cluster's ID before any stores version 3.
    for (const auto& [shard_id, result] : peer.results) {
      if (result.is_cluster_id_required &&
          !reach_injection_point("bug_accept_directory_after_finalization")) {
        return make_error(ErrorCode::kInvalidArgument, "log node {:?} has finalized the upgrade",
                          peer.node.name);
      }
    }
  }
  const bool has_waited = has_all_results || now >= answer_deadline_;
  bool has_related_copy = false;
  std::set<std::string> unrelated_sites;
  for (const auto& [shard_id, membership] : memberships_) {
    Evidence evidence = collect_evidence(shard_id);
    if (evidence.has_active_related_copy ||
        (has_waited && evidence.has_related_copy && !evidence.has_active_unrelated_copy)) {
      return true;
    }
    has_related_copy |= evidence.has_related_copy;
    unrelated_sites.merge(evidence.unrelated_sites);
  }
  if (!has_waited || has_related_copy) return false;
  if (unrelated_sites.size() >= kQuorumSize) {
    return make_error(ErrorCode::kInvalidArgument, "they are unrelated to the logs in sites {}",
                      fmt::join(unrelated_sites, " and "));
  }
  // The other members may have lost their disks, so an answer without the log suffices.
  const auto peers = std::views::values(peers_);
  const bool has_member = std::ranges::any_of(peers, &Peer::is_member);
  const auto has_answered = [has_member](const Peer& peer) {
    return peer.is_member == has_member && !peer.results.empty();
  };
  return unrelated_sites.empty() && (peers.empty() || std::ranges::any_of(peers, has_answered));
}

}  // namespace keelkv::log
