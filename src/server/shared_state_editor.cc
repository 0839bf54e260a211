#include "server/shared_state_editor.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/codec.h"
#include "base/glob.h"
#include "server/shared_state.h"

namespace keelkv::server {
namespace {

// These are entries of the settings table.
constexpr std::string_view kHashSeedKey = "hash-seed";
// This entry has the controller's seed, and whether the cursors of that seed are marked.
constexpr std::string_view kCursorMarkKey = "cursor-mark";

using commands::Arguments;
using control::EditSharedState;
using control::SharedEditKind;
using control::SharedTableId;
using Entries = std::vector<control::SharedEntry>;

constexpr std::size_t kMaxUserNameBytes = 256;
constexpr std::size_t kMaxUserRuleBytes = 64 * kKiB;
// Bounds the time that one edit takes on the control thread.
constexpr std::size_t kMaxEditBytes = 128 * kKiB;

Status check_edit_size(Arguments arguments) {
  std::size_t size_bytes = 0;
  for (const std::string_view argument : arguments) size_bytes += argument.size() + 1;
  if (size_bytes <= kMaxEditBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "the arguments of {} bytes exceed {} bytes",
                    size_bytes, kMaxEditBytes);
}

// A node disables a user whose rules name a command that it does not know.
Status check_rule_version(const UserCodec& codec, std::string_view rule, ClusterVersion version) {
  using enum ClusterVersion;
  const std::map<std::string_view, ClusterVersion> versions_by_command = {
      {"keelkv|confirm-stopped", k4}, {"keelkv|read-slots", k4},
      {"keelkv|write-slots", k4},     {"keelkv|drain", k4},
      {"keelkv|route", k4},           {"keelkv|undrain", k4},
      {"keelkv|move-slots", k4},      {"keelkv|top", k4},
      {"keelkv|await", k5},           {"keelkv|execute", k5},
      {"keelkv|execute-read", k5},    {"keelkv|resolve", k5},
      {"keelkv|forget", k5},          {"keelkv|prepare", k5},
      {"keelkv|release", k5},         {"keelkv|read", k5},
      {"keelkv|validate", k5}};
  if (!rule.starts_with('+') && !rule.starts_with('-')) return {};
  for (const commands::CommandSpec* spec = codec.get_commands().find_command(rule.substr(1));
       spec != nullptr; spec = spec->parent) {
    const auto required = versions_by_command.find(spec->name);
    if (required == versions_by_command.end() || required->second <= version) continue;
    return make_error(ErrorCode::kUnsupportedVersion,
                      "The previous release does not know this command; run `keelkv cluster "
                      "finalize-upgrade` first");
  }
  return {};
}

Result<Entries> set_user(const UserCodec& codec, const control::ClusterMap& map, Lsn map_lsn,
                         std::span<const std::string> arguments) {
  const std::string& name = arguments.front();
  std::optional<User> user = codec.find_user(map.users, name);
  const User reset_user(name, codec.get_commands());
  // `default` cannot be deleted, so its reset counts as that. Its connections have had no rights.
  if (!user ||
      (name == kDefaultUserName && user->describe_rules() == reset_user.describe_rules())) {
    user = reset_user;
    // Any earlier user of this name was created at a lower LSN.
    user->set_id(map_lsn);
  }
  for (const std::string& rule : arguments.subspan(1)) {
    Status status = check_rule_version(codec, rule, map.get_version());
    if (status) status = user->apply_rule(rule);
    if (status) continue;
    return make_error(ErrorCode::kInvalidArgument, "Error in ACL SETUSER modifier '{:.128}': {}",
                      rule.starts_with('!') ? "<" : rule, status.error().message);
  }
  if ((user->has_write_requirement() || user->refuses_late_pops()) &&
      map.get_version() < ClusterVersion::k4) {
    return make_error(ErrorCode::kInvalidArgument,
                      "The previous release does not know 'requiretoken', 'requirewatch' and "
                      "'nolatepops'; run `keelkv cluster finalize-upgrade` first");
  }
  if (const std::size_t size = user->describe_rules().size(); size > kMaxUserRuleBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the user's rules of {} bytes exceed {} bytes",
                      size, kMaxUserRuleBytes);
  }
  return Entries{{SharedTableId::kUsers, name, UserCodec::encode_user(*user)}};
}

Entries delete_users(const control::ClusterMap& map, std::span<const std::string> names) {
  Entries entries;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    if (map.users.contains(name)) entries.push_back({SharedTableId::kUsers, name, std::nullopt});
  }
  return entries;
}

Entries set_parameters(const control::ClusterMap& map, std::span<const std::string> pairs) {
  ParameterValues overrides = decode_parameter_overrides(map.settings);
  for (std::size_t index = 0; index + 1 < pairs.size(); index += 2) {
    overrides[pairs[index]] = pairs[index + 1];
    if (pairs[index + 1] == kDefaultParameterValue) overrides.erase(pairs[index]);
  }
  return {{SharedTableId::kSettings, std::string(kParameterOverridesKey), encode(overrides)}};
}

std::string encode_cursor_mark(std::uint64_t seed, bool is_marked) {
  return (is_marked ? '1' : '0') + encode(seed);
}

}  // namespace

std::optional<std::uint64_t> find_hash_seed(const control::SharedTable& settings) {
  const auto entry = settings.find(kHashSeedKey);
  if (entry == settings.end()) return std::nullopt;
  const Result<std::uint64_t> seed = decode<std::uint64_t>(entry->second);
  return seed ? std::optional(*seed) : std::nullopt;
}

