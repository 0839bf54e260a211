// Gives a cluster the ACL users and the CONFIG SET values of an archive.
#pragma once

#include "backup/shared_state_history.h"
#include "client/cluster_client.h"

namespace keelkv::migration {

// The tool finishes as this user if it changes its own.
inline constexpr std::string_view kTemporaryUserName = "keelkv-restore";

class SharedStateRestore {
 public:
  SharedStateRestore(client::ClusterOptions options, backup::UsersAndSettings archived);

  // Changes nothing. Fails if the tool cannot list the users, or a user would lose its password.
  Status check_users();
  // Prints each change of a user, and calls `finish` with a client that may still run MIGRATION.
  Status apply_and_finish(const std::function<Status(client::ClusterClient&)>& finish);

 private:
  Result<backup::UsersAndSettings::Table> read_users();
  Status apply_settings();
  Status change_own_user(const std::string& rules,
                         const std::function<Status(client::ClusterClient&)>& finish);

  const client::ClusterOptions options_;
  backup::UsersAndSettings archived_;
  client::ClusterClient client_;
};

}  // namespace keelkv::migration
