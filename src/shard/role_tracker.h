#pragma once

#include "shard/admission_control.h"
#include "shard/move_coordinator.h"

namespace keelkv::shard {

// Changes the role and the slots of a shard copy as its log advances. Every method needs the
// database.
class RoleTracker {
 public:
  RoleTracker(ShardContext& context, AdmissionControl& admission, ForkCoordinator& forks,
              MoveCoordinator& moves)
      : context_(context), admission_(admission), forks_(forks), moves_(moves) {}

  void handle_leadership_started();
  void handle_commit(Lsn commit_lsn);
  // The caller may roll the database back between these two calls.
  void prepare_rollback();
  void handle_leadership_ended();
  // Follows the replay of the entry that ends at `last_lsn`.
  void finish_entry(Lsn last_lsn, bool is_own, bool may_have_changed_metadata);
  // Precedes a rebuild, because a snapshot does not say which of the last term's records it
  // contains.
  void forget_unresolved_term() { has_unresolved_term_ = false; }

  void reload_slots();
  void update_role();

 private:
  void handle_slot_change();

  ShardContext& context_;
  AdmissionControl& admission_;
  ForkCoordinator& forks_;
  MoveCoordinator& moves_;
  bool has_unresolved_term_ = false;  // The log has yet to show which of its records committed.
  Epoch announced_epoch_ = 0;
};

}  // namespace keelkv::shard
