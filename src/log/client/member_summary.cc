#include "log/client/member_summary.h"

#include <algorithm>
#include <cmath>

#include "base/injection.h"
#include "log/client/exclusion_rules.h"

namespace keelkv::log {
namespace {

// Assumes that the records of the log have equal sizes.
std::uint64_t estimate_bytes_after(const LogStatus& status, Lsn lsn) {
  if (status.end.lsn <= std::max(lsn, status.start.lsn)) return 0;
  const auto record_count = static_cast<double>(status.end.lsn - std::max(lsn, status.start.lsn));
  return std::llround(status.size_bytes * record_count / (status.end.lsn - status.start.lsn));
}

void summarize_snapshots(const MemberTracker& members, SessionStatus& summary) {
  MemberReports reports = members.get_reports();
  Lsn intact_lsn = 0;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus*& status = reports[index];
    if (status != nullptr && has_obsolete_data((*members.get_membership())[index], *status))
      status = nullptr;
    if (status != nullptr && !status->is_snapshot_corrupt)
      intact_lsn = std::max(intact_lsn, status->snapshot.lsn);
  }
  // The intact sections of corrupt snapshots may add up to a whole, so they are the last resort.
  const bool has_intact_history = std::ranges::any_of(reports, [&](const LogStatus* status) {
    return status != nullptr && status->exists && !status->state.is_damaged &&
           status->start.lsn <= intact_lsn;
  });
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus* status = reports[index];
    if (status == nullptr ||
        (status->is_snapshot_corrupt && has_intact_history && status->snapshot.lsn > intact_lsn &&
         status->snapshot <= find_latest_end(*members.get_membership(), reports) &&
         !reach_injection_point("bug_require_corrupt_snapshot"))) {
      continue;
    }
    summary.members[index].snapshot_lsn = status->snapshot.lsn;
    summary.members[index].is_snapshot_corrupt = status->is_snapshot_corrupt;
    summary.snapshot = std::max(summary.snapshot, status->snapshot);
  }
  for (const LogStatus* status : reports) {
    if (status == nullptr) continue;
    summary.log_bytes_after_snapshot = std::max(
        summary.log_bytes_after_snapshot, estimate_bytes_after(*status, summary.snapshot.lsn));
  }
}

void summarize_exclusion(const MemberTracker& members, SessionStatus& summary) {
  const MemberReports reports = members.get_reports();
  const std::optional<Exclusion> exclusion = find_followed_exclusion(reports);
  if (!exclusion) return;
  const auto source_count = std::ranges::count_if(reports, [&](const LogStatus* status) {
    return status != nullptr && status->state.exclusion == exclusion &&
           status->state.exclusion_commit_epoch != 0;
  });
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    if (!exclusion->excludes(index)) continue;
    MemberStatus& member = summary.members[index];
    member.is_excluded = source_count >= std::ptrdiff_t{kQuorumSize};
    if (member.health == MemberHealth::kVoting) member.health = MemberHealth::kRecovering;
  }
}

void summarize_leader(const MemberTracker& members, SessionStatus& summary) {
  const MemberReports reports = members.get_reports();
  for (const LogStatus* status : reports) {
    if (status == nullptr || status->leader_epoch <= summary.leader_epoch) continue;
    summary.leader_epoch = status->leader_epoch;
    summary.leader_name = status->leader_name;
  }
  const auto leader = std::ranges::find_if(reports, [&](const LogStatus* status) {
    return status != nullptr && status->leader_epoch == summary.leader_epoch &&
           status->state.promised_epoch == summary.leader_epoch;
  });
  if (summary.leader_epoch == 0 || leader == reports.end()) return;
  const auto lease_count = std::ranges::count_if(reports, [&](const LogStatus* status) {
    return status != nullptr && status->lease.is_unexpired() &&
           !is_lease_revoked(status->lease, members.get_lease_evidence()) &&
           status->state.promised_proposer == (*leader)->state.promised_proposer;
  });
  summary.has_live_leader = lease_count >= std::ptrdiff_t{kQuorumSize};
}

}  // namespace

SessionStatus summarize_members(const MemberTracker& members) {
  SessionStatus summary;
  summary.has_misidentified_cluster = members.get_identifier().has_misidentified_cluster();
  if (!members.get_membership()) return summary;
  const MemberReports reports = members.get_reports();
  const MemberFlags is_unverified =
      members.get_detector().find_unverified_members(members.make_view(), reports);
  std::optional<Lsn> trim_lsn;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const Member& member = (*members.get_membership())[index];
    const LogStatus* status = reports[index];
    const MemberHealth health = get_member_health(member, status);
    summary.members.push_back(
        {member.node, is_unverified[index] ? std::min(health, MemberHealth::kRecovering) : health});
    if (members.is_outvoted(member.node.name)) {
      summary.members.back().health = MemberHealth::kDamaged;
    } else if (const auto& conflict = members.get_conflict()) {
      summary.members.back().has_conflicting_log = conflict->node_names.contains(member.node.name);
    }
    if (status == nullptr) continue;
    summary.members.back().is_following_leader =
        status->leader_epoch != 0 && status->leader_epoch == status->state.promised_epoch &&
        status->lease.is_unexpired() &&
        !has_lease_ended(status->lease, members.get_lease_evidence());
    const bool is_obsolete = has_obsolete_data(member, *status);
    // Another forced recovery would adopt such a log.
    if (!is_obsolete || status->end > find_latest_end(*members.get_membership(), reports))
      summary.members.back().end = status->end;
    if (is_obsolete) continue;
    summary.known_commit_lsn = std::max(summary.known_commit_lsn, status->commit_lsn);
    summary.log_bytes = std::max(summary.log_bytes, status->size_bytes);
    if (health == MemberHealth::kVoting) {
      trim_lsn = std::min(trim_lsn.value_or(status->start.lsn), status->start.lsn);
    }
  }
  summary.space_level = members.compute_space_level();
  summary.trim_lsn = trim_lsn.value_or(0);
  summarize_snapshots(members, summary);
  summarize_leader(members, summary);
  summarize_exclusion(members, summary);
  return summary;
}

}  // namespace keelkv::log
