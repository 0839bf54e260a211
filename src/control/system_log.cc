#include "control/system_log.h"

#include <cstdlib>

#include "base/check.h"
#include "base/logging.h"

namespace keelkv::control {

namespace {

// A copy that has caught up with a member, but not with a leader, may hold an outdated map. It acts
// on that only after this long, so that data nodes can start while the system log has no majority.
constexpr Duration kLeaderTimeout = 2s;
constexpr Duration kTransferCheckInterval = 250ms;

}  // namespace

SystemLog::SystemLog(log::LogClient& client, MapSnapshotStore& snapshots, Options options,
                     std::function<void()> handle_change)
    : client_(client),
      snapshots_(snapshots),
      options_(std::move(options)),
      handle_change_(std::move(handle_change)),
      session_(client.open_session(options_.session, *this)) {}

MonotonicTime SystemLog::poll(MonotonicTime now) {
  if (now < next_transfer_time_) return next_transfer_time_;
  next_transfer_time_ = now + kTransferCheckInterval;
  const log::SessionStatus& status = session_->get_status();
  if (!is_loaded_ && status.is_caught_up && !needs_snapshot_) {
    if (!caught_up_time_) caught_up_time_ = now;
    is_loaded_ = now - *caught_up_time_ >= kLeaderTimeout;
    if (is_loaded_) handle_change_();
  }
  if (snapshots_.is_busy()) return next_transfer_time_;
  const bool is_upload_requested = std::exchange(is_snapshot_requested_, false);
  const auto has_log = [](const log::MemberStatus& member) { return member.end.lsn > 0; };
  if (needs_snapshot_ && status.snapshot.lsn == 0 && std::ranges::any_of(status.members, has_log)) {
    // The snapshot has been lost, or found to be corrupt.
    install_snapshot({});
  } else if (needs_snapshot_) {
    snapshots_.download(status, std::bind_front(&SystemLog::install_snapshot, this));
  } else if (is_upload_requested ||
             (session_->is_leader() && bytes_since_snapshot_ >= options_.snapshot_after_bytes)) {
    bytes_since_snapshot_ = 0;
    snapshots_.upload(status, {session_->get_commit_position(), map_});
  }
  return next_transfer_time_;
}

void SystemLog::mark_loaded() {
  if (!std::exchange(is_loaded_, true)) handle_change_();
}

bool SystemLog::has_applied(log::Position position) const {
  return !needs_snapshot_ && session_->get_commit_position() >= position;
}

log::Position SystemLog::get_highest_position() const {
  return std::max(position_before_reload_, session_->get_commit_position());
}

void SystemLog::query_end(log::LogClient::PositionCallback callback) {
  std::vector<log::NodeAddress> nodes;
  for (const log::MemberStatus& member : session_->get_status().members) {
    nodes.push_back(member.node);
  }
  client_.query_log_end(options_.session.shard_id, nodes.empty() ? options_.session.seeds : nodes,
                        std::move(callback));
}

void SystemLog::propose(const std::vector<MapChange>& changes, CommitCallback callback) {
  KEELKV_CHECK(can_propose());
  std::string record = encode_map_record(changes);
  const Lsn lsn = session_->append(record);
  proposal_ = Proposal{lsn, std::move(record), std::move(callback)};
}

void SystemLog::set_eligible(bool is_eligible) {
  session_->set_eligible(is_eligible);
  if (!is_eligible && session_->is_leader() && !std::exchange(is_stepping_down_, true)) {
    session_->release_leadership({});
  }
}

CopyStatus SystemLog::make_status() const {
  const log::SessionStatus& status = session_->get_status();
  const CopyRole follower_role = is_loaded_ ? CopyRole::kReplica : CopyRole::kLoading;
  return {.shard_id = kSystemShardId,
          .role = session_->is_leader() ? CopyRole::kPrimary : follower_role,
          .epoch = session_->get_epoch(),
          .applied_lsn = session_->get_commit_lsn(),
          .commit_lsn = session_->get_commit_lsn(),
          .snapshot_lsn = status.snapshot.lsn,
          .log_bytes = status.log_bytes,
          .is_taking_snapshot = is_snapshot_requested_ || snapshots_.is_busy(),
          .log_members = status.members,
          .commit_loss = status.commit_loss,
          .commit_epoch = session_->get_commit_position().epoch,
          .snapshot_epoch = status.snapshot.epoch};
}

void SystemLog::apply_entry(const log::EntryView& entry, bool /*is_own*/) {
  entry.for_each_record(std::bind_front(&SystemLog::apply_record, this));
  handle_status_changed();
}

void SystemLog::handle_leadership_started() {
  is_loaded_ = true;
  handle_change_();
}

void SystemLog::handle_commit(Lsn commit_lsn) {
  if (!proposal_ || proposal_->lsn > commit_lsn) return;
  const Proposal proposal = *std::exchange(proposal_, std::nullopt);
  apply_record(proposal.lsn, proposal.record);
  handle_change_();
  proposal.callback(proposal.lsn);
}

void SystemLog::handle_leadership_ended() {
  is_stepping_down_ = false;
  if (const std::optional<Proposal> proposal = std::exchange(proposal_, std::nullopt)) {
    proposal->callback(
        make_error(ErrorCode::kTimeout,
                   "the controller changed; the request may or may not have been applied"));
  }
  handle_change_();
}

void SystemLog::handle_snapshot_required(bool has_diverged) {
  if (has_diverged) {
    is_loaded_ = false;
    caught_up_time_.reset();
  }
  needs_snapshot_ = true;
  if (session_->get_status().snapshot.lsn == 0) return install_snapshot({});
  next_transfer_time_ = MonotonicTime::min();
  handle_change_();
}

void SystemLog::handle_status_changed() {
  const log::SessionStatus& status = session_->get_status();
  if (status.has_misidentified_cluster) {
    log_error("stopping, because the cluster map came from a log node of another cluster");
    std::_Exit(EXIT_FAILURE);
  }
  is_loaded_ |= !needs_snapshot_ && status.is_caught_up && status.has_live_leader &&
                session_->get_commit_position().epoch >= status.leader_epoch;
  handle_change_();
}

void SystemLog::apply_record(Lsn lsn, std::string_view record) {
  if (record.empty()) return;
  const Result<std::vector<MapChange>> changes = decode_map_record(record);
  KEELKV_CHECK(changes, "cannot apply record {} of the system log: {}", lsn,
               changes.error().message);
  for (const MapChange& change : *changes) map_.apply_change(change);
  map_lsn_ = lsn;
  bytes_since_snapshot_ += record.size();
}

void SystemLog::install_snapshot(MapSnapshot snapshot) {
  if (!std::exchange(needs_snapshot_, false)) return;
  if (snapshot.position.lsn < map_lsn_) is_loaded_ = false;
  map_ = std::move(snapshot.map);
  map_lsn_ = snapshot.position.lsn;
  bytes_since_snapshot_ = 0;
  position_before_reload_ = get_highest_position();
  session_->restart_from(snapshot.position);
  handle_change_();
}

}  // namespace keelkv::control
