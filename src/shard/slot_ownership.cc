#include "shard/slot_ownership.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"

namespace keelkv::shard {
SlotOwnership::SlotOwnership(std::vector<SlotRange> initial_slots)
    : initial_slots_(std::move(initial_slots)) {
  adopt({});
}

std::optional<ShardId> SlotOwnership::find_new_owner(Slot slot) const {
  const bool was_moved = std::ranges::any_of(state_.finished.slots, [slot](SlotRange range) {
    return range.first <= slot && slot <= range.last;
  });
  return was_moved && !is_owned(slot) ? std::optional(state_.finished.peer_shard) : std::nullopt;
}

std::optional<ShardId> SlotOwnership::find_last_recipient(Slot slot) const {
  for (const auto& [shard_id, slots] : transferred_slots_) {
    if (slots[slot]) return shard_id;
  }
  return std::nullopt;
}

bool SlotOwnership::load(store::Transaction& transaction) {
  const std::string_view stored_state = transaction.open_metadata(kSlotStateName).get_string();
  if (stored_state == encoded_state_ && !has_uncommitted_state()) return false;
  adopt(std::string(stored_state));
  return true;
}

void SlotOwnership::write(store::Transaction& transaction, const SlotState& state, Lsn lsn) {
  KEELKV_CHECK(!has_uncommitted_state());
  uncommitted_state_ = encode(state);
  uncommitted_lsn_ = lsn;
  store::Key key = transaction.open_metadata(kSlotStateName);
  transaction.set_string(key, uncommitted_state_);
  if (state.frozen) stop_serving(state.frozen);
  if (state.owned_slots == state_.owned_slots) return;
  is_changing_ = true;
  served_slots_ &= make_slot_set(state.owned_slots);
  writable_slots_ &= served_slots_;
}

bool SlotOwnership::commit(Lsn commit_lsn) {
  if (!has_uncommitted_state() || commit_lsn < uncommitted_lsn_) return false;
  adopt(std::move(uncommitted_state_));
  return true;
}

void SlotOwnership::adopt(std::string encoded_state) {
  encoded_state_ = std::move(encoded_state);
  uncommitted_lsn_ = 0;
  state_ = encoded_state_.empty() ? SlotState{.owned_slots = initial_slots_}
                                  : decode<SlotState>(encoded_state_).value();
  served_slots_ = owned_slots_ = make_slot_set(state_.owned_slots);
  stop_serving(state_.frozen);
  transferred_slots_[state_.finished.peer_shard] |= make_slot_set(state_.finished.slots);
  for (auto& [shard_id, slots] : transferred_slots_) slots &= ~owned_slots_;
  std::erase_if(transferred_slots_, [](const auto& entry) { return entry.second.none(); });
}

void SlotOwnership::stop_serving(const std::optional<SlotTransfer>& frozen) {
  is_changing_ = frozen.has_value();
  if (frozen) served_slots_ &= ~make_slot_set(frozen->slots);
  writable_slots_ = served_slots_ & ~paused_slots_;
}

void SlotOwnership::pause_writes(const SlotSet& slots) {
  paused_slots_ = slots;
  writable_slots_ = served_slots_ & ~paused_slots_;
}

}  // namespace keelkv::shard
