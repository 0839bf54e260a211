// What a slot move changes in a Shard: the slots that it admits and serves.
#include "base/codec.h"
#include "base/injection.h"
#include "shard/shard.h"

namespace keelkv::shard {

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
