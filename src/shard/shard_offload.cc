// How a Shard continues while another thread has its database.
#include "base/check.h"
#include "base/injection.h"
#include "shard/shard.h"

namespace keelkv::shard {
namespace {

// A replica applies this much in a few milliseconds. Pausing its feed at once would let a series of
// slow reads starve it, because each pause discards the entries in flight.
constexpr std::size_t kMaxDeferredEntryBytes = 256 * kKiB;

}  // namespace

store::Transaction& Shard::begin_offload(ReplyGate& gate, const Request& request,
                                         store::KeyObserver& observer) {
  KEELKV_CHECK(!is_offloaded() && !request.may_read_committed);
  if (key_observer_ != nullptr) database_->set_observer(&observer);
  store::Transaction& transaction = begin_command(gate, request, select_mode(gate, request));
  offload_ = std::make_unique<OffloadState>(OffloadState{.database = std::move(database_),
                                                         .transaction = &transaction,
                                                         .start_time = now_,
                                                         .last_lsn = session_->get_last_lsn()});
  return transaction;
}

// A leader that raises its epoch takes the next LSN for that.
bool Shard::may_finish_offload() const {
  // The read of a replica that has been elected must not delay the failover.
  if (role_ != Role::kPrimary) return !session_->is_leader();
  return is_accepting_commands_ && (session_->get_last_lsn() == offload_->last_lsn ||
                                    reach_injection_point("bug_keep_lsn_of_offloaded_request"));
}

Dependency Shard::finish_offload(ReplyGate& gate, const Request& request, std::size_t reply_begin) {
  KEELKV_CHECK(may_finish_offload());
  reclaim_database();
  Dependency dependency;
  const bool is_finished =
      finish_command(gate, request, reply_begin, *offload_->transaction, dependency);
  KEELKV_CHECK(is_finished);
  return dependency;
}

void Shard::abandon_offload() {
  reclaim_database();
  postponed_request_.reset();
  const store::TransactionResult result = offload_->transaction->finish();
  KEELKV_CHECK(result.effects.empty(), "{} bytes of effects remain", result.effects.size());
}

// `entry` continues at `next_lsn` after `records`.
void Shard::offload_replay(std::vector<std::string> records, const log::EntryView& entry,
                           bool is_own, Lsn next_lsn) {
  reach_injection_point("offload_replay_started");
  store::Database& database = *database_;
  database.set_observer(nullptr);
  offload_ = std::make_unique<OffloadState>(
      OffloadState{.database = std::move(database_), .start_time = host_.read_monotonic_clock()});
  pause_feed_during_offload();
  if (const Lsn last_lsn = entry.get_last_lsn(); next_lsn > last_lsn) {
    defer_event([=, this] { finish_entry(last_lsn, is_own, /*may_have_changed_metadata=*/true); });
  } else {
    defer_event([this, bytes = std::string(entry.bytes), is_own, next_lsn] {
      apply_entry_from(log::parse_entry(bytes).value(), is_own, next_lsn);
    });
  }

  const auto status = std::make_shared<Status>();
  auto replay_records = [&database, status, records = std::move(records)] {
    for (const std::string& effects : records) {
      if (*status) *status = database.apply_record(effects);
    }
  };
  offload_runner_(std::move(replay_records), [this, status] {
    reclaim_database();
    if (!*status) offload_->deferred_events.front() = [&] { report_corruption(status->error()); };
    // The key observer has missed the changes.
    host_.handle_rollback();
    resume_after_offload();
  });
}

void Shard::reclaim_database() {
  database_ = std::move(offload_->database);
  database_->set_observer(key_observer_);
  refresh_time();
}

void Shard::resume_after_offload() {
  const std::unique_ptr<OffloadState> offload = std::move(offload_);
  if (offload->has_paused_feed) session_->resume_feed();
  if (offload->has_deferred_commit) handle_commit(applied_lsn_);
  for (auto& event : offload->deferred_events) event();
  // A deferred entry may have started a slow replay, which has deferred the later events again.
  if (is_offloaded()) return;
  update_role();
  tracker_->wake_state_waiters();
  if (offload->has_deferred_tick) tick();
  // The next slow request may start before the host finds time for this step.
  run_background_step();
  host_.schedule_background_work();
}

Admission Shard::wait_for_offload(ReplyGate& gate) {
  std::optional<MonotonicTime> waiting_since = offload_->start_time;
  return wait_for_admission(gate, waiting_since);
}

void Shard::defer_event(std::move_only_function<void()> event) {
  offload_->deferred_events.push_back(std::move(event));
}

void Shard::defer_entry(const log::EntryView& entry, bool is_own) {
  reach_injection_point("offload_entry_deferred");
  offload_->deferred_entry_bytes += entry.bytes.size();
  defer_event([this, bytes = std::string(entry.bytes), is_own] {
    apply_entry(log::parse_entry(bytes).value(), is_own);
  });
  bool must_pause = offload_->deferred_entry_bytes >= kMaxDeferredEntryBytes;
  entry.for_each_record([&](Lsn, std::string_view record) {
    must_pause |= get_record_type(record) == RecordType::kGroupPrepare;
  });
  if (must_pause) pause_feed_during_offload();
}

// Earlier replies must not wait for the slow request. Only their undo records do.
void Shard::defer_commit(Lsn commit_lsn) {
  if (role_ != Role::kPrimary) return defer_event([=, this] { handle_commit(commit_lsn); });
  reach_injection_point("offload_commit_deferred");
  applied_lsn_ = commit_lsn;
  offload_->has_deferred_commit = true;
  tracker_->advance_commit(commit_lsn);
}

// A paused copy does not campaign, so no commit or confirmation of a later term can arrive.
void Shard::defer_leadership_end() {
  reach_injection_point("offload_leadership_ended");
  is_accepting_commands_ = false;
  pause_feed_during_offload();
  defer_event([this] { handle_leadership_ended(); });
  host_.handle_state_change();
}

void Shard::pause_feed_during_offload() {
  if (!std::exchange(offload_->has_paused_feed, true)) session_->pause_feed();
}

}  // namespace keelkv::shard
