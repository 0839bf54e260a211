#include "server/acl/user.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/glob.h"
#include "commands/argument_parsing.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using commands::CommandSpec;
using commands::is_keyword;

constexpr std::size_t kPasswordHashDigitCount = 2 * SHA256_DIGEST_LENGTH;

std::string to_lowercase(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

std::unexpected<Error> make_rule_error(std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument, "{}", cause);
}

// Rules are stored separated by spaces, so a pattern cannot contain one.
Status validate_pattern(std::string_view pattern) {
  const auto is_separator = [](char byte) { return byte == '\0' || absl::ascii_isspace(byte); };
  if (std::ranges::any_of(pattern, is_separator)) {
    return make_rule_error("Patterns can't contain whitespace or null characters");
  }
  return {};
}

// SORT's BY and GET options read keys that are not among the arguments.
bool reads_keys_by_pattern(const CommandSpec& spec, Arguments arguments) {
  if (spec.name != "sort" && spec.name != "sort_ro") return false;
  return std::ranges::any_of(arguments.subspan(2), [](std::string_view argument) {
    return is_keyword(argument, "by") || is_keyword(argument, "get");
  });
}

}  // namespace

User::User(std::string name, const commands::CommandTable& table)
    : name_(std::move(name)), table_(&table) {
  set_all_commands(false);
}

Result<User> User::parse(std::string name, std::string_view rules,
                         const commands::CommandTable& table) {
  User user(std::move(name), table);
  for (const auto rule : std::views::split(rules, ' ')) {
    KEELKV_RETURN_IF_ERROR(user.apply_rule(std::string_view(rule.begin(), rule.end())));
  }
  return user;
}

Status User::apply_rule(std::string_view rule) {
  if (!rule.empty() && !apply_keyword_rule(to_lowercase(rule))) {
    KEELKV_RETURN_IF_ERROR(apply_prefixed_rule(rule));
  }
  is_unrestricted_ = may_use_all_keys() && channel_patterns_.contains("*") &&
                     std::ranges::all_of(allowed_commands_, std::identity());
  return {};
}

bool User::apply_keyword_rule(std::string_view keyword) {
  if (keyword == "on" || keyword == "off") {
    is_enabled_ = keyword == "on";
  } else if (keyword == "nopass" || keyword == "resetpass") {
    accepts_any_password_ = keyword == "nopass";
    password_hashes_.clear();
  } else if (keyword == "allkeys" || keyword == "~*") {
    key_patterns_ = {{.pattern = "*"}};
  } else if (keyword == "resetkeys") {
    key_patterns_.clear();
  } else if (keyword == "allchannels" || keyword == "&*") {
    channel_patterns_ = {"*"};
  } else if (keyword == "resetchannels") {
    channel_patterns_.clear();
  } else if (keyword == "allcommands" || keyword == "+@all") {
    set_all_commands(true);
  } else if (keyword == "nocommands" || keyword == "-@all") {
    set_all_commands(false);
  } else if (keyword == "requiretoken" || keyword == "optionaltoken") {
    requires_token_ = keyword == "requiretoken";
  } else if (keyword == "requirewatch" || keyword == "optionalwatch") {
    requires_watch_ = keyword == "requirewatch";
  } else if (keyword == "nolatepops" || keyword == "latepops") {
    refuses_late_pops_ = keyword == "nolatepops";
  } else if (keyword == "reset") {
    id_ = std::exchange(*this, User(name_, *table_)).id_;
  } else {
    // RESTORE always validates its payload, and there is one database.
    return keyword == "sanitize-payload" || keyword == "alldbs";
  }
  return true;
}

Status User::apply_prefixed_rule(std::string_view rule) {
  switch (rule.front()) {
    case '>':
    case '<':
    case '#':
    case '!':
      return apply_password_rule(rule);
    case '~':
    case '%':
      return apply_key_rule(rule);
    case '&':
      KEELKV_RETURN_IF_ERROR(validate_pattern(rule));
      channel_patterns_.emplace(rule.substr(1));
      return {};
    case '+':
    case '-':
      return apply_command_rule(to_lowercase(rule));
    case '(':
      return make_rule_error("Selectors are not supported");
    default:
      return make_rule_error("Syntax error");
  }
}

