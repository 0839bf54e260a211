#include "shard/move_target.h"

#include "base/injection.h"
#include "base/logging.h"
#include "commands/scripting/stored_code.h"
#include "log/protocol/entry.h"

namespace keelkv::shard {

void MoveTarget::handle_chunk(const ImportChunk& chunk) {
  const bool is_current = import_ && import_->attempt == chunk.transfer.attempt;
  if (is_current && chunk.index < import_->chunk_count) return;  // A duplicate.
  const bool is_next = context_.is_accepting_commands() &&
                       (is_current ? chunk.index == import_->chunk_count
                                   : chunk.index == 0 && start_import(chunk.transfer));
  if (!is_next) {
    send_reply({}, chunk.transfer, ImportOutcome::kInterrupted);
    return;
  }
  Status status;
  const Dependency dependency = context_.execute_internal(
      [&](store::Transaction& transaction) {
        status = transaction.apply_effects(chunk.effects);
        if (status && transaction.get_effects_bytes() > log::kMaxRecordBytes) {
          status = make_error(ErrorCode::kInvalidArgument, "the chunk exceeds the record size");
        }
        if (!status) transaction.roll_back();
        transaction.depend_on_all_writes();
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
             status ? ImportOutcome::kReceived : ImportOutcome::kInterrupted);
}

bool MoveTarget::start_import(const SlotTransfer& transfer) {
  const SlotOwnership& ownership = context_.get_slot_ownership();
  const SlotState& state = ownership.get_state();
  if (ownership.has_uncommitted_state() || transfer.attempt <= state.latest_import ||
      transfer.attempt.move_id <= state.finished.attempt.move_id ||
      (make_slot_set(transfer.slots) & make_slot_set(state.owned_slots)).any()) {
    return false;
  }
  supersede_import(transfer, /*is_importing=*/true);
  import_ = {transfer.attempt, 0};
  reach_injection_point("move_target_started");
  return true;
}

Dependency MoveTarget::supersede_import(const SlotTransfer& transfer, bool is_importing) {
  SlotState state = context_.get_slot_ownership().get_state();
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

void MoveTarget::handle_finish(const ImportFinish& finish) {
  const SlotOwnership& ownership = context_.get_slot_ownership();
  if (!context_.is_accepting_commands() || ownership.has_uncommitted_state() ||
      reach_injection_point("move_target_ignores_finish")) {
    return;
  }
  const SlotState& state = ownership.get_state();
  const SlotTransfer& transfer = finish.transfer;
  const bool is_importing = state.importing && state.importing->attempt == transfer.attempt;

  if (state.finished.attempt == transfer.attempt) {
    send_reply({}, transfer, ImportOutcome::kOwned);
  } else if (!is_importing && transfer.attempt <= state.latest_import) {
    send_reply({}, transfer, ImportOutcome::kRefused);
  } else if (import_ && import_->attempt == transfer.attempt &&
             import_->chunk_count == finish.chunk_count &&
             context_.get_database().get_digest(make_slot_set(transfer.slots)) == finish.digest) {
    send_reply(take_ownership(finish), transfer, ImportOutcome::kOwned);
  } else {
    reach_injection_point("move_target_refusing");
    send_reply(supersede_import(transfer, /*is_importing=*/false), transfer,
               ImportOutcome::kRefused);
  }
}

Dependency MoveTarget::take_ownership(const ImportFinish& finish) {
  reach_injection_point("move_target_taking_ownership");
  SlotState state = context_.get_slot_ownership().get_state();
  state.owned_slots =
      make_slot_ranges(make_slot_set(state.owned_slots) | make_slot_set(finish.transfer.slots));
  state.importing.reset();
  state.finished = finish.transfer;
  import_.reset();
  return context_.execute_internal(
      [&](store::Transaction& transaction) {
        for (const auto& [name, value] : finish.metadata) {
          commands::scripting::merge_metadata(transaction, name, value);
        }
      },
      &state);
}

void MoveTarget::send_reply(const Dependency& dependency, const SlotTransfer& transfer,
                            ImportOutcome outcome) {
  const ImportReply reply{transfer.attempt, outcome, import_ ? import_->chunk_count : 0};
  context_.run_when_released(dependency, [this, source = transfer.peer_shard, reply] {
    if (reply.outcome == ImportOutcome::kOwned) reach_injection_point("move_target_owned");
    context_.send_message(source, reply);
  });
}

}  // namespace keelkv::shard
