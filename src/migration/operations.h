// This file defines the operations on a migration that need no source.
#pragma once

#include "migration/target_state.h"

namespace keelkv::migration {

// Says what the phase means to an operator.
std::string_view describe_phase(Phase phase);

// Deletes the copy and ends the migration. With `owner_id`, it fails if another import owns that.
Status abort_migration(client::ClusterClient& target,
                       std::optional<std::uint64_t> owner_id = std::nullopt);

// Ends the migration and keeps the copy as it is. Unless `allows_incomplete_copy`, it fails if the
// snapshot of any slot has not been loaded. Returns the number of such slots.
Result<std::size_t> detach_copy(client::ClusterClient& target, bool allows_incomplete_copy);

// Represents the exclusive right to end a migration, and to pause and resume its source.
class CutoverLock {
 public:
  // Another process may take the lock `duration` after acquire().
  CutoverLock(client::ClusterClient& target, Duration duration)
      : target_(target), duration_(duration) {}

  // Takes or renews the lock.
  Status acquire();
  // Fences the import, and returns the final progress of all slots.
  Result<std::vector<SlotProgress>> seal_slots();
  // Makes the copy final, unless the lock was lost since seal_slots().
  Status commit();
  // Lets the import continue.
  Status release();

  // Returns the state after the last successful call.
  const Control& get_control() const { return control_; }

 private:
  Status update(const std::function<Status(Control&)>& change);
  Status check_holder(const Control& control) const;

  client::ClusterClient& target_;
  const Duration duration_;
  const std::uint64_t id_ = generate_id();
  Control control_;
};

}  // namespace keelkv::migration
