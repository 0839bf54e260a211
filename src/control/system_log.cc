#include "control/system_log.h"

#include "base/check.h"

namespace keelkv::control {

SystemLog::SystemLog(log::LogClient& client, log::SessionOptions options,
                     std::function<void()> handle_change)
    : handle_change_(std::move(handle_change)),
      session_(client.open_session(std::move(options), *this)) {}

void SystemLog::propose(std::vector<MapChange> changes, CommitCallback callback) {
  KEELKV_CHECK(can_propose());
  const Lsn lsn = session_->append(encode_map_record(changes));
  proposal_ = Proposal{lsn, std::move(changes), std::move(callback)};
}

void SystemLog::set_eligible(bool is_eligible) {
  session_->set_eligible(is_eligible);
  if (!is_eligible && session_->is_leader() && !std::exchange(is_resigning_, true)) {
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
          .log_bytes = status.log_bytes,
          .log_members = status.members};
}

void SystemLog::apply_entry(const log::EntryView& entry, bool /*is_own*/) {
  entry.for_each_record([this](Lsn lsn, std::string_view record) {
    if (record.empty()) return;
    const Result<std::vector<MapChange>> changes = decode_map_record(record);
    KEELKV_CHECK(changes, "cannot apply record {} of the system log: {}", lsn,
                 changes.error().message);
    apply_changes(lsn, *changes);
  });
  handle_status_changed();
}

void SystemLog::handle_leadership_started() {
  is_loaded_ = true;
  handle_change_();
}

void SystemLog::handle_commit(Lsn commit_lsn) {
  if (!proposal_ || proposal_->lsn > commit_lsn) return;
  const Proposal proposal = *std::exchange(proposal_, std::nullopt);
  apply_changes(proposal.lsn, proposal.changes);
  handle_change_();
  proposal.callback(proposal.lsn);
}

void SystemLog::handle_leadership_ended() {
  is_resigning_ = false;
  if (const std::optional<Proposal> proposal = std::exchange(proposal_, std::nullopt)) {
    proposal->callback(
        make_error(ErrorCode::kTimeout,
                   "the controller changed; the request may or may not have been applied"));
  }
  handle_change_();
}

// The system log is never trimmed, so only a forced recovery leads here.
void SystemLog::handle_snapshot_required(bool /*has_diverged*/) {
  map_ = {};
  map_lsn_ = 0;
  is_loaded_ = false;
  session_->restart_from({});
  handle_change_();
}

void SystemLog::handle_status_changed() {
  is_loaded_ = is_loaded_ || session_->get_status().is_caught_up;
  handle_change_();
}

void SystemLog::apply_changes(Lsn lsn, const std::vector<MapChange>& changes) {
  for (const MapChange& change : changes) map_.apply_change(change);
  map_lsn_ = lsn;
}

}  // namespace keelkv::control
