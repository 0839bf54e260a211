#include "server/audit_record.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/audit_log.h"
#include "commands/argument_parsing.h"
#include "server/shared_state_editor.h"

namespace keelkv::server {
namespace {

using commands::Arguments;
using commands::CommandSpec;

// Each further command of a block appears once for each name, without its arguments.
constexpr std::size_t kMaxDetailedCommandCount = 100;
// No longer prefix of an argument is examined, and the log shows less.
constexpr std::size_t kMaxExaminedBytes = 1024;
constexpr std::size_t kMaxErrorCodeBytes = 32;

constexpr auto kRuleKeywords = std::to_array<std::string_view>(
    {"on", "off", "nopass", "resetpass", "allkeys", "resetkeys", "allchannels", "resetchannels",
     "allcommands", "nocommands", "requiretoken", "optionaltoken", "requirewatch", "optionalwatch",
     "nolatepops", "latepops", "reset", "sanitize-payload", "alldbs"});
constexpr auto kOptionKeywords = std::to_array<std::string_view>(
    {"async", "sync", "replace", "append", "flush", "restore", "keep", "discard"});

bool is_listed_keyword(std::string_view argument, std::span<const std::string_view> keywords) {
  return std::ranges::any_of(
      keywords, [&](std::string_view keyword) { return commands::is_keyword(argument, keyword); });
}

// A client may omit the user's name, or pass several rules as one argument.
bool may_contain_password_rule(std::string_view argument) {
  return argument.find_first_of("><#!") == 0 ||
         argument.substr(0, kMaxExaminedBytes).find_first_of("> \t\r\n") != std::string_view::npos;
}

// Any other rule may be a password whose prefix is missing.
bool is_public_rule(std::string_view rule) {
  if (rule.empty() || may_contain_password_rule(rule)) return false;
  if (rule[0] != '+' && rule[0] != '-') {
    return rule.find_first_of("~%&") == 0 || is_listed_keyword(rule, kRuleKeywords);
  }
  return std::ranges::all_of(rule.substr(1, kMaxExaminedBytes), [](char character) {
    return absl::ascii_isalpha(character) || std::string_view("@|-_").contains(character);
  });
}

void add_argument(AuditArguments& list, std::string_view argument, bool is_public) {
  is_public ? list.add_text(argument) : list.add_hidden();
}

// An unknown parameter, such as requirepass, may have a secret value, and misaligns later pairs.
void add_parameters(AuditArguments& list, Arguments pairs) {
  bool is_valid = true;
  for (std::size_t index = 0; index < pairs.size(); index += 2) {
    const bool has_value = index + 1 < pairs.size();
    add_argument(list, pairs[index], is_valid && has_value);
    if (!has_value) break;
    is_valid = is_valid && pairs[index].size() + pairs[index + 1].size() <= kMaxExaminedBytes &&
               make_set_parameters_edit(pairs.subspan(index, 2)).has_value();
    add_argument(list, pairs[index + 1], is_valid);
  }
}

// Adds "name=LIBRARY" from the line "#!lua name=LIBRARY".
void add_library_name(AuditArguments& list, std::string_view code) {
  std::string_view line = code.substr(0, kMaxExaminedBytes);
  line = line.substr(0, line.find('\n'));
  const std::size_t begin = line.find("name=");
  if (line.starts_with("#!") && begin != std::string_view::npos)
    list.add_text(line.substr(begin, line.find_first_of(" \t\r", begin) - begin));
}

bool has_only_public_arguments(std::string_view name) {
  return (name.starts_with("keelkv|") && name != "keelkv|add-node") ||
         name.starts_with("client|") || name.ends_with("|reset") || name == "acl|log" ||
         name == "function|delete";
}

std::string_view get_error_code(std::string_view reply) {
  const std::string_view error = reply.substr(1, kMaxErrorCodeBytes);
  const std::string_view code =
      error.substr(0, error.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ_"));
  return code.empty() ? "ERR" : code;
}

}  // namespace

std::string format_audit_arguments(const CommandSpec& spec, Arguments arguments) {
  const Arguments operands = arguments.subspan(spec.parent == nullptr ? 1 : 2);
  AuditArguments list;
  if (spec.name == "config|set") {
    add_parameters(list, operands);
    return list.format_list();
  }
  const bool is_public = has_only_public_arguments(spec.name);
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const std::string_view operand = operands[index];
    if (spec.name == "acl|deluser" || (spec.name == "acl|setuser" && index == 0)) {
      add_argument(list, operand, !may_contain_password_rule(operand));
    } else if (spec.name == "acl|setuser") {
      add_argument(list, operand, is_public_rule(operand));
    } else if (spec.name == "keelkv|add-node") {
      add_argument(list, operand, index == 0);
    } else {
      if (spec.name == "function|load") add_library_name(list, operand);
      add_argument(list, operand, is_public || is_listed_keyword(operand, kOptionKeywords));
    }
  }
  return list.format_list();
}

void AuditRecord::add_command(const CommandSpec& spec, Arguments arguments,
                              std::string_view context, bool is_denied) {
  Command command{&spec,
                  commands_.size() < kMaxDetailedCommandCount
                      ? format_audit_arguments(spec, arguments)
                      : "[<omitted>]",
                  context, is_denied};
  if (std::ranges::count(commands_, command) == 0) commands_.push_back(std::move(command));
}

void AuditRecord::set_original_reply(std::string_view reply) {
  if (!reply.empty()) original_reply_prefix_ = reply.substr(0, 1 + kMaxErrorCodeBytes);
}

void AuditRecord::finish_request(std::string_view reply) {
  if (!reply.starts_with('-') && !original_reply_prefix_.empty()) reply = original_reply_prefix_;
  if (reply.starts_with('-')) return write_lines(get_error_code(reply));
  // The EXEC logs a queued command.
  if (reply == "+QUEUED\r\n" && !commands_.empty() && commands_.front().context.empty())
    return discard_commands();
  if (last_command_ != nullptr &&
      std::exchange(*last_command_, commands_.front().spec) == commands_.front().spec)
    return discard_commands();
  const bool is_block = !commands_.empty() && commands_.front().context == "multi";
  const bool is_aborted = is_block && (reply == "*-1\r\n" || reply == "_\r\n");
  write_lines(reply.empty() ? "forwarded" : is_aborted ? "aborted" : "ok");
}

void AuditRecord::write_lines(std::string_view result) {
  const bool is_bulk_failure = last_command_ != nullptr && absl::ascii_isupper(result.front());
  for (const Command& command : std::exchange(commands_, {})) {
    const std::string_view command_result = command.is_denied ? "NOPERM" : result;
    AuditClass audit_class = AuditClass::kUnlimited;
    if (user_name_.empty()) {
      audit_class = AuditClass::kUnauthenticated;
    } else if (command.spec->name == "script|load") {
      audit_class = AuditClass::kScriptLoad;
    } else if (command_result == "NOPERM" || is_unauthorized_ || is_bulk_failure) {
      audit_class = AuditClass::kRefused;
    }
    write_audit_line({user_name_, address_, command_result, command.spec->name, command.arguments,
                      command.context, is_resend_},
                     audit_class);
  }
}

}  // namespace keelkv::server
