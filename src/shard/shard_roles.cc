// How a Shard follows its log: applying entries, changing roles and rebuilding.
#include "base/check.h"
#include "base/injection.h"
#include "base/logging.h"
#include "shard/shard.h"
#include "store/key_prefetcher.h"

namespace keelkv::shard {
namespace {

// Keeps a log that this copy cannot apply from being replayed in a tight loop.
constexpr Duration kMinRebuildInterval = 1s;
// The database prefetches a larger entry in batches of its own.
constexpr std::size_t kMaxPrefetchedRecordCount = 32;

}  // namespace

// A busy worker has many shards, so an entry often has too few records to prefetch them by itself.
void Shard::prefetch_entries(std::string_view entries) {
  if (is_offloaded() || applied_lsn_ < prefetched_lsn_) return;
  store::KeyPrefetcher& prefetcher = store::get_key_prefetcher();
  prefetched_lsn_ = applied_lsn_;
  while (const std::optional<log::EntryView> entry = log::parse_entry(entries)) {
    if (entry->get_last_lsn() - applied_lsn_ > kMaxPrefetchedRecordCount) break;
    prefetched_lsn_ = entry->get_last_lsn();
    entries.remove_prefix(entry->bytes.size());
    entry->for_each_record([&](Lsn, std::string_view record) {
      const std::optional<store::KeyLookup> lookup =
          store::peek_first_lookup(strip_forwarding_data(record));
      if (lookup) prefetcher.add_lookup(database_->get_state(), lookup->location) = *lookup;
    });
  }
  prefetcher.prefetch_all();
}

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
  const Result<Lsn> next_lsn = apply_records(entry, first_lsn, slow_records);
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
  update_feed_hold();
  schedule_database_work();
}

// Returns the LSN of the first record that is neither applied nor in `slow_records`.
Result<Lsn> Shard::apply_records(const log::EntryView& entry, Lsn first_lsn,
                                 std::vector<std::string>& slow_records) {
  Status status;
  Lsn next_lsn = first_lsn;
  const bool is_prefetched = entry.get_last_lsn() <= prefetched_lsn_;
  const auto apply_batch = [&] {
    if (status)
      status = database_->apply_records(record_batch_, offload_runner_ ? &slow_records : nullptr);
    record_batch_.clear();
  };
  const auto apply_earlier_records = [&] {
    apply_batch();
    for (const std::string& effects : std::exchange(slow_records, {})) {
      if (status) status = database_->apply_record(effects);
    }
  };
  entry.for_each_record([&](Lsn lsn, std::string_view record) {
    if (lsn < first_lsn) return;
    std::optional<Receipt> receipt;
    if (has_receipt(record)) receipt = take_receipt(record);
    if (is_digest_record(record) || is_group_record(record)) [[unlikely]] {
      apply_batch();
    }
    if (!status || !slow_records.empty()) return;
    next_lsn = lsn + 1;
    if (receipt && receipt_listener_ != nullptr)
      receipt_listener_->handle_receipt(*receipt,
                                        {lsn, entry.header.timestamp, apply_earlier_records});
    if (is_digest_record(record)) [[unlikely]] {
      status = divergence_.check_digest(record, entry.header.epoch, lsn, database_->get_digest());
    } else if (get_record_type(record) == RecordType::kFence) [[unlikely]] {
      if (receipt_listener_ != nullptr) receipt_listener_->handle_fence();
    } else if (is_group_record(record)) [[unlikely]] {
      status = apply_group_record(record);
    } else if (!record.empty() && !reach_injection_point("bug_skip_record_on_replica")) {
      record_batch_.push_back(record);
      if (is_prefetched) apply_batch();  // A batch of one is not prefetched again.
    }
  });
  apply_batch();
  KEELKV_RETURN_IF_ERROR(status);
  return next_lsn;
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
  tracker_->begin_term(applied_lsn_);
  if (!reach_injection_point("bug_forget_readers_at_failover")) {
    move_source_.begin_term(host_.read_monotonic_clock());
    move_target_.begin_term(host_.read_monotonic_clock());
  }
  abort_inherited_group();
  update_role();
  log_info("shard {}: primary in epoch {} at LSN {}", get_id(), get_epoch(), applied_lsn_);
}

void Shard::handle_commit(Lsn commit_lsn) {
  if (is_offloaded()) return defer_commit(commit_lsn);
  applied_lsn_ = commit_lsn;
  database_->mark_committed(commit_lsn);
  if (slots_.commit(commit_lsn)) handle_slot_change();
  tracker_->advance_commit(commit_lsn);
  advance_groups(commit_lsn);
  unavailable_since_.reset();
  if (std::exchange(is_backlog_blocking_, false)) tracker_->wake_state_waiters();
  if (is_expiry_due_) host_.schedule_background_work();
  if (latency_sample_ && latency_sample_->lsn <= commit_lsn) {
    commit_latency_.record((host_.read_monotonic_clock() - latency_sample_->executed_at).count());
    latency_sample_.reset();
  }
  schedule_database_work();
}

void Shard::handle_confirmation() { tracker_->advance_confirmation(); }

void Shard::handle_leadership_ended() {
  if (is_offloaded()) return defer_leadership_end();
  is_accepting_commands_ = false;
  has_unresolved_term_ = true;
  move_source_.end_term();
  move_target_.end_term();
  database_->roll_back_to(applied_lsn_);
  interrupt_forks();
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
  applied_lsn_ = prefetched_lsn_ = position.lsn;
  rebuild_state_ = RebuildState::kNone;
  reload_slots();
  if (receipt_listener_ != nullptr) receipt_listener_->handle_log_gap();
  session_->restart_from(position);
  session_->resume_feed();
  update_role();
}

void Shard::replace_database(std::unique_ptr<store::Database> database) {
  interrupt_forks();
  group_replayer_.discard_group();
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
  if (move_source_.is_active()) host_.schedule_background_work();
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
