#include "server/shared_state.h"

#include "base/codec.h"
#include "base/logging.h"
#include "server/node_context.h"

namespace keelkv::server {
namespace {

// The default user until ACL SETUSER stores another definition.
User make_initial_default_user(const NodeContext& node) {
  User user = User::parse(std::string(kDefaultUserName), "on ~* &* +@all", node.commands).value();
  user.apply_rule(node.password.empty() ? "nopass" : '>' + node.password).value();
  return user;
}

UserTable parse_users(const NodeContext& node, const control::SharedTable& rules_by_name) {
  UserTable users;
  for (const auto& [name, rules] : rules_by_name) {
    Result<User> user = User::parse(name, rules, node.commands);
    if (!user) log_error("ACL user {:?} is disabled on this node: {}", name, user.error().message);
    users.emplace(name, std::move(user).value_or(User(name, node.commands)));
  }
  users.emplace(kDefaultUserName, make_initial_default_user(node));
  return users;
}

ParameterValues decode_overrides(const control::SharedTable& settings) {
  const auto entry = settings.find(kParameterOverridesKey);
  if (entry == settings.end()) return {};
  Result<ParameterValues> overrides = decode<ParameterValues>(entry->second);
  if (!overrides) log_error("ignoring the CONFIG SET values: {}", overrides.error().message);
  return std::move(overrides).value_or(ParameterValues());
}

}  // namespace

SharedState make_shared_state(const NodeContext& node, const SharedState& previous,
                              std::shared_ptr<const control::Topology> topology) {
  SharedState state = previous;
  state.topology = std::move(topology);
  // The first initialized state gets a new table, so that sessions check their credentials again.
  if (!previous.topology || previous.topology->users != state.topology->users ||
      previous.topology->is_initialized != state.topology->is_initialized) {
    state.users = std::make_shared<UserTable>(parse_users(node, state.topology->users));
  }
  if (!previous.topology || previous.topology->settings != state.topology->settings) {
    state.settings = std::make_shared<RuntimeSettings>(make_runtime_settings(
        node.configuration, node.self, decode_overrides(state.topology->settings)));
  }
  return state;
}

}  // namespace keelkv::server
