// How a Shard follows its log: applying entries, changing roles and rebuilding.
#include "base/check.h"
#include "base/injection.h"
#include "base/logging.h"
#include "shard/shard.h"

namespace keelkv::shard {
namespace {

// Keeps a log that this copy cannot apply from being replayed in a tight loop.
constexpr Duration kMinRebuildInterval = 1s;

}  // namespace

void Shard::apply_entry(const log::EntryView& entry, bool is_own) {
  if (is_offloaded()) return defer_entry(entry, is_own);
  if (rebuild_state_ != RebuildState::kNone) return;
  apply_entry_from(entry, is_own, Lsn());
}

// Skips the records before `first_lsn`, which an earlier call has applied.
void Shard::apply_entry_from(const log::EntryView& entry, bool is_own, Lsn first_lsn) {
  const UnixMilliseconds watermark = database_->get_expiry_watermark();
  const std::uint64_t metadata_digest = database_->get_metadata_digest();
  std::vector<std::string> slow_records;
  const Result<Lsn> next_lsn = replayer_.apply_records(*database_, entry, first_lsn,
                                                       offload_runner_ != nullptr, slow_records);
  if (!next_lsn) return report_corruption(next_lsn.error());
  if (!slow_records.empty()) [[unlikely]] {
    return offload_replay(std::move(slow_records), entry, is_own, *next_lsn);
  }
  finish_entry(entry.get_last_lsn(), is_own,
               first_lsn != 0 || database_->get_metadata_digest() != metadata_digest);
  if (database_->get_expiry_watermark() != watermark) tracker_->wake_state_waiters();
}

void Shard::finish_entry(Lsn last_lsn, bool is_own, bool may_have_changed_metadata) {
  applied_lsn_ = last_lsn;
  if (may_have_changed_metadata) reload_slots();
  if (has_unresolved_term_ && is_own) {
    reach_injection_point("shard_own_entry_committed_after_demotion");
    tracker_->advance_commit(applied_lsn_);
  } else if (std::exchange(has_unresolved_term_, false)) {
    tracker_->seal_term();
  }
  if (role_ == Role::kLoading) update_role();
  forks_.update_feed_hold();
  schedule_database_work();
}

void Shard::handle_leadership_started() {
  if (is_offloaded()) {
    defer_event([this] { handle_leadership_started(); });
    return host_.handle_state_change();
  }
  if (std::exchange(has_unresolved_term_, false)) tracker_->seal_term();
  applied_lsn_ = session_->get_commit_lsn();
  is_accepting_commands_ = true;
  latency_sample_.reset();
  session_->set_backlog_limit(backlog_limit_.get_bytes());
  tracker_->begin_term(applied_lsn_);
  moves_.begin_term();
  forks_.abort_inherited_group();
  update_role();
  log_info("shard {}: primary in epoch {} at LSN {}", get_id(), get_epoch(), applied_lsn_);
}

void Shard::handle_commit(Lsn commit_lsn) {
  if (is_offloaded()) return defer_commit(commit_lsn);
  applied_lsn_ = commit_lsn;
  database_->mark_committed(commit_lsn);
  if (slots_.commit(commit_lsn)) handle_slot_change();
  tracker_->advance_commit(commit_lsn);
  forks_.handle_commit(commit_lsn);
  unavailable_since_.reset();
  if (std::exchange(is_backlog_blocking_, false)) tracker_->wake_state_waiters();
  if (expiry_.is_due()) host_.schedule_background_work();
  if (latency_sample_ && latency_sample_->lsn <= commit_lsn) {
    const Duration latency = host_.read_monotonic_clock() - latency_sample_->executed_at;
    commit_latency_.record(latency.count());
    backlog_limit_.record_commit_latency(latency);
    session_->set_backlog_limit(backlog_limit_.get_bytes());
    latency_sample_.reset();
  }
  schedule_database_work();
}

void Shard::handle_confirmation() { tracker_->advance_confirmation(); }

void Shard::handle_leadership_ended() {
  if (is_offloaded()) return defer_leadership_end();
  is_accepting_commands_ = false;
  has_unresolved_term_ = true;
  moves_.end_term();
  database_->roll_back_to(applied_lsn_);
  forks_.interrupt_requests(applied_lsn_);
  host_.schedule_background_work();
  reload_slots();
  tracker_->end_term();
  update_role();
  host_.handle_rollback();
  log_info("shard {}: no longer primary, at LSN {}", get_id(), applied_lsn_);
  if (std::exchange(must_rebuild_after_term_, false)) schedule_rebuild();
}

void Shard::report_corruption(const Error& cause) {
  if (is_offloaded()) return defer_event([this, cause] { report_corruption(cause); });
  log_error("shard {}: rebuilding this copy: {}", get_id(), cause.message);
  divergence_.report_rebuild(cause);
  discard_copy();
}

void Shard::set_unloaded(bool is_unloaded) {
  is_unloaded_ = is_unloaded;
  if (rebuild_state_ != RebuildState::kNone) rebuild_state_ = RebuildState::kScheduled;
  if (is_unloaded) discard_copy();
}

void Shard::discard_copy() {
  if (is_offloaded()) return defer_event([this] { discard_copy(); });
  if (session_->is_leader()) {
    must_rebuild_after_term_ = true;
    hand_over({});
  } else {
    schedule_rebuild();
  }
}

void Shard::handle_snapshot_required(bool has_diverged) {
  if (is_offloaded()) return defer_event([=, this] { handle_snapshot_required(has_diverged); });
  schedule_rebuild();
  if (has_diverged) min_serving_lsn_ = 0;
}

void Shard::schedule_rebuild() {
  session_->pause_feed();
  min_serving_lsn_ = std::max(min_serving_lsn_, applied_lsn_);
  // A snapshot does not say which of the last term's records it contains.
  has_unresolved_term_ = false;
  if (rebuild_state_ == RebuildState::kNone) rebuild_state_ = RebuildState::kScheduled;
  update_role();
  host_.schedule_background_work();
}

void Shard::start_rebuild() {
  if (is_unloaded_) {
    rebuild_state_ = RebuildState::kUnloaded;
    return replace_database(std::make_unique<store::Database>());
  }
  refresh_time();
  if (now_ < next_rebuild_time_) return;
  next_rebuild_time_ = now_ + kMinRebuildInterval;
  rebuild_state_ = RebuildState::kLoading;
  auto empty_database = std::make_unique<store::Database>();
  if (const Lsn snapshot_lsn = session_->get_status().snapshot.lsn; snapshot_lsn == 0) {
    install_database(std::move(empty_database), {});
  } else {
    replace_database(std::move(empty_database));
    host_.load_snapshot(snapshot_lsn);
  }
}

void Shard::install_database(std::unique_ptr<store::Database> database, log::Position position) {
  KEELKV_CHECK(rebuild_state_ == RebuildState::kLoading);
  replace_database(std::move(database));
  applied_lsn_ = position.lsn;
  replayer_.restart_from(position.lsn);
  rebuild_state_ = RebuildState::kNone;
  reload_slots();
  if (ReceiptListener* listener = replayer_.find_receipt_listener()) listener->handle_log_gap();
  session_->restart_from(position);
  session_->resume_feed();
  update_role();
}

void Shard::replace_database(std::unique_ptr<store::Database> database) {
  forks_.interrupt_requests(applied_lsn_);
  forks_.discard_group();
  host_.schedule_background_work();
  database_->detach_listeners();
  host_.dispose_database(std::exchange(database_, std::move(database)));
  database_->set_observer(key_observer_);
  database_->set_task_runner(make_task_runner(TaskLength::kLong));
  update_served_slots();
  host_.handle_rollback();
}

void Shard::reload_slots() {
  store::Transaction& transaction = database_->begin({.mode = store::TransactionMode::kReplica});
  const bool has_changed = slots_.load(transaction);
  std::ignore = transaction.finish();
  if (has_changed) handle_slot_change();
}

void Shard::handle_slot_change() {
  update_served_slots();
  if (moves_.get_source().is_active()) host_.schedule_background_work();
  wake_slot_waiters();
  host_.handle_state_change();
}

void Shard::update_role() {
  const log::SessionStatus& status = session_->get_status();
  Role role = Role::kLoading;
  std::string_view primary_node;
  if (tracker_->get_active_term_id() != 0) {
    role = Role::kPrimary;
    primary_node = options_.node_name;
  } else {
    const bool was_serving = role_ != Role::kLoading;
    if (rebuild_state_ == RebuildState::kNone &&
        (was_serving || (status.is_caught_up && applied_lsn_ >= min_serving_lsn_))) {
      role = Role::kReplica;
    }
    // This node's name is that of a term that has ended or has yet to begin.
    if (status.has_live_leader && status.leader_name != options_.node_name) {
      primary_node = status.leader_name;
    }
  }
  if (role == role_ && primary_node == primary_node_ && get_epoch() == announced_epoch_) return;

  role_ = role;
  update_served_slots();
  primary_node_ = primary_node;
  announced_epoch_ = get_epoch();
  if (role_ != Role::kLoading) divergence_.report_recovery();
  if (!primary_node_.empty()) unavailable_since_.reset();
  tracker_->set_primary_known(!primary_node_.empty());
  host_.handle_state_change();
}

}  // namespace keelkv::shard