bool has_marked_cursors(const control::SharedTable& settings, std::uint64_t seed) {
  const auto entry = settings.find(kCursorMarkKey);
  if (entry == settings.end()) return false;
  const bool is_marked = entry->second.starts_with('1');
  return entry->second == encode_cursor_mark(seed, is_marked) ? is_marked : !is_marked;
}

control::Requester make_requester(const User& user, const commands::CommandSpec& spec) {
  return {
      .user_name = user.get_name(), .user_id = user.get_id(), .command = std::string(spec.name)};
}

Result<EditSharedState> make_set_user_edit(Arguments arguments) {
  const std::string_view name = arguments.front();
  const auto is_separator = [](unsigned char byte) { return byte <= ' '; };
  if (name.empty() || name.size() > kMaxUserNameBytes || std::ranges::any_of(name, is_separator)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Usernames have 1 to {} bytes and can't contain spaces or control characters",
                      kMaxUserNameBytes);
  }
  KEELKV_RETURN_IF_ERROR(check_edit_size(arguments));
  EditSharedState edit{SharedEditKind::kSetUser, {arguments.begin(), arguments.end()}};
  for (std::string& rule : std::span(edit.arguments).subspan(1)) {
    if (rule.find_first_of("~%&") == 0 && !is_linear_glob(rule))
      return make_error(ErrorCode::kInvalidArgument, "{}", kGlobLimitMessage);
    if (!rule.starts_with('>') && !rule.starts_with('<')) continue;
    rule = (rule.front() == '>' ? '#' : '!') + hash_password(std::string_view(rule).substr(1));
  }
  return edit;
}

Result<EditSharedState> make_delete_users_edit(Arguments arguments) {
  if (std::ranges::count(arguments, kDefaultUserName) > 0) {
    return make_error(ErrorCode::kInvalidArgument, "The 'default' user cannot be removed");
  }
  KEELKV_RETURN_IF_ERROR(check_edit_size(arguments));
  return EditSharedState{SharedEditKind::kDeleteUsers, {arguments.begin(), arguments.end()}};
}

Result<EditSharedState> make_set_parameters_edit(Arguments arguments) {
  if (arguments.size() % 2 != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "wrong number of arguments for 'config|set' command");
  }
  ParameterValues changes;
  for (std::size_t index = 0; index < arguments.size(); index += 2) {
    const Status status = set_parameter(changes, arguments[index], arguments[index + 1]);
    if (status) continue;
    if (status.error().code == ErrorCode::kNotFound) {
      return make_error(ErrorCode::kInvalidArgument,
                        "Unknown option or number of arguments for CONFIG SET - '{:.128}'",
                        arguments[index]);
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "CONFIG SET failed (possibly related to argument '{}') - {}",
                      arguments[index], status.error().message);
  }
  EditSharedState edit{.kind = SharedEditKind::kSetParameters};
  for (const auto& [name, value] : changes)
    edit.arguments.insert(edit.arguments.end(), {name, value});
  return edit;
}

Status SharedStateEditor::authorize_request(const control::ClusterMap& map,
                                            const control::Requester& requester) const {
  const std::optional<User> user = codec_.find_user(map.users, requester.user_name);
  const commands::CommandSpec* const spec = codec_.get_commands().find_command(requester.command);
  if (user && user->get_id() == requester.user_id && spec != nullptr && user->may_run(*spec)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "User {} has no permissions to run the '{}' command", requester.user_name,
                    requester.command);
}

Entries SharedStateEditor::plan_missing_entries(const control::ClusterMap& map) const {
  Entries entries;
  if (!ticket_key_.empty() && map.get_version() >= ClusterVersion::k4 &&
      !map.settings.contains(kTicketKeyName)) {
    entries.push_back({SharedTableId::kSettings, std::string(kTicketKeyName), ticket_key_});
  }
  if (!hash_seed_ || map.settings.contains(kHashSeedKey)) return entries;
  const std::uint64_t seed = hash_seed_->value;
  const std::string mark = encode_cursor_mark(seed, has_marked_cursors(map.settings, seed));
  const auto entry = map.settings.find(kCursorMarkKey);
  if (entry == map.settings.end() || entry->second != mark)
    entries.push_back({SharedTableId::kSettings, std::string(kCursorMarkKey), mark});
  // A seed that is no secret must not outlast the cluster's first password.
  if (hash_seed_->is_secret)
    entries.push_back({SharedTableId::kSettings, std::string(kHashSeedKey), encode(seed)});
  return entries;
}

Result<Entries> SharedStateEditor::plan_edit(const control::ClusterMap& map, Lsn map_lsn,
                                             const EditSharedState& edit) const {
  if (edit.arguments.empty()) return Entries();
  switch (edit.kind) {
    case SharedEditKind::kSetUser:
      return set_user(codec_, map, map_lsn, edit.arguments);
    case SharedEditKind::kDeleteUsers:
      return delete_users(map, edit.arguments);
    case SharedEditKind::kSetParameters:
      return set_parameters(map, edit.arguments);
  }
  return make_error(ErrorCode::kUnsupportedVersion, "the controller does not know edit kind {}",
                    std::to_underlying(edit.kind));
}

}  // namespace keelkv::server
