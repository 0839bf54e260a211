#include "migration/shared_state_restore.h"

#include <absl/strings/str_split.h>

#include "base/logging.h"
#include "base/parallel.h"
#include "base/random.h"
#include "resp/numbers.h"
#include "server/acl/user_table.h"
#include "server/runtime_settings.h"

namespace keelkv::migration {
namespace {

using Table = backup::UsersAndSettings::Table;

constexpr std::size_t kPasswordLength = 64;
// Their file descriptors stay below the usual limit of 1,024.
constexpr std::size_t kMaxConnectionCount = 128;
constexpr std::string_view kTemporaryUserPrefix = "keelkv-restore-";

Result<resp::Reply> execute_command(client::ClusterClient& client, client::Command command) {
  KEELKV_ASSIGN_OR_RETURN(auto replies, client.execute_idempotent({{0, std::move(command)}}));
  return std::move(replies.front());
}

client::Command make_set_user_command(std::string_view name, const std::string& rules) {
  client::Command command{"ACL", "SETUSER", std::string(name), "reset"};
  for (const auto rule : absl::StrSplit(rules, ' ', absl::SkipEmpty())) command.emplace_back(rule);
  return command;
}

Status set_user(client::ClusterClient& client, std::string_view name, const std::string& rules) {
  KEELKV_RETURN_IF_ERROR(execute_command(client, make_set_user_command(name, rules)));
  return {};
}

Status connect_client(client::ClusterClient& client) {
  return client.retry_while_unavailable([&] { return client.refresh_topology(); });
}

// While a data node is down, each change of a user blocks its connection until that node's lease
// has ended.
Status execute_concurrently(const client::ClusterOptions& options,
                            const std::vector<client::Command>& commands) {
  const std::size_t count = std::min(commands.size(), kMaxConnectionCount);
  return run_in_parallel(count, count, [&](std::size_t first_index) -> Status {
    client::ClusterClient client(options);
    KEELKV_RETURN_IF_ERROR(connect_client(client));
    for (std::size_t index = first_index; index < commands.size(); index += count)
      KEELKV_RETURN_IF_ERROR(execute_command(client, commands[index]));
    return {};
  });
}

bool is_open_without_password(std::string_view rules) { return rules.starts_with("on nopass"); }

std::string hide_password_hashes(const std::string& rules) {
  std::vector<std::string> parts = absl::StrSplit(rules, ' ');
  for (std::string& part : parts) {
    if (part.starts_with('#')) part = "#...";
  }
  return fmt::to_string(fmt::join(parts, " "));
}

// Returns the number of the run whose temporary user is `name`, if there is one.
std::optional<std::uint64_t> parse_run_number(std::string_view name) {
  if (!name.starts_with(kTemporaryUserPrefix)) return std::nullopt;
  return resp::parse_int64(name.substr(kTemporaryUserPrefix.size()));
}

Result<Table> read_users(client::ClusterClient& client) {
  KEELKV_ASSIGN_OR_RETURN(const resp::Reply reply, execute_command(client, {"ACL", "LIST"}));
  Table users;
  for (const resp::Reply& line : reply.elements) {
    const std::vector<std::string> parts = absl::StrSplit(line.text, absl::MaxSplits(' ', 2));
    if (parts.size() != 3)
      return make_error(ErrorCode::kCorruption, "a line of ACL LIST is not \"user NAME RULES\"");
    users[parts[1]] = parts[2];
  }
  return users;
}

Status delete_user(client::ClusterClient& client, const std::string& name) {
  KEELKV_RETURN_IF_ERROR(execute_command(client, {"ACL", "DELUSER", name}));
  return {};
}

// A value of 0 is no limit.
std::uint64_t parse_limit(std::string_view text) {
  const std::int64_t bytes = resp::parse_int64(text).value_or(0);
  return bytes > 0 ? static_cast<std::uint64_t>(bytes) : UINT64_MAX;
}

Result<std::string> read_setting(client::ClusterClient& client, const std::string& name) {
  KEELKV_ASSIGN_OR_RETURN(const resp::Reply reply,
                          execute_command(client, {"CONFIG", "GET", name}));
  if (reply.elements.size() == 2) return reply.elements[1].text;
  return make_error(ErrorCode::kCorruption, "CONFIG GET {} returned no value", name);
}

// Gives each limit that can refuse a load the highest of its current, default and archived values.
Status raise_limits(client::ClusterClient& client, const Table& archived_settings) {
  client::Command reset{"CONFIG", "SET"};
  Table highest_values;
  for (const std::string name :
       {"maxmemory", "proto-max-bulk-len", "client-query-buffer-limit", "large-command-timeout"}) {
    KEELKV_ASSIGN_OR_RETURN(std::string value, read_setting(client, name));
    const auto archived = archived_settings.find(name);
    if (archived != archived_settings.end() && parse_limit(archived->second) > parse_limit(value))
      value = archived->second;
    highest_values[name] = value;
    reset.insert(reset.end(), {name, std::string(server::kDefaultParameterValue)});
  }
  KEELKV_RETURN_IF_ERROR(execute_command(client, std::move(reset)));
  for (const auto& [name, value] : highest_values) {
    KEELKV_ASSIGN_OR_RETURN(const std::string default_value, read_setting(client, name));
    if (parse_limit(value) > parse_limit(default_value))
      KEELKV_RETURN_IF_ERROR(execute_command(client, {"CONFIG", "SET", name, value}));
  }
  return {};
}

}  // namespace

Status delete_earlier_temporary_users(client::ClusterClient& client, std::uint64_t run_number) {
  const Status status = [&]() -> Status {
    KEELKV_ASSIGN_OR_RETURN(const Table users, read_users(client));
    for (const auto& [name, rules] : users) {
      if (parse_run_number(name).value_or(run_number) < run_number)
        KEELKV_RETURN_IF_ERROR(delete_user(client, name));
    }
    return {};
  }();
  if (status || !status.error().message.contains("NOPERM")) return status;
  log_warning("an earlier restore that is still alive could change users and settings: {}",
              status.error().message);
  return {};
}

SharedStateRestore::SharedStateRestore(RestoreLock& lock, backup::UsersAndSettings archived)
    : lock_(lock), archived_(std::move(archived)) {
  std::erase_if(archived_.users,
                [](const auto& user) { return parse_run_number(user.first).has_value(); });
}

Status SharedStateRestore::check_users() {
  // The temporary user is created only after the deletion. The invalid rule changes nothing.
  const Status probe = set_user(lock_.get_client(), kTemporaryUserPrefix, "invalid-rule");
  if (!probe && probe.error().message.contains("NOPERM")) return probe;
  KEELKV_ASSIGN_OR_RETURN(const Table users, read_users(lock_.get_client()));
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

client::Command SharedStateRestore::make_settings_command() const {
  client::Command command{"CONFIG", "SET"};
  for (const std::string_view name : server::list_parameter_names()) {
    const auto entry = archived_.settings.find(name);
    const bool is_archived = entry != archived_.settings.end();
    command.emplace_back(name);
    command.emplace_back(is_archived ? entry->second : server::kDefaultParameterValue);
    if (is_archived) fmt::print("Setting {} to {:?}.\n", name, entry->second);
  }
  return command;
}

Status SharedStateRestore::apply_changes(client::ClusterClient& client,
                                         const client::ClusterOptions& options) {
  KEELKV_ASSIGN_OR_RETURN(Table users, read_users(client));
  users.erase(options.credentials.user);
  const std::string& own_name = lock_.get_options().credentials.user;
  std::optional<std::string> own_rules;
  std::vector<client::Command> commands;
  if (!archived_.users.contains(server::kDefaultUserName)) {
    fmt::print("Keeping user \"default\": the archived one was that of the configuration file.\n");
  }
  for (const auto& [is_user, name, rules] : backup::compute_edits(
           {.users = users, .settings = {}}, {.users = archived_.users, .settings = {}})) {
    if (rules) {
      fmt::print("{} user {:?}: {}\n", users.contains(name) ? "Replacing" : "Creating", name,
                 hide_password_hashes(*rules));
      if (name == own_name) own_rules = rules;
      if (name != own_name) commands.push_back(make_set_user_command(name, *rules));
    } else if (name == server::kDefaultUserName) {
      continue;
    } else if (name == own_name) {
      fmt::print("Keeping user {:?}, which the archive lacks: it runs this restore.\n", name);
    } else {
      fmt::print("Deleting user {:?}.\n", name);
      commands.push_back({"ACL", "DELUSER", name});
    }
  }
  commands.push_back(make_settings_command());
  KEELKV_RETURN_IF_ERROR(execute_concurrently(options, commands));
  // The tool's user changes last, so that an interrupted restore can be repeated with it, but while
  // the slots are locked, because applications may share it.
  return own_rules ? set_user(client, own_name, *own_rules) : Status();
}

Status SharedStateRestore::prepare_load() {
  client::ClusterOptions options = lock_.get_options();
  options.credentials.user = fmt::format("{}{}", kTemporaryUserPrefix, lock_.get_run_number());
  options.credentials.password = generate_random_hex(kPasswordLength);
  KEELKV_RETURN_IF_ERROR(set_user(lock_.get_client(), options.credentials.user,
                                  fmt::format("on >{} ~* +cluster|slots +migration +config "
                                              "+acl|list +acl|setuser +acl|deluser",
                                              options.credentials.password)));
  temporary_options_ = options;
  // A run that takes over after this check finds the temporary user, and deletes it.
  KEELKV_RETURN_IF_ERROR(lock_.check_ownership());
  client::ClusterClient client(std::move(options));
  KEELKV_RETURN_IF_ERROR(connect_client(client));
  return raise_limits(client, archived_.settings);
}

Status SharedStateRestore::apply_and_release() {
  client::ClusterClient client(temporary_options_.value());
  KEELKV_RETURN_IF_ERROR(connect_client(client));
  KEELKV_RETURN_IF_ERROR(apply_changes(client, *temporary_options_));
  return lock_.release(client);
}

void SharedStateRestore::delete_temporary_user() {
  if (!temporary_options_) return;
  const std::string& name = temporary_options_->credentials.user;
  // The deletion closes its own connection, so a repetition fails to authenticate.
  const Status status = execute_concurrently(*temporary_options_, {{"ACL", "DELUSER", name}});
  if (status || status.error().message.contains("WRONGPASS")) return;
  log_warning("delete the user {:?}, whose password is lost: {}", name, status.error().message);
}

}  // namespace keelkv::migration
