// This file defines the users of the cluster map. docs/contributors/formats/cluster-map.md
// describes their stored form.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/cluster_map.h"
#include "server/acl/user.h"

namespace keelkv::server {

inline constexpr std::string_view kDefaultUserName = "default";

// The table always contains the default user.
using UserTable = std::map<std::string, User, std::less<>>;

class UserCodec {
 public:
  // The default user has `initial_password`, or none if that is empty, until ACL SETUSER stores
  // another definition. `commands` must outlive the codec and its users.
  UserCodec(const commands::CommandTable& commands, const std::string& initial_password);

  static std::string encode_user(const User& user);

  // A user whose stored rules are invalid is disabled and may use nothing.
  std::optional<User> find_user(const control::SharedTable& stored_users,
                                const std::string& name) const;
  // Copies the users that are stored as in `previous_stored_users` from `previous_users`, which is
  // the result for that table.
  UserTable decode_users(const control::SharedTable& stored_users,
                         const control::SharedTable& previous_stored_users = {},
                         const UserTable& previous_users = {}) const;

  const commands::CommandTable& get_commands() const { return commands_; }

 private:
  User decode_user(const std::string& name, std::string_view stored_user) const;

  const commands::CommandTable& commands_;
  User initial_default_user_;
};

}  // namespace keelkv::server
