#include "server/acl/user_table.h"

#include <charconv>

#include "base/logging.h"

namespace keelkv::server {

UserCodec::UserCodec(const commands::CommandTable& commands, const std::string& initial_password)
    : commands_(commands),
      initial_default_user_(
          User::parse(std::string(kDefaultUserName), "on ~* &* +@all", commands).value()) {
  initial_default_user_.apply_rule(initial_password.empty() ? "nopass" : '>' + initial_password)
      .value();
}

std::string UserCodec::encode_user(const User& user) {
  return fmt::format("{} {}", user.get_id(), user.describe_rules());
}

std::optional<User> UserCodec::find_user(const control::SharedTable& stored_users,
                                         const std::string& name) const {
  const auto entry = stored_users.find(name);
  if (entry != stored_users.end()) return decode_user(name, entry->second);
  return name == kDefaultUserName ? std::optional(initial_default_user_) : std::nullopt;
}

UserTable UserCodec::decode_users(const control::SharedTable& stored_users,
                                  const control::SharedTable& previous_stored_users,
                                  const UserTable& previous_users) const {
  UserTable users;
  for (const auto& [name, stored_user] : stored_users) {
    const auto previous = previous_stored_users.find(name);
    const bool is_unchanged =
        previous != previous_stored_users.end() && previous->second == stored_user;
    users.emplace(name, is_unchanged ? previous_users.at(name) : decode_user(name, stored_user));
  }
  users.emplace(kDefaultUserName, initial_default_user_);
  return users;
}

User UserCodec::decode_user(const std::string& name, std::string_view stored_user) const {
  // A user that was stored without an ID begins with "on" or "off", and gets the ID 0.
  std::uint64_t id = 0;
  const char* const rules = std::from_chars(stored_user.begin(), stored_user.end(), id).ptr;
  Result<User> parsed = User::parse(name, {rules, stored_user.end()}, commands_);
  if (!parsed)
    log_error("ACL user {:?} is disabled on this node: {}", name, parsed.error().message);
  User user = std::move(parsed).value_or(User(name, commands_));
  user.set_id(id);
  return user;
}

}  // namespace keelkv::server
