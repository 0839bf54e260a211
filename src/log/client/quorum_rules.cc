#include "log/client/quorum_rules.h"

#include <algorithm>

#include "base/injection.h"

namespace keelkv::log {
namespace {

std::size_t count_members(const Membership& membership, const MemberReports& reports,
                          MemberHealth health) {
  std::array<MemberHealth, kMemberCount> healths{};
  std::ranges::transform(membership, reports, healths.begin(), get_member_health);
  return std::ranges::count(healths, health);
}

}  // namespace

Epoch make_epoch_from_time(std::uint64_t recovery_count, UnixMilliseconds unix_time) {
  constexpr UnixMilliseconds kStartTime = 1'735'689'600'000;
  constexpr std::int64_t kUnitsPerMillisecond = 100;
  // The elections that follow a clock at this limit must not reach the high bits.
  constexpr std::int64_t kMaxElapsedMs = (std::int64_t{1} << kEpochTimeBits) / 128;
  const std::int64_t elapsed_ms =
      reach_injection_point("bug_skip_epochs_only_at_random")
          ? 0
          : std::clamp(unix_time, kStartTime, kStartTime + kMaxElapsedMs) - kStartTime;
  return (recovery_count << kEpochTimeBits) +
         static_cast<std::uint64_t>(elapsed_ms * kUnitsPerMillisecond);
}

const NodeAddress* find_participant(const Membership& membership, std::size_t index) {
  const Member& member = membership[index % kMemberCount];
  if (index < kMemberCount) return &member.node;
  return member.predecessor ? &member.predecessor->node : nullptr;
}

std::optional<Membership> merge_reported_memberships(std::span<const NodeReport> reports,
                                                     bool drops_failed_moves) {
  if (reports.empty()) return std::nullopt;
  const auto get_elected_epoch = [](const NodeReport& report) {
    return report.status->state.followed_epoch;
  };
  const NodeReport& newest = *std::ranges::max_element(reports, {}, get_elected_epoch);
  const Membership& elected = newest.status->state.membership;
  Membership membership = elected;
  const auto is_member = [&elected](const NodeReport& report) {
    return find_member_index(elected, report.node_name).has_value();
  };
  // A majority of the members knows of every later election. Another node may have promised to a
  // candidate that lost, and no leader will ever correct it.
  const auto is_intact_member = [&is_member](const NodeReport& report) {
    return is_member(report) && !report.status->state.is_damaged;
  };
  const bool has_majority =
      std::ranges::count_if(reports, is_intact_member) >= std::ptrdiff_t{kQuorumSize};
  for (const NodeReport& report : reports) {
    const AcceptorState& state = report.status->state;
    const bool may_be_newer = state.promised_epoch > get_elected_epoch(newest);
    if (!is_member(report) && (has_majority || !may_be_newer)) continue;
    Membership view = state.membership;
    // A move that was promised before the last election, and is not part of it, has failed.
    for (std::size_t index = 0; drops_failed_moves && !may_be_newer && index < kMemberCount;
         ++index) {
      if (view[index].node.name != elected[index].node.name) view[index] = elected[index];
    }
    merge_membership(membership, view);
  }
  return membership;
}

bool has_obsolete_data(const Member& member, const LogStatus& status) {
  return status.state.followed_epoch < member.discard_epoch;
}

MemberHealth get_member_health(const Member& member, const LogStatus* status) {
  if (status == nullptr) return MemberHealth::kUnreachable;
  if (!status->exists || status->state.is_damaged || has_obsolete_data(member, *status)) {
    return MemberHealth::kDamaged;
  }
  const bool is_voting = status->incarnation == member.incarnation &&
                         status->state.voting_incarnation == member.incarnation &&
                         status->state.voting_generation == member.generation;
  return is_voting ? MemberHealth::kVoting : MemberHealth::kRecovering;
}

bool is_leased_to_other(const LogStatus& status, ProposerId proposer,
                        const LeaseEvidence& evidence) {
  return status.state.promised_proposer != proposer && !has_lease_ended(status.lease, evidence);
}

bool has_election_quorum(const Membership& membership, const MemberReports& reports) {
  const auto count = [&](MemberHealth health) {
    return count_members(membership, reports, health);
  };
  const std::size_t voting_count = count(MemberHealth::kVoting);
  if (voting_count >= kQuorumSize) return true;
  if (voting_count + count(MemberHealth::kRecovering) >= kQuorumSize &&
      reach_injection_point("bug_trust_rebooted_member")) {
    return true;
  }
  return count(MemberHealth::kUnreachable) == 0 && count(MemberHealth::kDamaged) <= 1;
}

MemberFlags find_unverified_members(const MemberReports& reports, const RevertEvidence& evidence) {
  const auto& [was_unobserved, has_missed_time, unobserved_ends] = evidence;
  bool lacks_unobserved_member = false;
  bool has_had_leader = false;
  Position reported_end;
  Position missing_end;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    lacks_unobserved_member |= reports[index] == nullptr && was_unobserved[index];
    has_had_leader |= reports[index] != nullptr && reports[index]->state.followed_epoch > 0;
    if (reports[index] == nullptr) {
      missing_end = std::max(missing_end, unobserved_ends[index]);
    } else {
      reported_end = std::max(reported_end, reports[index]->end);
    }
  }
  MemberFlags is_unverified{};
  if (missing_end > reported_end && std::ranges::count(reports, nullptr) == 1 &&
      !reach_injection_point("bug_ignore_unobserved_records")) {
    std::ranges::transform(reports, is_unverified.begin(),
                           [](const LogStatus* status) { return status != nullptr; });
    return is_unverified;
  }
  for (std::size_t index = 0; lacks_unobserved_member && index < kMemberCount; ++index) {
    is_unverified[index] = has_had_leader && was_unobserved[index] && reports[index] != nullptr &&
                           (reports[index]->leader_epoch == 0 || has_missed_time[index]) &&
                           !reach_injection_point("bug_trust_unobserved_restart");
  }
  return is_unverified;
}

Position find_latest_end(const Membership& membership, const MemberReports& reports) {
  Position end;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (reports[index] == nullptr || has_obsolete_data(membership[index], *reports[index]))
      continue;
    end = std::max(end, reports[index]->end);
  }
  return end;
}

bool depends_on_non_voting_member(const Electorate& electorate) {
  const auto& [membership, reports] = electorate;
  return count_members(membership, reports, MemberHealth::kVoting) < kQuorumSize &&
         (count_members(membership, reports, MemberHealth::kDamaged) > 0 ||
          !reach_injection_point("bug_elect_rebooted_members_without_non_members"));
}

}  // namespace keelkv::log
