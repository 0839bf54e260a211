// Connects a Shard to the two sides of a slot move.
#include "base/codec.h"
#include "base/injection.h"
#include "base/logging.h"
#include "base/overloaded.h"
#include "shard/shard.h"

namespace keelkv::shard {
namespace {

constexpr Duration kMaxMoveMessagePause = 2ms;

}  // namespace

void Shard::start_slot_move(SlotMove move) {
  move_source_.start_move(std::move(move));
  host_.schedule_background_work();
}

void Shard::handle_move_message(std::string_view bytes) {
  move_messages_.emplace_back(bytes);
  host_.schedule_background_work();
}

std::string Shard::describe_move_problem() const { return move_source_.describe_problem(now_); }

Admission Shard::admit_script_command(const Request& request) {
  if (request.slot && !slots_.is_owned(*request.slot)) return Admission::kSlotMoved;
  if (role_ != Role::kPrimary ||
      slots_.is_admitted(request.slot, request.access == Access::kWrite)) {
    return Admission::kExecute;
  }
  reach_injection_point("shard_script_postponed");
  if (!reach_injection_point("bug_fail_script_on_frozen_slot")) postponed_request_ = request;
  return Admission::kWait;
}

// A replica still answers for a frozen slot, because its reads may be stale anyway. It must then
// count and scan the slot's keys too.
void Shard::update_served_slots() {
  const bool hides_frozen_slots =
      role_ == Role::kPrimary || reach_injection_point("bug_hide_frozen_slots_on_replica");
  database_->set_served_slots(hides_frozen_slots ? slots_.get_served_slots()
                                                 : slots_.get_owned_slots());
}

void Shard::pause_writes(const SlotSet& slots) {
  slots_.pause_writes(slots);
  if (slots.none()) wake_slot_waiters();
}

void Shard::pause_keyless_commands(bool is_paused) {
  slots_.pause_keyless_commands(is_paused);
  if (!is_paused) wake_slot_waiters();
}

void Shard::wake_slot_waiters() {
  frozen_since_.reset();
  tracker_->wake_state_waiters();
}

void Shard::tick_moves() {
  move_source_.tick(now_);
  move_target_.tick(now_);
  if (is_accepting_commands_ && move_source_.is_active()) host_.schedule_background_work();
}

// Returns whether there is more to do at once.
bool Shard::run_move_step() {
  if (!move_messages_.empty()) process_next_move_message();
  if (!move_source_.is_active()) return false;
  const bool is_streaming = move_source_.run_step(host_.read_monotonic_clock());
  const std::optional<MonotonicTime> poll_time = move_source_.get_poll_time();
  if (poll_time && move_messages_.empty()) host_.schedule_background_work_at(*poll_time);
  return is_streaming;
}

// Pauses for as long as each message took. An import that used a whole core would leave the
// target's replicas, which repeat its work beside other shards' primaries, no time to catch up.
void Shard::process_next_move_message() {
  refresh_time();
  if (const MonotonicTime start_time = now_; start_time >= next_move_message_time_) {
    process_move_message(move_messages_.front());
    move_messages_.pop_front();
    refresh_time();
    next_move_message_time_ = now_ + std::min(now_ - start_time, kMaxMoveMessagePause);
  }
  if (!move_messages_.empty()) host_.schedule_background_work_at(next_move_message_time_);
}

void Shard::process_move_message(std::string_view bytes) {
  const Result<SlotMoveMessage> message = decode<SlotMoveMessage>(bytes);
  if (!message) {
    log_warning("shard {}: slot move message: {}", get_id(), message.error().message);
    return;
  }
  std::visit(
      Overloaded{[this](const ImportChunk& chunk) { move_target_.handle_chunk(chunk, now_); },
                 [this](const ImportFinish& finish) {
                   move_target_.handle_finish(finish, /*is_source_being_read=*/false, now_);
                 },
                 [this](const ImportFinishDuringRead& request) {
                   move_target_.handle_finish(request.finish, /*is_source_being_read=*/true, now_);
                 },
                 [this](const ImportReply& reply) { move_source_.handle_reply(reply, now_); }},
      *message);
}

Dependency Shard::execute_internal(absl::FunctionRef<void(store::Transaction&)> write,
                                   const SlotState* slot_state) {
  store::Transaction& transaction = begin_internal_transaction();
  write(transaction);
  if (slot_state != nullptr) slots_.write(transaction, *slot_state, session_->get_last_lsn() + 1);
  Dependency dependency;
  log_transaction(transaction.finish(), dependency);
  if (slot_state != nullptr) database_->set_served_slots(slots_.get_served_slots());
  return dependency;
}

void Shard::send_message(ShardId destination, const SlotMoveMessage& message) {
  host_.send_to_shard(destination, encode(message));
}

}  // namespace keelkv::shard
