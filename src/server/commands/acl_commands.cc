#include "server/commands/control_requests.h"
#include "server/commands/node_commands.h"
#include "server/commands/session_commands.h"
#include "server/shared_state_editor.h"

namespace keelkv::server {
namespace {

using namespace commands;

const User* find_user(const ClientPort& port, std::string_view name) {
  const auto entry = port.get_users().find(name);
  return entry == port.get_users().end() ? nullptr : &entry->second;
}

void execute_setuser(Session& session, Arguments arguments, ReplyWriter& /*reply*/) {
  submit_shared_edit(session, arguments, make_set_user_edit(arguments.subspan(2)), EditReply::kOk);
}

void execute_deluser(Session& session, Arguments arguments, ReplyWriter& /*reply*/) {
  submit_shared_edit(session, arguments, make_delete_users_edit(arguments.subspan(2)),
                     EditReply::kChangeCount);
}

void execute_getuser(Session& session, Arguments arguments, ReplyWriter& reply) {
  const User* const user = find_user(session.get_port(), arguments[2]);
  if (user == nullptr) {
    reply.write_null();
    return;
  }
  reply.write_map_header(6);
  reply.write_bulk_string("flags");
  const std::vector<std::string> flags = user->list_flags();
  reply.write_set_header(flags.size());
  for (const std::string& flag : flags) reply.write_bulk_string(flag);
  reply.write_bulk_string("passwords");
  reply.write_bulk_string_array(user->get_password_hashes());
  write_field(reply, "commands", user->describe_command_rules());
  write_field(reply, "keys", user->describe_key_rules());
  write_field(reply, "channels", user->describe_channel_rules());
  reply.write_bulk_string("selectors");
  reply.write_array_header(0);
}

template <bool kShowsRules>
void execute_list(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_array_header(session.get_port().get_users().size());
  for (const auto& [name, user] : session.get_port().get_users()) {
    reply.write_bulk_string(kShowsRules ? fmt::format("user {} {}", name, user.describe_rules())
                                        : name);
  }
}

void execute_whoami(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_bulk_string(session.get_user()->get_name());
}

void execute_cat(Session& session, Arguments arguments, ReplyWriter& reply) {
  if (arguments.size() > 3) throw_syntax_error();
  if (arguments.size() == 2) {
    reply.write_bulk_string_array(kAclCategoryNames);
    return;
  }
  const std::optional<std::uint32_t> category = find_acl_category(arguments[2]);
  if (!category) throw_error("ERR Unknown category '{:.128}'", arguments[2]);
  std::vector<std::string_view> names;
  for (const CommandSpec& spec : session.get_command_table().get_commands()) {
    if ((spec.categories & *category) != 0) names.push_back(spec.name);
  }
  reply.write_bulk_string_array(names);
}

void execute_genpass(Session& /*session*/, Arguments arguments, ReplyWriter& reply) {
  if (arguments.size() > 3) throw_syntax_error();
  const std::int64_t bit_count =
      arguments.size() == 2 ? 256 : parse_integer_in_range(arguments[2], 1, 4096);
  reply.write_bulk_string(generate_random_hex((bit_count + 3) / 4));
}

void execute_dryrun(Session& session, Arguments arguments, ReplyWriter& reply) {
  const User* const user = find_user(session.get_port(), arguments[2]);
  if (user == nullptr) throw_error("ERR User '{:.128}' not found", arguments[2]);
  const Arguments request = arguments.subspan(3);
  const CommandSpec* const spec = session.get_command_table().resolve_command(request);
  if (spec == nullptr) throw_error("{}", session.get_command_table().describe_rejection(request));
  if (const std::optional<Denial> denial = user->check_request(*spec, request)) {
    const std::string error = describe_denial(*denial, user->get_name());
    reply.write_bulk_string(error.substr(error.find(' ') + 1));
  } else {
    reply.write_ok();
  }
}

std::size_t parse_entry_count(Arguments arguments) {
  return arguments.size() == 3 ? parse_count(arguments[2]) : 10;
}

void execute_log(const PortCall& call, ReplyWriter& reply) {
  const Arguments arguments = call.arguments;
  AclLog& log = call.port.get_acl_log();
  if (arguments.size() > 3) throw_syntax_error();
  if (arguments.size() == 3 && is_keyword(arguments[2], "reset")) {
    log.clear();
    reply.write_ok();
    return;
  }
  const std::size_t count = std::min(log.get_entries().size(), parse_entry_count(arguments));
  reply.write_array_header(count);
  for (std::size_t index = 0; index < count; ++index) {
    const AclLog::Entry& entry = log.get_entries()[index];
    reply.write_map_header(6);
    write_field(reply, "count", entry.count);
    write_field(reply, "reason", entry.reason);
    write_field(reply, "object", entry.object);
    write_field(reply, "username", entry.user_name);
    reply.write_bulk_string("age-seconds");
    reply.write_double(to_seconds((get_unix_milliseconds() - entry.time) * 1ms));
    write_field(reply, "client-info", "addr=" + entry.client_address);
  }
}

resp::Reply merge_logs(const MergeCall& call, ReplyParts&& parts) {
  if (parts.front().type != resp::ReplyType::kArray) return parts.front();
  constexpr std::size_t kAgeIndex = 9;
  resp::Reply total = concatenate_elements(std::move(parts));
  keep_highest(
      total, std::min(parse_entry_count(call.arguments), AclLog::kMaxEntryCount),
      [](const resp::Reply& entry) { return -parse_float(entry.elements[kAgeIndex].text); });
  return total;
}

constexpr NodeCommand kNodeCommands[] = {
    {"acl|log", NodeCommand::Effect::kLists, execute_log, merge_logs}};

constexpr std::uint32_t kOpen = kAnyRole | kNoScript;
constexpr std::uint32_t kRestricted = kOpen | kAdmin;
constexpr std::uint32_t kClusterWide = kRestricted | kNeedsConfirmation;

constexpr std::array kCommands{
    make_session_row<execute_setuser>("acl|setuser", -3, kClusterWide | kSuspends | kSkipSlowLog, 0,
                                      "username [rule ...]"),
    make_session_row<execute_deluser>("acl|deluser", -3, kClusterWide | kSuspends, 0,
                                      "username [username ...]"),
    make_session_row<execute_getuser>("acl|getuser", 3, kClusterWide, 0, "username"),
    make_session_row<execute_list<true>>("acl|list", 2, kClusterWide, 0),
    make_session_row<execute_list<false>>("acl|users", 2, kClusterWide, 0),
    make_session_row<execute_dryrun>("acl|dryrun", -4, kClusterWide | kSkipSlowLog, 0,
                                     "username command [arg ...]"),
    make_session_row<execute_on_port<execute_log>>("acl|log", -2, kRestricted, 0,
                                                   "[count | RESET]"),
    make_session_row<reply_ok>("acl|save", 2, kRestricted, 0),
    make_session_row<execute_whoami>("acl|whoami", 2, kOpen, 0),
    make_session_row<execute_cat>("acl|cat", -2, kOpen, 0, "[category]"),
    make_session_row<execute_genpass>("acl|genpass", -2, kOpen, 0, "[bits]"),
    make_help_command("acl|help", 0),
};

}  // namespace

std::span<const NodeCommand> get_acl_node_commands() { return kNodeCommands; }

std::span<const CommandSpec> get_acl_commands() { return kCommands; }

}  // namespace keelkv::server
