// Describes which slots a shard serves. The state is a metadata entry of the shard's own database,
// so it is logged, replicated, undone and snapshotted like any key. docs/contributors/slot-moves.md
// has the protocol.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "base/types.h"
#include "store/transaction.h"

namespace keelkv::shard {

// This is the metadata entry. Its suffix is the version of the encoding of SlotState.
inline constexpr std::string_view kSlotStateName = "slots:1";

// Increases across the whole cluster.
using MoveId = std::uint64_t;

// Identifies one try of a move: a later one supersedes it. `epoch` is the source primary's.
struct MoveAttempt {
  MoveId move_id = 0;
  Epoch epoch = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const MoveAttempt&) const = default;
};

struct SlotTransfer {
  MoveAttempt attempt;
  ShardId peer_shard = 0;
  std::vector<SlotRange> slots;
};

struct SlotState {
  std::vector<SlotRange> owned_slots;
  // It is owned but not served, until the target has committed either ownership or its refusal.
  std::optional<SlotTransfer> frozen;
  // A source is filling these slots, which the shard does not own yet.
  std::optional<SlotTransfer> importing;
  // This is the latest attempt that this shard, as the target, has started or refused.
  MoveAttempt latest_import;
  // This is the latest move that changed this shard's slots, as source or target.
  SlotTransfer finished;
};

// The committed SlotState, and the slots that an uncommitted one has frozen.
class SlotOwnership {
 public:
  explicit SlotOwnership(std::vector<SlotRange> initial_slots);

  // A command without keys may touch every slot, so it is served only while none changes its owner.
  bool is_served(const std::optional<Slot>& slot) const {
    return slot ? served_slots_[*slot] : !is_changing_;
  }
  // Returns whether `slot` is served, and no move has paused such requests.
  bool is_admitted(const std::optional<Slot>& slot, bool is_write) const {
    if (!slot) return !is_changing_ && !is_keyless_paused_;
    return (is_write ? writable_slots_ : served_slots_)[*slot];
  }
  // Pauses are not logged. Each call replaces the previous one.
  void pause_writes(const SlotSet& slots);
  void pause_keyless_commands(bool is_paused) { is_keyless_paused_ = is_paused; }
  bool is_keyless_paused() const { return is_keyless_paused_; }

  const SlotSet& get_owned_slots() const { return owned_slots_; }
  bool is_owned(Slot slot) const { return owned_slots_[slot]; }
  const SlotSet& get_served_slots() const { return served_slots_; }
  const SlotState& get_state() const { return state_; }

  // Returns the shard that took `slot` in this shard's latest move, which the map may not show yet.
  std::optional<ShardId> find_new_owner(Slot slot) const;
  // Returns the shard that took `slot` in any move that this copy has seen. It may have moved on.
  std::optional<ShardId> find_last_recipient(Slot slot) const;

  // Reads the state from a database without uncommitted writes. Returns whether it changed.
  bool load(store::Transaction& transaction);

  // Writes `state`, whose frozen and lost slots stop being served at once. The rest takes effect in
  // commit(). Precondition: !has_uncommitted_state().
  void write(store::Transaction& transaction, const SlotState& state, Lsn lsn);
  bool has_uncommitted_state() const { return uncommitted_lsn_ != 0; }

  // Returns whether the state changed.
  bool commit(Lsn commit_lsn);

 private:
  void adopt(std::string encoded_state);
  void stop_serving(const std::optional<SlotTransfer>& frozen);

  const std::vector<SlotRange> initial_slots_;
  std::string encoded_state_;  // It is empty until the first move.
  SlotState state_;
  SlotSet owned_slots_;
  SlotSet served_slots_;
  SlotSet paused_slots_;
  SlotSet writable_slots_;
  std::map<ShardId, SlotSet> transferred_slots_;  // The key is the last recipient of those slots.
  bool is_changing_ = false;
  bool is_keyless_paused_ = false;
  std::string uncommitted_state_;
  Lsn uncommitted_lsn_ = 0;
};

}  // namespace keelkv::shard
