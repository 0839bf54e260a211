#include "simulation/shared_state_model.h"

#include <span>

#include "server/shared_state.h"

namespace keelkv::simulation {
namespace {

std::set<std::string> list_unique_values(const ModelState& state) {
  std::set<std::string> values;
  for (const auto& [name, value] : state.parameters) values.insert(value);
  for (const auto& [name, user] : state.users) {
    values.insert(user.password_hashes.begin(), user.password_hashes.end());
  }
  return values;
}

void apply_rule(ModelUser& user, const std::string& rule) {
  if (rule == "on" || rule == "off") user.is_enabled = rule == "on";
  if (rule == "+@all" || rule == "-@all") user.has_permissions = rule == "+@all";
  if (rule == "resetpass") user.password_hashes.clear();
  if (rule.starts_with('>')) user.password_hashes.insert(server::hash_password(rule.substr(1)));
}

}  // namespace

ModelUser ModelUser::describe(const server::User& user) {
  return {user.is_enabled(), user.describe_command_rules() == "+@all", user.get_password_hashes()};
}

bool ModelUser::accepts_password(const std::string& password) const {
  return is_enabled && password_hashes.contains(server::hash_password(password));
}

std::size_t ModelState::apply_request(const std::vector<std::string>& request) {
  const std::span arguments = std::span(request).subspan(2);
  std::size_t deleted_count = 0;
  if (request[1] == "SETUSER") {
    if (!users.contains(arguments[0])) ++creation_counts[arguments[0]];
    ModelUser& user = users[arguments[0]];
    for (const std::string& rule : arguments.subspan(1)) apply_rule(user, rule);
  } else if (request[1] == "DELUSER") {
    for (const std::string& name : arguments) deleted_count += users.erase(name);
  } else if (request[1] == "SET") {
    parameters[arguments[0]] = arguments[1];
  } else {
    target_shard_count = std::stoul(arguments[0]);
  }
  return deleted_count;
}

const ModelUser* ModelState::find_user(const std::string& name, int max_creation_count) const {
  const auto user = users.find(name);
  const bool exists = user != users.end() && creation_counts.at(name) <= max_creation_count;
  return exists ? &user->second : nullptr;
}

void SharedStateHistory::record_map(Lsn lsn, const control::ClusterMap& map) {
  const Lsn last_lsn = get_last_lsn();
  if (lsn <= last_lsn) {
    if (std::prev(maps_.upper_bound(lsn))->second != map) {
      scheduler_.report_violation("two nodes have different maps at lsn {}", lsn);
    }
    return;
  }
  const ModelState& previous = get_state(last_lsn);
  ModelState state{.parameters = server::decode_parameter_overrides(map.settings),
                   .target_shard_count = map.cluster.target_shard_count,
                   .creation_counts = previous.creation_counts};
  for (const auto& [name, stored_user] : map.users) {
    state.users[name] = ModelUser::describe(*codec_.find_user(map.users, name));
    if (!previous.users.contains(name)) ++state.creation_counts[name];
  }
  const std::set<std::string> previous_values = list_unique_values(previous);
  for (const std::string& value : list_unique_values(state)) {
    if (previous_values.contains(value) || settled_values_.insert(value).second) continue;
    scheduler_.report_violation("lsn {} applies a request that was applied or refused before", lsn);
  }
  maps_[lsn] = map;
  states_[lsn] = std::move(state);
}

void SharedStateHistory::record_refusal(const std::string& unique_value) {
  if (!settled_values_.insert(unique_value).second) {
    scheduler_.report_violation("a request was refused after it had been applied");
  }
}

const ModelState* SharedStateHistory::find_state(
    Lsn min_lsn, const std::function<bool(const ModelState&)>& predicate) const {
  for (auto entry = states_.rbegin();; ++entry) {
    if (predicate(entry->second)) return &entry->second;
    if (entry->first <= min_lsn) return nullptr;
  }
}

}  // namespace keelkv::simulation
