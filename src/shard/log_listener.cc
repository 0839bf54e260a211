#include "shard/log_listener.h"

#include "base/injection.h"
#include "base/threshold.h"
#include "store/database_state.h"

namespace keelkv::shard {
namespace {

// A replica applies this much in a few milliseconds. Pausing its feed at once would let a series of
// slow reads starve it, because each pause ends the feed.
constexpr std::size_t kMaxDeferredEntryBytes = 256 * kKiB;
// A worker commits or undoes this many undo records in a few milliseconds.
constexpr Threshold kMaxInlineUndoCount{"inline_undo_records", 32 * 1024, 8, 400};

bool is_commit_slow(const store::UndoLog& undo_log, Lsn commit_lsn) {
  const std::size_t max_count = kMaxInlineUndoCount.get();
  return undo_log.get_size() > max_count &&
         undo_log.get(undo_log.get_end_sequence() - undo_log.get_size() + max_count).lsn <=
             commit_lsn;
}

// One undo record can restore a whole range of elements.
bool is_rollback_slow(const store::UndoLog& undo_log) {
  constexpr std::size_t kInverseBytesPerElement = 32;
  return undo_log.get_size() + (undo_log.get_inverse_bytes() / kInverseBytesPerElement) >
         kMaxInlineUndoCount.get();
}

}  // namespace

void LogListener::apply_entry(const log::EntryView& entry, bool is_own) {
  if (context_.is_offloaded()) return defer_entry(entry, is_own);
  if (context_.rebuild_state != RebuildState::kNone) return;
  apply_entry_from(entry, is_own, Lsn());
}

// Skips the records before `first_lsn`, which an earlier call has applied.
void LogListener::apply_entry_from(const log::EntryView& entry, bool is_own, Lsn first_lsn) {
  const UnixMilliseconds watermark = context_.database->get_expiry_watermark();
  const std::uint64_t metadata_digest = context_.database->get_metadata_digest();
  std::vector<std::string> slow_records;
  const Result<Lsn> next_lsn = replayer_.apply_records(*context_.database, entry, first_lsn,
                                                       offload_runner_ != nullptr, slow_records);
  if (!next_lsn) return rebuilder_.report_corruption(next_lsn.error());
  if (!slow_records.empty()) [[unlikely]] {
    return offload_replay(std::move(slow_records), entry, is_own, *next_lsn);
  }
  roles_.finish_entry(
      entry.get_last_lsn(), is_own,
      first_lsn != 0 || context_.database->get_metadata_digest() != metadata_digest);
  if (context_.database->get_expiry_watermark() != watermark)
    context_.tracker->wake_state_waiters();
}

void LogListener::handle_leadership_started() {
  if (!context_.is_offloaded()) return roles_.handle_leadership_started();
  context_.defer_event([this] { handle_leadership_started(); });
  context_.host.handle_state_change();
}

void LogListener::handle_commit(Lsn commit_lsn) {
  if (context_.is_offloaded()) return defer_commit(commit_lsn);
  if (is_commit_slow(context_.database->get_state().undo_log, commit_lsn) && offload_runner_)
      [[unlikely]] {
    reach_injection_point("offload_commit_started");
    offload_undo_work(
        [commit_lsn](store::Database& database) { database.mark_committed(commit_lsn); });
    return defer_commit(commit_lsn);
  }
  roles_.handle_commit(commit_lsn);
  maintenance_.handle_commit();
}

void LogListener::handle_leadership_ended() {
  if (context_.is_offloaded()) return defer_leadership_end();
  if (is_rollback_slow(context_.database->get_state().undo_log) && offload_runner_) {
    reach_injection_point("offload_rollback_started");
    roles_.prepare_rollback();
    offload_undo_work(
        [lsn = context_.applied_lsn](store::Database& database) { database.roll_back_to(lsn); });
    return defer_leadership_end();
  }
  roles_.handle_leadership_ended();
  rebuilder_.handle_leadership_ended();
}

void LogListener::handle_clock_sample() {
  maintenance_.handle_clock_sample();
  admission_.handle_clock_sample();
}

store::Database& LogListener::take_database() {
  context_.database->set_observer(nullptr);
  context_.offload = std::make_unique<OffloadState>(
      OffloadState{.database = std::move(context_.database),
                   .start_time = context_.host.read_monotonic_clock()});
  return *context_.offload->database;
}

void LogListener::offload_undo_work(std::function<void(store::Database&)> work) {
  offload_runner_([&database = take_database(), work = std::move(work)] { work(database); },
                  [this] {
                    context_.reclaim_database();
                    resume_after_offload();
                  });
}

// `entry` continues at `next_lsn` after `records`.
void LogListener::offload_replay(std::vector<std::string> records, const log::EntryView& entry,
                                 bool is_own, Lsn next_lsn) {
  reach_injection_point("offload_replay_started");
  const ReplayLimits limits = context_.host.get_replay_limits();
  limits.report_memory();
  store::Database& database = take_database();
  pause_feed_during_offload();
  if (const Lsn last_lsn = entry.get_last_lsn(); next_lsn > last_lsn) {
    context_.defer_event(
        [=, this] { roles_.finish_entry(last_lsn, is_own, /*may_have_changed_metadata=*/true); });
  } else {
    context_.defer_event([this, bytes = std::string(entry.bytes), is_own, next_lsn] {
      apply_entry_from(log::parse_entry(bytes).value(), is_own, next_lsn);
    });
  }

  const auto status = std::make_shared<Status>();
  auto replay_records = [&database, status, records = std::move(records), limits] {
    *status = limits.run_replay([&]() -> Status {
      for (const std::string& effects : records) {
        KEELKV_RETURN_IF_ERROR(database.apply_record(effects));
      }
      return {};
    });
  };
  offload_runner_(std::move(replay_records), [this, status] {
    context_.reclaim_database();
    if (*status) *status = replayer_.check_last_change(*context_.database);
    if (!*status)
      context_.offload->deferred_events.front() = [&] {
        rebuilder_.report_corruption(status->error());
      };
    // The key observer has missed the changes.
    context_.host.handle_rollback();
    resume_after_offload();
  });
}

void LogListener::resume_after_offload() {
  const std::unique_ptr<OffloadState> offload = std::move(context_.offload);
  if (offload->has_paused_feed) context_.session->resume_feed();
  if (offload->has_deferred_commit) handle_commit(context_.applied_lsn);
  for (auto& event : offload->deferred_events) event();
  // A deferred entry may have started a slow replay, which has deferred the later events again.
  if (context_.is_offloaded()) return;
  roles_.update_role();
  context_.tracker->wake_state_waiters();
  if (offload->has_deferred_tick) maintenance_.tick();
  // The next slow request may start before the host finds time for this step.
  maintenance_.run_background_step();
  context_.host.schedule_background_work();
}

void LogListener::defer_entry(const log::EntryView& entry, bool is_own) {
  reach_injection_point("offload_entry_deferred");
  context_.offload->deferred_entry_bytes += entry.bytes.size();
  context_.defer_event([this, bytes = std::string(entry.bytes), is_own] {
    apply_entry(log::parse_entry(bytes).value(), is_own);
  });
  bool must_pause = context_.offload->deferred_entry_bytes >= kMaxDeferredEntryBytes;
  entry.for_each_record([&](Lsn, std::string_view record) {
    must_pause |= get_record_type(record) == RecordType::kGroupPrepare;
  });
  if (must_pause) pause_feed_during_offload();
}

// Earlier replies must not wait for the slow request. Only their undo records do.
void LogListener::defer_commit(Lsn commit_lsn) {
  if (context_.role != Role::kPrimary)
    return context_.defer_event([=, this] { handle_commit(commit_lsn); });
  reach_injection_point("offload_commit_deferred");
  context_.applied_lsn = commit_lsn;
  context_.offload->has_deferred_commit = true;
  context_.tracker->advance_commit(commit_lsn);
}

// A paused copy does not campaign, so no commit or confirmation of a later term can arrive.
void LogListener::defer_leadership_end() {
  reach_injection_point("offload_leadership_ended");
  context_.is_accepting_commands = false;
  pause_feed_during_offload();
  context_.defer_event([this] { handle_leadership_ended(); });
  context_.host.handle_state_change();
}

void LogListener::pause_feed_during_offload() {
  if (!std::exchange(context_.offload->has_paused_feed, true)) context_.session->pause_feed();
}

}  // namespace keelkv::shard
