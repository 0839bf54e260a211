// This file implements the part of QuorumSession that follows the log and decides when to campaign.
#include <algorithm>

#include "base/check.h"
#include "base/injection.h"
#include "log/client/quorum_session.h"

namespace keelkv::log {
namespace {

constexpr Duration kLagCheckInterval = 50ms;
constexpr Duration kPromiseTimeout = 500ms;
// This is enough for the previous rank's promises to become visible: two round trips and a sync.
constexpr Duration kRankDelay = 15ms;
constexpr std::uint32_t kMaxRank = 8;
constexpr Duration kSuccessorDelay = 150ms;
// When a cluster starts, its data nodes do not start at the same moment.
constexpr Duration kStartupRankDelay = 250ms;
constexpr Duration kNewLogRankDelay = 1s;
// A follower that lags campaigns once its feed has delivered nothing for this long.
constexpr Duration kFeedWaitTimeout = 100ms;
// A silent non-member matters only if two members have lost data. It counts as down after this
// time.
constexpr Duration kNonMemberTimeout = 10s;

}  // namespace

MonotonicTime QuorumSession::poll_role(Follower& follower, MonotonicTime now) {
  if (now < follower.next_check_time) [[likely]]
    return follower.next_check_time;
  follower.next_check_time = MonotonicTime::max();
  if (is_paused_ || is_waiting_for_snapshot_) return follower.next_check_time;
  if (apply_retained_data()) return follower.next_check_time = now;
  if (guard_.is_outvoted_commit(applied_)) {
    require_snapshot(true);
    return follower.next_check_time;
  }

  // Loading a snapshot is faster than replaying the entries that it covers.
  const bool prefers_snapshot = applied_.lsn == 0 && status_.snapshot.lsn > 0;
  if (prefers_snapshot || !feed_.update_source(applied_, now)) {
    require_snapshot(false);
    return follower.next_check_time;
  }
  if (applied_.lsn < status_.known_commit_lsn) follower.next_check_time = now + kLagCheckInterval;
  const MonotonicTime lag_check_time = follower.next_check_time;
  const MonotonicTime election_time = consider_election(follower, now);
  if (!is_follower()) return std::min(lag_check_time, election_time);
  return follower.next_check_time = std::min(follower.next_check_time, election_time);
}

void QuorumSession::handle_feed_data(ConnectionId connection, const FeedData& data,
                                     std::string_view entries) {
  if (is_paused_) return feed_.retain_data(data, entries, applied_.lsn);
  if (!feed_.accept_data(connection, data, applied_.lsn)) {
    if (!feed_.is_source(connection)) schedule_election_check();
    return;
  }
  const MonotonicTime now = context_.get_environment().get_time();
  if (data.state == FeedState::kDiverged) {
    // Until an election has quarantined the lost records, a rebuild could load them again. The
    // member repeats its report after each watch.
    if (status_.has_live_leader) require_snapshot(true);
    return;
  }
  if (data.state == FeedState::kUnreadable && feed_.record_unreadable_entry(applied_)) {
    // The next watch tries again.
    is_status_stale_ = true;
    return;
  }
  bool has_failed = data.state == FeedState::kTrimmed || data.state == FeedState::kUnreadable;

  const std::size_t payload_bytes = entries.size();
  while (!entries.empty() && !has_failed) {
    listener_.prefetch_entries(entries);
    const std::optional<EntryView> entry = take_verified_entry(entries);
    has_failed = !entry || entry->header.first_lsn != applied_.lsn + 1;
    if (!has_failed && !apply_entry(*entry)) {
      if (is_paused_) feed_.retain_data(data, entries, applied_.lsn);
      return;
    }
  }
  if (has_failed) {
    // The member's next status shows whether it has trimmed. Until then the others are tried.
    feed_.avoid_source(now);
    members_.invalidate_status(connection);
    return;
  }
  feed_.consume_data(data, payload_bytes, now);
  if (data.state != FeedState::kCurrent) return;
  has_reached_feed_end_ = true;
  is_status_stale_ |= !is_caught_up_ || force_request_.has_value();
  const Follower* follower = std::get_if<Follower>(&role_);
  if (follower != nullptr && follower->leaderless_since != MonotonicTime::max())
    schedule_election_check();
}

// Applies one message that has arrived during a pause. Returns false if none is left.
bool QuorumSession::apply_retained_data() {
  const std::optional<FeedReader::RetainedData> data = feed_.take_retained_data();
  if (!data) return false;
  for (std::string_view entries = data->entries; !entries.empty();) {
    listener_.prefetch_entries(entries);
    const std::optional<EntryView> entry = take_verified_entry(entries);
    if (!entry || entry->header.first_lsn != applied_.lsn + 1) return true;
    if (!apply_entry(*entry)) {
      if (is_paused_) feed_.return_retained_data({std::string(entries), data->state});
      return true;
    }
  }
  has_reached_feed_end_ |= data->state == FeedState::kCurrent;
  is_status_stale_ |= !is_caught_up_;
  return true;
}

// Returns false if the listener has paused or restarted the feed.
bool QuorumSession::apply_entry(const EntryView& entry) {
  KEELKV_CHECK(!is_leader() && entry.header.first_lsn == applied_.lsn + 1,
               "shard {} would apply lsn {} after lsn {} with is_leader {}", shard_id_,
               entry.header.first_lsn, applied_.lsn, is_leader());
  set_applied(entry.get_end());
  if (force_request_ && !status_.has_live_leader) [[unlikely]]
    force_request_->postpone_expiry(context_.get_environment().get_time());
  const bool is_own =
      !own_checksums_.empty() && (own_checksums_.back() == entry.header.checksum ||
                                  (entry.header.epoch <= last_used_epoch_ &&
                                   reach_injection_point("bug_identify_own_entry_by_epoch")));
  is_own ? own_checksums_.pop_back() : own_checksums_.clear();
  listener_.apply_entry(entry, is_own);
  return !is_interrupted_;
}

void QuorumSession::require_snapshot(bool has_diverged) {
  reach_injection_point(has_diverged ? "log_copy_diverged" : "log_snapshot_required");
  if (has_diverged) guard_.record_discarded_commit(applied_);
  feed_.stop();
  is_waiting_for_snapshot_ = true;
  is_caught_up_ = has_reached_feed_end_ = false;
  if (force_request_) force_request_->suspend_expiry(context_.get_environment().get_time());
  members_.update();
  update_status();
  schedule_election_check();
  listener_.handle_snapshot_required(has_diverged);
}

// Campaigns if it is this copy's turn. Otherwise returns when that will be.
MonotonicTime QuorumSession::consider_election(Follower& follower, MonotonicTime now) {
  const bool may_force = force_request_ && force_request_->permits_election(now);
  const bool needs_all_non_members = !members_.has_seen_leader() && now < non_member_deadline_ &&
                                     !reach_injection_point("bug_elect_without_paused_non_member");
  std::optional<Election> election;
  if (can_campaign() && members_.get_membership()) {
    ElectionInput input{.proposer = proposer_,
                        .last_used_epoch = std::max(last_used_epoch_, applied_.epoch),
                        .membership = *members_.get_membership(),
                        .reports = members_.get_reports(),
                        .may_force = may_force,
                        .log_nodes = context_.get_log_nodes(),
                        .lease_evidence = members_.get_lease_evidence()};
    input.predecessor_reports = members_.get_predecessor_reports(input.membership);
    input.elected_epoch = members_.get_elected_epoch();
    input.own_commit = applied_;
    input.needs_all_non_members = needs_all_non_members;
    if (may_force) skip_unreadable_logs(input);
    guard_.restrict_election(input);
    election = plan_election(input);
  }
  if (!election) {
    if (status_.has_live_leader) failed_election_count_ = election_timeout_count_ = 0;
    follower.leaderless_since = MonotonicTime::max();
    return follower.leaderless_since;
  }
  follower.leaderless_since = std::min(follower.leaderless_since, now);

  const Duration rank_delay = election->get_epoch() == 1 ? kNewLogRankDelay : kStartupRankDelay;
  // A preferred copy would otherwise keep taking the promises for elections that it cannot win.
  const Duration election_delay = may_force ? Duration::zero() : get_election_delay();
  MonotonicTime campaign_time =
      std::max({backoff_end_, follower.leaderless_since + election_delay,
                open_time_ + std::min(election_rank_, kMaxRank) * rank_delay});
  // A node that has yet to answer may hold later records, or know later members.
  if (election->get_epoch() > 1 && !members_.has_seen_leader() && members_.has_silent_peer() &&
      !reach_injection_point("bug_elect_without_silent_node")) {
    campaign_time = std::max(campaign_time, open_time_ + kFirstStatusTimeout + election_delay);
  }
  // What only another member knows as committed arrives with the adopted log instead.
  if (feed_.has_source_committed_after(applied_.lsn)) {
    campaign_time =
        std::max(campaign_time, feed_.get_progress_time() + kFeedWaitTimeout + election_delay);
  }
  if (now < campaign_time) return campaign_time;
  return start_candidacy(*std::move(election), needs_all_non_members, now);
}

MonotonicTime QuorumSession::start_candidacy(Election election, bool needs_all_non_members,
                                             MonotonicTime now) {
  feed_.stop();
  last_used_epoch_ = election.get_epoch();
  reach_injection_point("log_election_started");
  MonotonicTime deadline = now + extend_timeout(kPromiseTimeout, election_timeout_count_);
  if (needs_all_non_members && !election.get_non_members().empty()) {
    non_member_deadline_ = std::min(non_member_deadline_, now + kNonMemberTimeout);
    deadline = std::min(deadline, non_member_deadline_);
  }
  role_ = Candidate{std::make_unique<Candidacy>(context_, shard_id_, std::move(election), now),
                    deadline};
  return std::get<Candidate>(role_).candidacy->renew_promise_leases(now);
}

// A forced recovery continues before an entry that no member can read. The member that has it then
// quarantines its whole log, so another one first needs this copy's state, usually as a snapshot.
void QuorumSession::skip_unreadable_logs(ElectionInput& input) {
  const MemberFlags is_unreadable = feed_.find_unreadable_members(applied_);
  if (is_unreadable == MemberFlags{}) return;
  const bool is_accepted = force_request_->accepts_loss_of(is_unreadable);
  if (is_accepted && !std::exchange(is_caught_up_, true)) {
    is_status_stale_ = true;
    request_poll();
  }
  bool can_store_snapshot = false;
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const LogStatus* status = input.reports[index];
    if (status == nullptr || is_unreadable[index]) continue;
    can_store_snapshot |= status->exists;
    if (is_accepted && (std::max(status->end, status->snapshot) >= applied_ ||
                        reach_injection_point("bug_discard_only_readable_prefix"))) {
      input.is_unreadable = is_unreadable;
      return;
    }
  }
  // This election fails, but its promises create the log on an empty member.
  input.may_force = is_accepted && !can_store_snapshot;
}

Duration QuorumSession::get_election_delay() const {
  const Duration rank_delay = std::min(election_rank_, kMaxRank) * kRankDelay;
  for (const LogStatus* status : members_.get_reports()) {
    if (status == nullptr || status->successor_name.empty()) continue;
    if (status->successor_name == context_.get_options().node_name) return {};
    return kSuccessorDelay + rank_delay;
  }
  return rank_delay;
}

void QuorumSession::interrupt() {
  if (is_leader()) return;
  is_interrupted_ = true;
  feed_.stop();
  schedule_election_check();
}

}  // namespace keelkv::log