Status User::apply_password_rule(std::string_view rule) {
  const bool is_plain_text = rule.front() == '>' || rule.front() == '<';
  const std::string hash =
      is_plain_text ? hash_password(rule.substr(1)) : std::string(rule.substr(1));
  if (hash.size() != kPasswordHashDigitCount ||
      hash.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return make_rule_error("The password hash must be exactly 64 lowercase hexadecimal digits");
  }
  if (rule.front() == '>' || rule.front() == '#') {
    password_hashes_.insert(hash);
    accepts_any_password_ = false;
  } else if (password_hashes_.erase(hash) == 0) {
    return make_rule_error("The password to remove from the user does not exist");
  }
  return {};
}

Status User::apply_key_rule(std::string_view rule) {
  KEELKV_RETURN_IF_ERROR(validate_pattern(rule));
  const std::size_t tilde_index = rule.find('~');
  if (tilde_index == std::string_view::npos) return make_rule_error("Syntax error");
  const std::string access = to_lowercase(rule.substr(0, tilde_index));
  if (access == "%w") return make_rule_error("Write-only key patterns are not supported");
  if (!access.empty() && access != "%r" && access != "%rw" && access != "%wr") {
    return make_rule_error("Syntax error");
  }
  if (!may_use_all_keys()) {
    key_patterns_.push_back({std::string(rule.substr(tilde_index + 1)), access != "%r"});
  }
  return {};
}

Status User::apply_command_rule(std::string_view rule) {
  const std::string_view name = rule.substr(1);
  const bool is_category = name.starts_with('@');
  const std::uint32_t category = is_category ? find_acl_category(name.substr(1)).value_or(0) : 0;
  const CommandSpec* const command = is_category ? nullptr : table_->find_command(name);
  if (category == 0 && command == nullptr) {
    return make_rule_error("Unknown command or category name in ACL");
  }
  for (const CommandSpec& spec : table_->get_commands()) {
    const bool is_named = command != nullptr && (&spec == command || spec.parent == command);
    if (is_named || (spec.categories & category) != 0) {
      allowed_commands_[spec.index] = rule.front() == '+';
    }
  }
  std::erase_if(command_rules_, [name](std::string_view old) { return old.substr(1) == name; });
  command_rules_.emplace_back(rule);
  return {};
}

void User::set_all_commands(bool is_allowed) {
  allowed_commands_.assign(table_->get_commands().size(), is_allowed);
  command_rules_ = {is_allowed ? "+@all" : "-@all"};
}

std::vector<std::string> User::list_flags() const {
  std::vector<std::string> flags = {is_enabled_ ? "on" : "off"};
  if (accepts_any_password_) flags.emplace_back("nopass");
  if (requires_token_) flags.emplace_back("requiretoken");
  if (requires_watch_) flags.emplace_back("requirewatch");
  if (refuses_late_pops_) flags.emplace_back("nolatepops");
  return flags;
}

std::string User::describe_rules() const {
  std::vector<std::string> rules = list_flags();
  for (const std::string& hash : password_hashes_) rules.push_back('#' + hash);
  if (!key_patterns_.empty()) rules.push_back(describe_key_rules());
  rules.push_back(channel_patterns_.empty() ? "resetchannels" : describe_channel_rules());
  rules.push_back(describe_command_rules());
  return absl::StrJoin(rules, " ");
}

std::string User::describe_command_rules() const { return absl::StrJoin(command_rules_, " "); }

std::string User::describe_key_rules() const {
  std::set<std::pair<std::string_view, bool>> seen_patterns;
  std::vector<std::string> rules;
  for (const auto& [pattern, allows_write] : key_patterns_) {
    if (seen_patterns.emplace(pattern, allows_write).second) {
      rules.push_back((allows_write ? "~" : "%R~") + pattern);
    }
  }
  return absl::StrJoin(rules, " ");
}

