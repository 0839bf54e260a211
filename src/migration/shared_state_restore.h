// Gives a cluster the ACL users and the CONFIG SET values of an archive.
#pragma once

#include "backup/shared_state_history.h"
#include "migration/restore_lock.h"

namespace keelkv::migration {

// A run makes its changes as a temporary user, so deleting that user fences it. This does so for
// the runs before `run_number`, and only warns if `client` lacks the permission.
Status delete_earlier_temporary_users(client::ClusterClient& client, std::uint64_t run_number);

class SharedStateRestore {
 public:
  SharedStateRestore(RestoreLock& lock, backup::UsersAndSettings archived);

  // Changes nothing. Fails if the tool cannot list the users, or a user would lose its password.
  Status check_users();
  // Creates the temporary user, and raises the limits that could refuse the archive's data.
  // Precondition: the restore is in Phase::kRestoreLoading.
  Status prepare_load();
  // Prints each change of a user, and then releases the lock. Call it after prepare_load().
  Status apply_and_release();
  void delete_temporary_user();

 private:
  client::Command make_settings_command() const;
  // `client` and `options` are those of the temporary user.
  Status apply_changes(client::ClusterClient& client, const client::ClusterOptions& options);

  RestoreLock& lock_;
  backup::UsersAndSettings archived_;
  std::optional<client::ClusterOptions> temporary_options_;
};

}  // namespace keelkv::migration
