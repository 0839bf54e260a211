#include "shard/move_target.h"

#include "base/injection.h"
#include "base/logging.h"
#include "commands/scripting/stored_code.h"
#include "log/protocol/entry.h"
#include "shard/causes.h"
#include "shard/outcome_keeper.h"
#include "store/effect_applier.h"
#include "store/key_expirer.h"

namespace keelkv::shard {
namespace {

// The topology lists a new shard from its first import on. It takes no slots for this long, so that
// a client that has just fetched a topology without it still finds all keys on the other shards.
constexpr Duration kMinListedDuration = 500ms;
// Covers the source's freeze, between this shard's permission and the request for the outcome.
constexpr Duration kMaxKeylessPause = 250ms;
// Attempts that end for lack of memory take only a small part of the time, and of the log.
constexpr Duration kMinMemoryRetryDelay = 1s;
constexpr int kMemoryRetryDelayPerImportTime = 10;

}  // namespace

void MoveTarget::tick(MonotonicTime now) {
  reads_.record_sample(context_.database->get_statistics().keyspace_read_count, now);
  if (keyless_pause_deadline_ && now >= *keyless_pause_deadline_) abandon_keyless_pause(now);
}

bool MoveTarget::is_keyless_pause_overdue(MonotonicTime now) const {
  return keyless_pause_deadline_ && now >= *keyless_pause_deadline_ - kMaxKeylessPause / 2;
}

// The source has not used its permission, usually because a client has just read it. A command that
// waits here may be that client's next read, which must run before the slots move.
void MoveTarget::abandon_keyless_pause(MonotonicTime now) {
  if (admission_.has_paused_keyless_command()) reads_.record_read(now);
  resume_keyless_commands();
}

std::string MoveTarget::describe_problem() const {
  if (!memory_retry_time_) return {};
  return "a slot move waits for memory; delete keys of the moving slots, or give this shard's "
         "nodes more memory";
}

void MoveTarget::end_term() {
  memory_retry_time_.reset();
  import_.reset();
  first_import_time_.reset();
  resume_keyless_commands();
}

void MoveTarget::resume_keyless_commands() {
  if (std::exchange(keyless_pause_deadline_, std::nullopt))
    admission_.pause_keyless_commands(false);
}

void MoveTarget::handle_chunk(const ImportChunk& chunk, MonotonicTime now) {
  const bool is_current = import_ && import_->attempt == chunk.transfer.attempt;
  if (is_current && chunk.index < import_->chunk_count) return;  // The message is a duplicate.
  const bool has_log_space = context_.session->get_status().space_level == SpaceLevel::kAvailable;
  const bool is_next = context_.is_accepting_commands && has_log_space &&
                       (is_current ? chunk.index == import_->chunk_count
                                   : chunk.index == 0 && start_import(chunk, now));
  if (!is_next) {
    send_reply({}, chunk.transfer, ImportOutcome::kInterrupted);
    return;
  }
  if (!has_memory_for(chunk)) return postpone_import(chunk.transfer, now);
  if (chunk.code) {
    if (is_current) merge_code(*chunk.code, /*is_final=*/false);
    import_->code = *chunk.code;
  }
  Status status;
  FlushCounts flushes;
  const Dependency dependency = context_.execute_internal(
      [&](store::Transaction& transaction) {
        status = store::EffectApplier(transaction).import_effects(chunk.effects);
        if (status && transaction.get_effects_bytes() > log::kMaxRecordBytes) {
          status = make_error(ErrorCode::kInvalidArgument, "the chunk exceeds the record size");
        }
        if (!status) transaction.roll_back();
        transaction.depend_on_all_writes();
        for (const FlushKind& kind : kFlushKinds) {
          flushes.*kind.count = commands::read_shard_counter(transaction, kind.event).count;
        }
      },
      nullptr);
  if (status) {
    ++import_->chunk_count;
    reach_injection_point("move_target_importing");
  } else {
    log_warning("shard {}: cannot import chunk {} of slot move {}: {}", context_.get_id(),
                chunk.index, chunk.transfer.attempt.move_id, status.error().message);
    import_.reset();
  }
  send_reply(dependency, chunk.transfer,
             status ? ImportOutcome::kReceived : ImportOutcome::kInterrupted, flushes,
             status && chunk.freeze_request && grant_freeze(*chunk.freeze_request, now));
}

// The reported headroom lags behind an import, so its growth counts against the initial headroom.
bool MoveTarget::has_memory_for(const ImportChunk& chunk) const {
  if (chunk.effects.empty()) return true;
  const std::uint64_t memory_bytes = context_.database->get_memory_bytes();
  const std::uint64_t growth_bytes =
      memory_bytes - std::min(memory_bytes, import_->initial_memory_bytes);
  return growth_bytes + chunk.effects.size() <= import_->headroom_bytes &&
         chunk.effects.size() <= context_.host.get_import_headroom_bytes();
}

// Deletes the partial import, which would otherwise take its memory from the clients.
void MoveTarget::postpone_import(const SlotTransfer& transfer, MonotonicTime now) {
  log_warning("shard {}: slot move {} waits for memory: slots {} to {} need more than {} bytes",
              context_.get_id(), transfer.attempt.move_id, transfer.slots.front().first,
              transfer.slots.back().last, import_->headroom_bytes);
  memory_retry_time_ = now + std::max(kMinMemoryRetryDelay,
                                      kMemoryRetryDelayPerImportTime * (now - import_->start_time));
  // Only one slot state may be uncommitted, so the next attempt deletes these few chunks.
  if (context_.slots.has_uncommitted_state()) {
    import_.reset();
    return send_reply({}, transfer, ImportOutcome::kInterrupted);
  }
  send_reply(supersede_import(transfer, /*is_importing=*/false), transfer,
             ImportOutcome::kInterrupted);
}

// Scripts that a client has just flushed here must not return before it has reached the source.
void MoveTarget::merge_code(const commands::scripting::ExportedCode& code, bool is_final) {
  const auto run_transaction = [this](absl::FunctionRef<void(store::Transaction&)> write) {
    context_.execute_internal(write, nullptr);
  };
  commands::scripting::merge_libraries(code, run_transaction);
  bool is_recently_flushed = false;
  run_transaction([&](store::Transaction& transaction) {
    const auto flush =
        commands::read_shard_counter(transaction, commands::ShardEvent::kScriptFlush);
    is_recently_flushed = commands::is_within_fan_out(transaction, flush.last_time_ms);
  });
  if (is_final || !is_recently_flushed) commands::scripting::merge_scripts(code, run_transaction);
}

// From here on, commands without keys wait on both shards, so that each sees the same owner.
bool MoveTarget::grant_freeze(const FreezeRequest& request, MonotonicTime now) {
  tick(now);
  if (is_keyless_pause_overdue(now)) abandon_keyless_pause(now);
  const bool is_newly_listed = context_.slots.get_owned_slots().none() &&
                               now - *first_import_time_ < kMinListedDuration &&
                               !reach_injection_point("bug_take_slots_before_listed");
  const bool is_being_read = reads_.should_delay_move(import_->attempt.move_id, now) &&
                             !reach_injection_point("bug_move_slots_between_counts");
  if (is_newly_listed || is_being_read || is_flush_pending(request.repeated_flushes)) return false;
  keyless_pause_deadline_ = now + kMaxKeylessPause;
  admission_.pause_keyless_commands(true);
  return true;
}

// A client that has flushed this shard may be about to flush the source. What moved here in between
// would escape both commands.
bool MoveTarget::is_flush_pending(const FlushCounts& repeated_flushes) {
  bool is_pending = false;
  context_.execute_internal(
      [&](store::Transaction& transaction) {
        is_pending = std::ranges::any_of(kFlushKinds, [&](const FlushKind& kind) {
          const commands::ShardCounter flush =
              commands::read_shard_counter(transaction, kind.event);
          return flush.count > repeated_flushes.*kind.count &&
                 commands::is_within_fan_out(transaction, flush.last_time_ms);
        });
      },
      nullptr);
  return is_pending && !reach_injection_point("bug_move_slots_between_flushes");
}

bool MoveTarget::start_import(const ImportChunk& chunk, MonotonicTime now) {
  const SlotTransfer& transfer = chunk.transfer;
  const SlotOwnership& ownership = context_.slots;
  const SlotState& state = ownership.get_state();
  if (memory_retry_time_ && now < *memory_retry_time_) return false;
  if (ownership.has_uncommitted_state() || transfer.attempt <= state.latest_import ||
      transfer.attempt.move_id <= state.finished.attempt.move_id ||
      (make_slot_set(transfer.slots) & make_slot_set(state.owned_slots)).any()) {
    return false;
  }
  // The topology has not listed a shard without slots, so its code has missed the clients' changes.
  if (state.owned_slots.empty() && state.latest_import.move_id < transfer.attempt.move_id) {
    context_.execute_internal(commands::scripting::reset_code, nullptr);
  }
  // The code precedes the record that makes the topology list a new shard.
  if (chunk.code) merge_code(*chunk.code, /*is_final=*/false);
  supersede_import(transfer, /*is_importing=*/true);
  if (!first_import_time_) first_import_time_ = now;
  import_ = {.attempt = transfer.attempt,
             .start_time = now,
             .initial_memory_bytes = context_.database->get_memory_bytes(),
             .headroom_bytes = context_.host.get_import_headroom_bytes()};
  reach_injection_point("move_target_started");
  return true;
}

Dependency MoveTarget::supersede_import(const SlotTransfer& transfer, bool is_importing) {
  SlotState state = context_.slots.get_state();
  const std::optional<SlotTransfer> previous =
      std::exchange(state.importing, is_importing ? std::optional(transfer) : std::nullopt);
  state.latest_import = transfer.attempt;
  import_.reset();
  return context_.execute_internal(
      [&](store::Transaction& transaction) {
        if (!previous) return;
        for (const SlotRange range : previous->slots) transaction.delete_slots(range);
      },
      &state);
}

void MoveTarget::handle_finish(const ImportFinishWithOutcomes& request, MonotonicTime now,
                               Lsn source_lsn) {
  const ImportFinish& finish = request.finish;
  const SlotOwnership& ownership = context_.slots;
  if (!context_.is_accepting_commands || ownership.has_uncommitted_state() ||
      reach_injection_point("move_target_ignores_finish")) {
    return;
  }
  const SlotState& state = ownership.get_state();
  const SlotTransfer& transfer = finish.transfer;
  const bool is_importing = state.importing && state.importing->attempt == transfer.attempt;
  tick(now);
  const ImportOutcome owned_outcome =
      reads_.is_being_read(now) ? ImportOutcome::kOwnedDuringRead : ImportOutcome::kOwned;

  if (state.finished.attempt == transfer.attempt) {
    send_reply({}, transfer, owned_outcome);
  } else if (!is_importing && transfer.attempt <= state.latest_import) {
    send_reply({}, transfer, ImportOutcome::kRefused);
  } else if (import_ && import_->attempt == transfer.attempt &&
             import_->chunk_count == finish.chunk_count &&
             (context_.database->get_ordered_digest(make_slot_set(transfer.slots)) ==
                  finish.digest ||
              context_.database->get_digest(make_slot_set(transfer.slots)) == finish.digest) &&
             !is_flush_pending(finish.repeated_flushes)) {
    // The source has used its permission late, and may no longer know of this client's read.
    const bool is_source_being_read =
        request.is_during_read ||
        (is_keyless_pause_overdue(now) && admission_.has_paused_keyless_command());
    if (!request.outcomes.empty()) context_.outcomes->log_import(request.outcomes);
    send_reply(take_ownership(finish, is_source_being_read, source_lsn), transfer, owned_outcome);
  } else {
    reach_injection_point("move_target_refusing");
    send_reply(supersede_import(transfer, /*is_importing=*/false), transfer,
               ImportOutcome::kRefused);
  }
}

Dependency MoveTarget::take_ownership(const ImportFinish& finish, bool is_source_being_read,
                                      Lsn source_lsn) {
  reach_injection_point("move_target_taking_ownership");
  SlotState state = context_.slots.get_state();
  state.owned_slots =
      make_slot_ranges(make_slot_set(state.owned_slots) | make_slot_set(finish.transfer.slots));
  state.importing.reset();
  state.finished = finish.transfer;
  merge_code(finish.code ? *finish.code : import_->code, /*is_final=*/true);
  import_.reset();
  first_import_time_.reset();
  memory_retry_time_.reset();
  // They still wait until the new state has committed.
  resume_keyless_commands();
  return context_.execute_internal(
      [&](store::Transaction& transaction) {
        commands::count_shard_event(transaction, commands::ShardEvent::kSlotChange);
        if (source_lsn != 0) record_cause(transaction, {finish.transfer.peer_shard, source_lsn});
        if (is_source_being_read) {
          commands::count_shard_event(transaction, commands::ShardEvent::kSlotChangeDuringRead);
        }
        if (finish.expiry_watermark > context_.database->get_expiry_watermark()) {
          store::KeyExpirer(transaction).set_expiry_watermark(finish.expiry_watermark);
        }
      },
      &state);
}

void MoveTarget::send_reply(const Dependency& dependency, const SlotTransfer& transfer,
                            ImportOutcome outcome, FlushCounts flushes, bool may_freeze) {
  const ImportReply reply{transfer.attempt, outcome, import_ ? import_->chunk_count : 0, flushes,
                          may_freeze};
  context_.gated_actions.add(dependency, [this, source = transfer.peer_shard, reply] {
    if (reply.outcome == ImportOutcome::kOwned ||
        reply.outcome == ImportOutcome::kOwnedDuringRead) {
      reach_injection_point("move_target_owned");
    }
    context_.send_message(source, reply);
  });
}

}  // namespace keelkv::shard
