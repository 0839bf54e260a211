#include "shard/move_source.h"

#include "base/check.h"
#include "base/injection.h"
#include "base/logging.h"
#include "shard/lock_queue.h"
#include "shard/outcome_keeper.h"
#include "store/key_locks.h"
#include "store/keyspace_reader.h"
#include "store/snapshot/slot_exporter.h"

namespace keelkv::shard {
namespace {

// Covers the round trip to the target and its commit (journal/resharding.md).
constexpr std::size_t kMaxInFlightBytes = 256 * kKiB;
// The slots stay frozen while the target commits what is left. If concurrent writes keep that above
// the preferred size for kMaxFreezeDelay, the maximum applies.
constexpr std::size_t kPreferredBytesAtFreeze = 32 * kKiB;
constexpr std::size_t kMaxBytesAtFreeze = 256 * kKiB;
constexpr Duration kMaxFreezeDelay = 100ms;
static_assert(MoveThrottle::kMinLimitBytes < kMaxBytesAtFreeze);
// Clients do not wait for a target that has been silent for this long. The attempt ends if their
// writes then exceed the throttle's limit by kMaxExcessBytes.
constexpr Duration kMaxThrottledSilence = 500ms;
constexpr std::size_t kMaxExcessBytes = 1 * kGiB;

// The timeout grows with the bytes in flight, because one chunk can hold a very large element.
constexpr Duration kProgressTimeout = 2s;
constexpr Duration kProgressTimeoutPerByte = 250ns;
// Code that changes all the time takes only a small part of the transfer.
constexpr Duration kMinCodeInterval = 10ms;
constexpr Duration kCodeIntervalPerByte = 250ns;
// A lock whose home is unavailable must not stop the other transactions of the slots for long.
constexpr Duration kMinDrainDuration = 250ms;
constexpr Duration kMaxDrainDuration = 8s;
// Drains take at most this fraction of the time.
constexpr int kDrainIntervalFactor = 4;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kProblemTimeout = 10s;
constexpr Duration kAttemptRetryDelay = 100ms;
constexpr Duration kOutcomeRequestInterval = 100ms;
// A repetition of a request with large stored replies would delay the first one's answer.
constexpr Duration kTimePerOutcomeByte = std::chrono::nanoseconds(30);
// One message carries all scripts and functions.
constexpr std::size_t kMaxCodeBytes = 1 * kGiB;
constexpr std::string_view kInterruptedReason = "the target was interrupted";
constexpr std::string_view kLockedKeysReason =
    "a transaction across shards has locked keys of its slots";
constexpr std::string_view kOversizedCodeReason =
    "the scripts and functions exceed 1 GiB; run SCRIPT FLUSH";

bool has_keys(store::Transaction& transaction, const std::vector<SlotRange>& ranges) {
  for (const SlotRange range : ranges) {
    for (Slot slot = range.first; slot <= range.last; ++slot) {
      if (store::KeyspaceReader(transaction).count_keys_in_slot(slot) > 0 ||
          transaction.must_wait())
        return true;
    }
  }
  return false;
}

}  // namespace

MoveSource::MoveSource(ShardContext& context, AdmissionControl& admission,
                       const ForkCoordinator& forks)
    : context_(context), admission_(admission), forks_(forks) {}
MoveSource::~MoveSource() = default;

void MoveSource::start_move(SlotMove move) {
  const SlotState& state = context_.slots.get_state();
  if (move_ && move_->move_id == move.move_id) move_->is_target_unlisted &= move.is_target_unlisted;
  if (!context_.is_accepting_commands || move_ || move.move_id <= state.finished.attempt.move_id) {
    return;
  }
  if ((make_slot_set(move.slots) & ~make_slot_set(state.owned_slots)).none()) {
    move_ = std::move(move);
  }
}

bool MoveSource::is_exporting(const SlotSet& slots, MonotonicTime now) const {
  return move_ && (attempt_ || now >= next_attempt_time_) &&
         (make_slot_set(move_->slots) & slots).any();
}

void MoveSource::tick(MonotonicTime now) {
  reads_.record_sample(context_.database->get_statistics().keyspace_read_count, now);
}

std::string MoveSource::describe_problem(MonotonicTime now) const {
  if (!progress_ || now - progress_->last_advance_time < kProblemTimeout) return {};
  return fmt::format("a slot move has made no progress for over {:.0f} s: {}",
                     to_seconds(kProblemTimeout), progress_->stall_reason);
}

std::optional<MonotonicTime> MoveSource::get_poll_time() const {
  const bool is_polling = context_.is_accepting_commands && attempt_ && attempt_->exporter &&
                          attempt_->sent_chunk_count > 0 && attempt_->in_flight_sizes.empty();
  return is_polling ? std::optional(attempt_->next_poll_time) : std::nullopt;
}

void MoveSource::end_term() {
  set_writes_paused(false);
  progress_.reset();
  move_.reset();
  attempt_.reset();
  freeze_time_.reset();
}

bool MoveSource::run_step(MonotonicTime now) {
  const SlotOwnership& ownership = context_.slots;
  if (!context_.is_accepting_commands || ownership.has_uncommitted_state()) return false;
  const SlotState& state = ownership.get_state();
  if (!progress_)
    progress_ = {.last_advance_time = now, .stall_reason = "the target does not respond"};
  if (state.frozen) {
    progress_->stall_reason = "its slots stay frozen until the target responds";
    request_outcome(*state.frozen, now);
    return false;
  }
  if (const std::optional<MonotonicTime> freeze_time = std::exchange(freeze_time_, std::nullopt)) {
    log_info("shard {}: the slots of move {} were frozen for {:.1f} ms", context_.get_id(),
             move_->move_id, 1000 * to_seconds(now - *freeze_time));
  }
  if (move_ && move_->move_id <= state.finished.attempt.move_id) move_.reset();
  if (!move_) progress_.reset();
  if (move_ && !attempt_ && now >= next_attempt_time_) start_attempt(now);
  if (attempt_) check_attempt(now);
  return attempt_ && stream_chunks(now);
}

void MoveSource::start_attempt(MonotonicTime now) {
  if (forks_.has_locked_key_in(make_slot_set(move_->slots))) {
    progress_->last_advance_time = now;
    return;
  }
  attempt_ = Attempt{.id = {move_->move_id, context_.get_epoch(), ++attempt_count_},
                     .exporter = std::make_unique<store::SlotExporter>(*context_.database,
                                                                       make_slot_set(move_->slots)),
                     .last_progress_time = now,
                     .next_poll_time = now,
                     .next_code_time = now};
  reach_injection_point("move_source_started");
}

void MoveSource::check_attempt(MonotonicTime now) {
  Attempt& attempt = *attempt_;
  if (attempt.exporter->is_invalid()) return abandon_attempt(now, "the keys were flushed");
  if (!attempt.is_code_committed && now > attempt.next_code_time + kProgressTimeout) {
    return abandon_attempt(now, "the log of the source does not commit");
  }
  if (attempt.in_flight_sizes.empty()) attempt.last_progress_time = now;
  const Duration silence = now - attempt.last_progress_time;
  const auto awaited_bytes =
      static_cast<std::int64_t>(attempt.in_flight_bytes + attempt.code_bytes);
  const std::size_t backlog_bytes = attempt.exporter->get_backlog_bytes() + attempt.in_flight_bytes;
  const std::size_t limit_bytes = attempt.throttle.get_limit_bytes();
  const bool is_responsive = silence < kMaxThrottledSilence;
  if (silence > kProgressTimeout + awaited_bytes * kProgressTimeoutPerByte ||
      (!is_responsive && backlog_bytes > limit_bytes + kMaxExcessBytes)) {
    return abandon_attempt(now, "the target does not respond");
  }
  set_writes_paused(is_responsive && backlog_bytes > limit_bytes &&
                    !reach_injection_point("bug_move_without_throttle"));
}

void MoveSource::abandon_attempt(MonotonicTime now, std::string_view reason) {
  // A target that waits for memory or disk space interrupts every attempt at its start.
  if (attempt_->received_bytes > 0 || progress_->stall_reason != kInterruptedReason) {
    log_warning("shard {}: restarting slot move {}: {}", context_.get_id(), attempt_->id.move_id,
                reason);
  }
  reach_injection_point("move_source_abandoned");
  set_writes_paused(false);
  admission_.get_lock_queue().claim_slots({}, now);
  next_attempt_time_ = std::max(now + kAttemptRetryDelay, attempt_->next_code_time);
  attempt_.reset();
  progress_->stall_reason = reason;
}

void MoveSource::set_writes_paused(bool is_paused) {
  if (std::exchange(are_writes_paused_, is_paused) == is_paused) return;
  admission_.pause_writes(is_paused ? make_slot_set(move_->slots) : SlotSet());
}

bool MoveSource::stream_chunks(MonotonicTime now) {
  Attempt& attempt = *attempt_;
  store::SlotExporter& exporter = *attempt.exporter;
  if (!attempt.unsent_code && now >= attempt.next_code_time) export_changed_code(now);
  if (attempt.code_bytes > kMaxCodeBytes) {
    abandon_attempt(now, kOversizedCodeReason);
    return false;
  }
  if (attempt.unsent_code && attempt.is_code_committed) send_chunk({});
  if (attempt.sent_chunk_count == 0 || attempt.in_flight_bytes >= kMaxInFlightBytes) return false;
  if (!exporter.is_scan_complete() && exporter.get_pending_bytes() == 0) exporter.run_step();
  const std::string chunk = exporter.take_chunk();
  // An empty chunk draws the reply on which the slots are frozen.
  if (!chunk.empty() || (exporter.is_scan_complete() && attempt.in_flight_sizes.empty() &&
                         now >= attempt.next_poll_time)) {
    send_chunk(chunk, make_freeze_request(now));
    attempt.next_poll_time = now + kPollInterval;
  }
  return !exporter.is_scan_complete() || exporter.get_pending_bytes() > 0;
}

void MoveSource::send_chunk(std::string_view effects, std::optional<FreezeRequest> freeze_request) {
  Attempt& attempt = *attempt_;
  attempt.in_flight_sizes.push_back(effects.size());
  attempt.in_flight_bytes += effects.size();
  ImportChunk chunk{.transfer = {attempt.id, context_.get_id(), move_->slots},
                    .index = attempt.sent_chunk_count++,
                    .effects = effects,
                    .freeze_request = freeze_request};
  if (attempt.is_code_committed) chunk.code = std::exchange(attempt.unsent_code, std::nullopt);
  context_.send_message(move_->target_shard, std::move(chunk));
}

void MoveSource::export_changed_code(MonotonicTime now) {
  Attempt& attempt = *attempt_;
  const std::uint64_t digest = context_.database->get_metadata_digest();
  if (std::exchange(attempt.code_digest, digest) == digest) return;
  const Dependency dependency = context_.execute_internal(
      [&](store::Transaction& transaction) {
        attempt.unsent_code = commands::scripting::export_code(transaction, context_.get_id());
        if (context_.host.get_cluster_version() >= ClusterVersion::k5)
          commands::scripting::export_library_deletions(transaction, *attempt.unsent_code);
      },
      nullptr);
  attempt.code_bytes = attempt.unsent_code->count_source_bytes();
  attempt.next_code_time =
      now + kMinCodeInterval + static_cast<std::int64_t>(attempt.code_bytes) * kCodeIntervalPerByte;
  attempt.is_code_committed = false;
  context_.gated_actions.add(dependency, [this, id = attempt.id] {
    if (attempt_ && attempt_->id == id) attempt_->is_code_committed = true;
  });
}

// Returns nothing while this shard is not ready to freeze the slots.
std::optional<FreezeRequest> MoveSource::make_freeze_request(MonotonicTime now) {
  const store::SlotExporter& exporter = *attempt_->exporter;
  if (exporter.is_invalid() || !exporter.is_scan_complete() ||
      exporter.get_pending_bytes() > kMaxBytesAtFreeze) {
    return std::nullopt;
  }
  progress_->ready_time = std::min(progress_->ready_time, now);
  if (move_->is_target_unlisted) {
    progress_->stall_reason = "the new shard waits until no unreachable data node can omit it";
    return std::nullopt;
  }
  tick(now);
  if (reads_.should_delay_move(move_->move_id, now)) return std::nullopt;
  update_flush_counts(progress_->target_flushes);
  return FreezeRequest{progress_->repeated_flushes};
}

// A flush here repeats those of the target that were known before it. This needs no clock.
void MoveSource::update_flush_counts(const FlushCounts& target_flushes) {
  Progress& progress = *progress_;
  context_.execute_internal(
      [&](store::Transaction& transaction) {
        for (const auto& [event, count] : kFlushKinds) {
          const std::uint64_t own_count = commands::read_shard_counter(transaction, event).count;
          if (std::exchange(progress.own_flushes.*count, own_count) < own_count) {
            progress.repeated_flushes.*count = progress.target_flushes.*count;
          }
          progress.target_flushes.*count =
              std::max(progress.target_flushes.*count, target_flushes.*count);
        }
        // Slots that are empty now can only get keys that are newer than the known flushes.
        if (progress.repeated_flushes.key_flush_count < progress.target_flushes.key_flush_count &&
            !has_keys(transaction, move_->slots)) {
          progress.repeated_flushes.key_flush_count = progress.target_flushes.key_flush_count;
        }
      },
      nullptr);
}

void MoveSource::handle_reply(const ImportReply& reply, MonotonicTime now) {
  const SlotOwnership& ownership = context_.slots;
  if (!context_.is_accepting_commands || ownership.has_uncommitted_state()) return;
  if (const auto& frozen = ownership.get_state().frozen) {
    if (reply.attempt == frozen->attempt && reply.outcome >= ImportOutcome::kOwned) {
      record_outcome(reply.outcome, now);
    }
  } else if (attempt_ && reply.attempt == attempt_->id) {
    if (reply.outcome == ImportOutcome::kReceived) {
      handle_chunks_received(reply, now);
    } else {
      abandon_attempt(now, kInterruptedReason);
    }
  }
}

void MoveSource::handle_chunks_received(const ImportReply& reply, MonotonicTime now) {
  Attempt& attempt = *attempt_;
  const store::SlotExporter& exporter = *attempt.exporter;
  KEELKV_CHECK(reply.chunk_count <= attempt.sent_chunk_count, "{} of {} chunks were received",
               reply.chunk_count, attempt.sent_chunk_count);
  while (attempt.sent_chunk_count - attempt.in_flight_sizes.size() < reply.chunk_count) {
    const std::size_t size_bytes = attempt.in_flight_sizes.front();
    attempt.in_flight_sizes.pop_front();
    attempt.in_flight_bytes -= size_bytes;
    attempt.received_bytes += size_bytes;
    attempt.throttle.record_transfer(size_bytes, exporter.is_scan_complete(),
                                     exporter.get_backlog_bytes() + attempt.in_flight_bytes);
    attempt.last_progress_time = now;
  }
  reach_injection_point("move_source_streaming");
  update_flush_counts(reply.flushes);
  // Neither repeating an earlier attempt nor forwarding writes while waiting to freeze is progress.
  if (attempt.received_bytes > progress_->max_received_bytes && now < progress_->ready_time) {
    progress_->max_received_bytes = attempt.received_bytes;
    progress_->last_advance_time = now;
  }
  const std::size_t remaining_bytes = attempt.in_flight_bytes + exporter.get_pending_bytes();
  if (remaining_bytes > kMaxBytesAtFreeze || !make_freeze_request(now)) return;
  if (!reply.may_freeze) {
    // Each lock causes a chunk with the code, which has no freeze request.
    progress_->stall_reason =
        context_.database->get_key_locks().has_part_in(make_slot_set(move_->slots))
            ? kLockedKeysReason
            : "the target waits for FLUSHALL or SCRIPT FLUSH to reach this shard";
    return;
  }
  attempt.freeze_deadline = std::min(attempt.freeze_deadline, now + kMaxFreezeDelay);
  if (remaining_bytes <= kPreferredBytesAtFreeze || now >= attempt.freeze_deadline) {
    if (drain_locks(now)) freeze_slots(now);
  }
}

// Returns whether the slots have no locks. Otherwise they get no new ones for a while.
bool MoveSource::drain_locks(MonotonicTime now) {
  const SlotSet slots = make_slot_set(move_->slots);
  LockQueue& queue = admission_.get_lock_queue();
  if (!context_.database->get_key_locks().has_part_in(slots) ||
      reach_injection_point("bug_freeze_locked_slot")) {
    queue.claim_slots({}, now);
    next_drain_time_ = now;
    return true;
  }
  progress_->stall_reason = kLockedKeysReason;
  if (now >= next_drain_time_) {
    const Duration duration = select_drain_duration(slots);
    queue.claim_slots(slots, now + duration);
    next_drain_time_ = now + kDrainIntervalFactor * duration;
  }
  return false;
}

// If the locks that outlasted a drain have ended since, their homes are only slow, and the next
// drain is twice as long. Otherwise it is short, because a home may be unavailable.
Duration MoveSource::select_drain_duration(const SlotSet& slots) {
  const auto has_outlasted_drain = [&](const auto& entry) {
    return entry.second.lsn <= progress_->drain_lsn &&
           store::KeyLocks::is_part_in(entry.second, slots);
  };
  if (std::ranges::any_of(context_.database->get_key_locks().get_parts(), has_outlasted_drain) ||
      reach_injection_point("bug_keep_drain_duration")) {
    return kMinDrainDuration;
  }
  progress_->drain_lsn = context_.session->get_last_lsn();
  progress_->drain_duration =
      std::clamp(2 * progress_->drain_duration, kMinDrainDuration, kMaxDrainDuration);
  return progress_->drain_duration;
}

void MoveSource::freeze_slots(MonotonicTime now) {
  // The request for the outcome carries it, after the freeze has committed.
  export_changed_code(now);
  if (attempt_->code_bytes > kMaxCodeBytes) return abandon_attempt(now, kOversizedCodeReason);
  freeze_time_ = now;
  for (std::string chunk; !(chunk = attempt_->exporter->take_chunk()).empty();) send_chunk(chunk);
  attempt_->exporter.reset();
  const SlotSet slots = make_slot_set(move_->slots);
  attempt_->digest = context_.database->get_ordered_digest(slots);

  SlotState state = context_.slots.get_state();
  state.frozen = {attempt_->id, move_->target_shard, move_->slots};
  context_.execute_internal([](store::Transaction&) {}, &state);
  set_writes_paused(false);
  next_outcome_request_time_ = MonotonicTime::min();
  reach_injection_point("move_source_freezing");
}

// Without the attempt, which belonged to an earlier primary, the request matches no import: the
// target then reports that it owns the slots, or refuses them.
void MoveSource::request_outcome(const SlotTransfer& frozen, MonotonicTime now) {
  if (now < next_outcome_request_time_) return;
  next_outcome_request_time_ = now + kOutcomeRequestInterval;
  reach_injection_point(attempt_ ? "move_source_frozen" : "move_source_inherited_freeze");
  ImportFinish finish{.transfer = {frozen.attempt, context_.get_id(), frozen.slots},
                      .chunk_count = attempt_ ? attempt_->sent_chunk_count : 0,
                      .digest = attempt_ ? attempt_->digest : 0,
                      .repeated_flushes = progress_->repeated_flushes,
                      .code = attempt_ ? attempt_->unsent_code : std::nullopt,
                      .expiry_watermark = context_.database->get_expiry_watermark()};
  // The freeze has committed, so the table has every receipt of the slots.
  const OutcomeTable& table = context_.outcomes->get_table();
  const bool has_cause = context_.host.get_cluster_version() >= ClusterVersion::k5;
  if (has_cause || !table.is_empty()) {
    const std::string outcomes =
        table.is_empty() ? ""
                         : table.encode_export(frozen.slots, context_.host.get_cluster_version());
    next_outcome_request_time_ += kTimePerOutcomeByte * std::ssize(outcomes);
    ImportFinishWithCause message{{std::move(finish), reads_.is_being_read(now), outcomes},
                                  context_.applied_lsn};
    if (has_cause) return context_.send_message(frozen.peer_shard, std::move(message));
    context_.send_message(frozen.peer_shard, std::move(message.request));
  } else if (reads_.is_being_read(now)) {
    context_.send_message(frozen.peer_shard, ImportFinishDuringRead{std::move(finish)});
  } else {
    context_.send_message(frozen.peer_shard, std::move(finish));
  }
}

void MoveSource::record_outcome(ImportOutcome outcome, MonotonicTime now) {
  const bool is_owned_by_target = outcome != ImportOutcome::kRefused;
  reach_injection_point(is_owned_by_target ? "move_source_finishing" : "move_source_refused");
  SlotState state = context_.slots.get_state();
  const SlotTransfer transfer = *std::exchange(state.frozen, std::nullopt);
  if (is_owned_by_target) {
    state.owned_slots =
        make_slot_ranges(make_slot_set(state.owned_slots) & ~make_slot_set(transfer.slots));
    state.finished = transfer;
  }
  context_.execute_internal(
      [&](store::Transaction& transaction) {
        if (!is_owned_by_target) return;
        for (const SlotRange range : transfer.slots) transaction.delete_slots(range);
        commands::count_shard_event(transaction, commands::ShardEvent::kSlotChange);
        if (outcome == ImportOutcome::kOwnedDuringRead) {
          commands::count_shard_event(transaction, commands::ShardEvent::kSlotChangeDuringRead);
        }
      },
      &state);
  attempt_.reset();
  if (is_owned_by_target || !move_) progress_.reset();
  next_attempt_time_ = is_owned_by_target ? now : now + kAttemptRetryDelay;
}

}  // namespace keelkv::shard
