#include "migration/shared_state_restore.h"

#include <absl/strings/str_split.h>

#include "base/logging.h"
#include "base/random.h"
#include "server/acl/user_table.h"
#include "server/runtime_settings.h"

namespace keelkv::migration {
namespace {

using Table = backup::UsersAndSettings::Table;

constexpr std::size_t kPasswordLength = 64;

Result<resp::Reply> execute_command(client::ClusterClient& client, client::Command command) {
  KEELKV_ASSIGN_OR_RETURN(auto replies, client.execute_idempotent({{0, std::move(command)}}));
  return std::move(replies.front());
}

Status set_user(client::ClusterClient& client, std::string_view name, const std::string& rules) {
  client::Command command{"ACL", "SETUSER", std::string(name), "reset"};
  for (const auto rule : absl::StrSplit(rules, ' ', absl::SkipEmpty())) command.emplace_back(rule);
  KEELKV_RETURN_IF_ERROR(execute_command(client, std::move(command)));
  return {};
}

bool is_open_without_password(std::string_view rules) { return rules.starts_with("on nopass"); }

std::string hide_password_hashes(const std::string& rules) {
  std::vector<std::string> parts = absl::StrSplit(rules, ' ');
  for (std::string& part : parts) {
    if (part.starts_with('#')) part = "#...";
  }
  return fmt::to_string(fmt::join(parts, " "));
}

}  // namespace

SharedStateRestore::SharedStateRestore(client::ClusterOptions options,
                                       backup::UsersAndSettings archived)
    : options_(std::move(options)), archived_(std::move(archived)), client_(options_) {
  archived_.users.erase(std::string(kTemporaryUserName));
}

Result<Table> SharedStateRestore::read_users() {
  KEELKV_RETURN_IF_ERROR(
      client_.retry_while_unavailable([&] { return client_.refresh_topology(); }));
  KEELKV_ASSIGN_OR_RETURN(const resp::Reply reply, execute_command(client_, {"ACL", "LIST"}));
  Table users;
  for (const resp::Reply& line : reply.elements) {
    const std::vector<std::string> parts = absl::StrSplit(line.text, absl::MaxSplits(' ', 2));
    if (parts.size() != 3)
      return make_error(ErrorCode::kCorruption, "a line of ACL LIST is not \"user NAME RULES\"");
    users[parts[1]] = parts[2];
  }
  return users;
}

Status SharedStateRestore::check_users() {
  KEELKV_ASSIGN_OR_RETURN(const Table users, read_users());
  for (const auto& [name, rules] : users) {
    const auto archived = archived_.users.find(name);
    if (archived == archived_.users.end() || !is_open_without_password(archived->second) ||
        is_open_without_password(rules))
      continue;
    return make_error(ErrorCode::kPermissionDenied,
                      "the archived user {:?} needs no password, but the cluster's does or is "
                      "disabled; pass --keep-users, or first give it the rules `on nopass`",
                      name);
  }
  return {};
}

Status SharedStateRestore::apply_settings() {
  client::Command command{"CONFIG", "SET"};
  for (const std::string_view name : server::list_parameter_names()) {
    const auto entry = archived_.settings.find(name);
    const bool is_archived = entry != archived_.settings.end();
    command.emplace_back(name);
    command.emplace_back(is_archived ? entry->second : server::kDefaultParameterValue);
    if (is_archived) fmt::print("Setting {} to {:?}.\n", name, entry->second);
  }
  KEELKV_RETURN_IF_ERROR(execute_command(client_, std::move(command)));
  return {};
}

Status SharedStateRestore::apply_and_finish(
    const std::function<Status(client::ClusterClient&)>& finish) {
  KEELKV_ASSIGN_OR_RETURN(const Table users, read_users());
  const std::string& own_name = options_.credentials.user;
  std::optional<std::string> own_rules;
  if (!archived_.users.contains(server::kDefaultUserName)) {
    fmt::print("Keeping user \"default\": the archived one was that of the configuration file.\n");
  }
  for (const auto& [is_user, name, rules] : backup::compute_edits(
           {.users = users, .settings = {}}, {.users = archived_.users, .settings = {}})) {
    if (rules) {
      fmt::print("{} user {:?}: {}\n", users.contains(name) ? "Replacing" : "Creating", name,
                 hide_password_hashes(*rules));
      if (name == own_name) own_rules = rules;
      if (name != own_name) KEELKV_RETURN_IF_ERROR(set_user(client_, name, *rules));
    } else if (name == server::kDefaultUserName) {
      continue;
    } else if (name == own_name) {
      fmt::print("Keeping user {:?}, which the archive lacks: it runs this restore.\n", name);
    } else {
      fmt::print("Deleting user {:?}.\n", name);
      KEELKV_RETURN_IF_ERROR(execute_command(client_, {"ACL", "DELUSER", name}));
    }
  }
  KEELKV_RETURN_IF_ERROR(apply_settings());
  return own_rules ? change_own_user(*own_rules, finish) : finish(client_);
}

// The user gets its rules while the slots are locked, because applications may share it.
Status SharedStateRestore::change_own_user(
    const std::string& rules, const std::function<Status(client::ClusterClient&)>& finish) {
  client::ClusterOptions options = options_;
  options.credentials.user = kTemporaryUserName;
  options.credentials.password = generate_random_hex(kPasswordLength);
  KEELKV_RETURN_IF_ERROR(
      set_user(client_, kTemporaryUserName,
               fmt::format("on >{} ~* +cluster|slots +migration +acl|setuser +acl|deluser",
                           options.credentials.password)));
  client::ClusterClient client(std::move(options));
  KEELKV_RETURN_IF_ERROR(client.retry_while_unavailable([&] { return client.refresh_topology(); }));
  KEELKV_RETURN_IF_ERROR(set_user(client, options_.credentials.user, rules));
  KEELKV_RETURN_IF_ERROR(finish(client));
  // The deletion closes its own connection, so a repetition fails to authenticate.
  const Result<resp::Reply> reply =
      execute_command(client, {"ACL", "DELUSER", std::string(kTemporaryUserName)});
  if (!reply && !reply.error().message.contains("WRONGPASS")) {
    log_warning("delete the user {:?}, whose password is lost: {}", kTemporaryUserName,
                reply.error().message);
  }
  return {};
}

}  // namespace keelkv::migration