std::string User::describe_channel_rules() const {
  return absl::StrJoin(channel_patterns_, " ", [](std::string* output, const std::string& pattern) {
    *output += '&' + pattern;
  });
}

bool User::accepts_password_hash(std::string_view hash) const {
  const auto equals_hash = [&hash](const std::string& stored_hash) {
    return hash.size() == stored_hash.size() &&
           CRYPTO_memcmp(stored_hash.data(), hash.data(), hash.size()) == 0;
  };
  return accepts_any_password_ || std::ranges::any_of(password_hashes_, equals_hash);
}

std::optional<Denial> User::check_request(const CommandSpec& spec, Arguments arguments) const {
  if (is_unrestricted_ || spec.has_flag(commands::kNoAuth)) return std::nullopt;
  if (!may_run(spec)) {
    return Denial{Denial::Reason::kCommand, std::string(spec.name)};
  }
  return spec.has_flag(commands::kPubSub) ? check_channels(spec, arguments)
                                          : check_keys(spec, arguments);
}

std::optional<Denial> User::check_keys(const CommandSpec& spec, Arguments arguments) const {
  const bool is_write = spec.has_flag(commands::kWrite | commands::kMayWrite);
  for (const std::uint32_t index : commands::get_key_indexes(spec, arguments)) {
    if (!may_use_key(arguments[index], is_write)) {
      return Denial{Denial::Reason::kKey, std::string(arguments[index])};
    }
  }
  if (reads_keys_by_pattern(spec, arguments) && !may_use_all_keys()) {
    return Denial{Denial::Reason::kKey, "*"};
  }
  return std::nullopt;
}

std::optional<Denial> User::check_channels(const CommandSpec& spec, Arguments arguments) const {
  Arguments channels;
  if (spec.has_flag(commands::kPublishes)) {
    channels = arguments.subspan(1, 1);
  } else if (spec.has_flag(commands::kSubscribesToChannels | commands::kSubscribesToPatterns)) {
    channels = arguments.subspan(1);
  }
  for (const std::string_view channel : channels) {
    if (!may_use_channel(channel, spec.has_flag(commands::kSubscribesToPatterns))) {
      return Denial{Denial::Reason::kChannel, std::string(channel)};
    }
  }
  return std::nullopt;
}

bool User::may_use_all_keys() const {
  // No pattern is added after this one.
  return !key_patterns_.empty() && key_patterns_.back() == KeyPattern{.pattern = "*"};
}

bool User::may_use_key(std::string_view key, bool is_write) const {
  return std::ranges::any_of(key_patterns_, [&](const KeyPattern& key_pattern) {
    return (key_pattern.allows_write || !is_write) && match_glob(key_pattern.pattern, key);
  });
}

bool User::may_use_channel(std::string_view channel, bool is_pattern) const {
  return std::ranges::any_of(channel_patterns_, [&](const std::string& pattern) {
    return pattern == "*" || (is_pattern ? pattern == channel : match_glob(pattern, channel));
  });
}

std::string hash_password(std::string_view password) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(password.data()), password.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::optional<std::uint32_t> find_acl_category(std::string_view name) {
  for (std::size_t bit = 0; bit < std::size(commands::kAclCategoryNames); ++bit) {
    if (is_keyword(name, commands::kAclCategoryNames[bit])) return 1U << bit;
  }
  return std::nullopt;
}

std::string describe_denial(const Denial& denial, std::string_view user_name) {
  if (denial.reason == Denial::Reason::kCommand) {
    return fmt::format("NOPERM User {} has no permissions to run the '{}' command", user_name,
                       denial.object);
  }
  return fmt::format("NOPERM No permissions to access a {}",
                     denial.reason == Denial::Reason::kKey ? "key" : "channel");
}

}  // namespace keelkv::server
