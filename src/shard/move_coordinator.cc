#include "shard/move_coordinator.h"

#include "base/codec.h"
#include "base/injection.h"
#include "base/logging.h"
#include "base/overloaded.h"
#include "store/part_locks.h"

namespace keelkv::shard {
namespace {

constexpr Duration kMaxMoveMessagePause = 2ms;

}  // namespace

void MoveCoordinator::begin_term() {
  if (reach_injection_point("bug_forget_readers_at_failover")) return;
  source_.begin_term(context_.host.read_monotonic_clock());
  target_.begin_term(context_.host.read_monotonic_clock());
}

void MoveCoordinator::end_term() {
  source_.end_term();
  target_.end_term();
}

void MoveCoordinator::start_move(SlotMove move) {
  source_.start_move(std::move(move));
  context_.host.schedule_background_work();
}

void MoveCoordinator::correct_slots(MoveId finished_move_id, const std::vector<SlotRange>& slots) {
  const SlotOwnership& ownership = context_.slots;
  if (!context_.is_accepting_commands || context_.is_offloaded() ||
      ownership.has_uncommitted_state())
    return;
  SlotState state = ownership.get_state();
  SlotSet changed_slots = make_slot_set(slots) ^ ownership.get_owned_slots();
  if (state.frozen || state.finished.attempt.move_id != finished_move_id || changed_slots.none() ||
      forks_.has_locked_key_in(changed_slots)) {
    return;
  }
  log_warning("shard {}: correcting the ownership of {} slots, whose moves a log has lost",
              context_.get_id(), changed_slots.count());
  // Both sides start their moves again, as after a failover.
  end_term();
  if (const std::optional<SlotTransfer> import = std::exchange(state.importing, std::nullopt)) {
    changed_slots |= make_slot_set(import->slots);
  }
  state.owned_slots = slots;
  context_.execute_internal(
      [&](store::Transaction& transaction) {
        store::PartLocks(transaction).abort_locks_in(changed_slots);
        for (const SlotRange range : make_slot_ranges(changed_slots))
          transaction.delete_slots(range);
        commands::count_shard_event(transaction, commands::ShardEvent::kSlotChange);
      },
      &state);
}

void MoveCoordinator::handle_message(std::string_view bytes) {
  messages_.emplace_back(bytes);
  context_.host.schedule_background_work();
}

void MoveCoordinator::tick(MonotonicTime now) {
  source_.tick(now);
  target_.tick(now);
  if (context_.is_accepting_commands && source_.is_active())
    context_.host.schedule_background_work();
}

bool MoveCoordinator::run_step() {
  if (!messages_.empty()) process_next_message();
  if (!source_.is_active()) return false;
  const bool is_streaming = source_.run_step(context_.host.read_monotonic_clock());
  const std::optional<MonotonicTime> poll_time = source_.get_poll_time();
  if (poll_time && messages_.empty()) context_.host.schedule_background_work_at(*poll_time);
  return is_streaming;
}

// Pauses for as long as each message took. An import that used a whole core would leave the
// target's replicas, which repeat its work beside other shards' primaries, no time to catch up.
void MoveCoordinator::process_next_message() {
  if (const MonotonicTime start_time = context_.host.read_monotonic_clock();
      start_time >= next_message_time_) {
    process_message(messages_.front(), start_time);
    messages_.pop_front();
    const MonotonicTime now = context_.host.read_monotonic_clock();
    next_message_time_ = now + std::min(now - start_time, kMaxMoveMessagePause);
  }
  if (!messages_.empty()) context_.host.schedule_background_work_at(next_message_time_);
}

void MoveCoordinator::process_message(std::string_view bytes, MonotonicTime now) {
  const Result<SlotMoveMessage> message = decode<SlotMoveMessage>(bytes);
  if (!message) {
    log_warning("shard {}: slot move message: {}", context_.get_id(), message.error().message);
    return;
  }
  std::visit(Overloaded{[&](const ImportChunk& chunk) { target_.handle_chunk(chunk, now); },
                        [&](const ImportFinish& finish) { target_.handle_finish({finish}, now); },
                        [&](const ImportFinishDuringRead& request) {
                          target_.handle_finish({request.finish, /*is_during_read=*/true}, now);
                        },
                        [&](const ImportFinishWithOutcomes& request) {
                          target_.handle_finish(request, now);
                        },
                        [&](const ImportFinishWithCause& finish) {
                          target_.handle_finish(finish.request, now, finish.source_lsn);
                        },
                        [&](const ImportReply& reply) { source_.handle_reply(reply, now); }},
             *message);
}

}  // namespace keelkv::shard
