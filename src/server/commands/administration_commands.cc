// This file implements CONFIG, HOTKEYS and KEELKV.
#include "base/glob.h"
#include "server/commands/control_requests.h"
#include "server/commands/node_commands.h"
#include "server/commands/session_commands.h"
#include "server/shared_state_editor.h"

namespace keelkv::server {
namespace {

using namespace commands;

constexpr std::size_t kDefaultEntryCount = 10;

void execute_config_get(Session& session, Arguments arguments, ReplyWriter& reply) {
  const bool is_standalone = session.get_port().get_endpoint_kind() == EndpointKind::kStandalone;
  const std::size_t reply_begin = reply.get_position();
  std::size_t match_count = 0;
  for (const auto& parameter : session.get_port().get_settings().values) {
    const auto matches = [&parameter](std::string_view pattern) {
      return match_glob(pattern, parameter.first, /*ignore_case=*/true);
    };
    if (std::ranges::none_of(arguments.subspan(2), matches)) continue;
    write_field(reply, parameter.first,
                is_standalone && parameter.first == "cluster-enabled" ? "no" : parameter.second);
    ++match_count;
  }
  reply.insert_map_header(reply_begin, match_count);
}

void execute_config_set(Session& session, Arguments arguments, ReplyWriter& /*reply*/) {
  Result<control::EditSharedState> edit = make_set_parameters_edit(arguments.subspan(2));
  // A controller of release 0.4 would store the keyword as the value.
  if (edit && std::ranges::count(edit->arguments, kDefaultParameterValue) > 0 &&
      session.get_port().get_topology().cluster_version < ClusterVersion::k4) {
    throw_error("ERR the value DEFAULT needs `keelkv cluster finalize-upgrade` first");
  }
  submit_shared_edit(session, arguments, std::move(edit), EditReply::kOk);
}

void execute_config_resetstat(const PortCall& call, ReplyWriter& reply) {
  call.port.reset_statistics();
  reply.write_ok();
}

std::size_t parse_hot_key_count(Arguments arguments) {
  if (arguments.size() > 2) throw_syntax_error();
  return arguments.size() == 2 ? parse_count(arguments[1]) : kDefaultEntryCount;
}

void execute_hotkeys(const PortCall& call, ReplyWriter& reply) {
  const std::vector<HotKeys::Estimate> estimates = call.port.get_hot_keys().get_estimates(
      parse_hot_key_count(call.arguments), MonotonicClock::now());
  reply.write_array_header(estimates.size());
  for (const HotKeys::Estimate& estimate : estimates) {
    reply.write_array_header(2);
    write_field(reply, estimate.key, std::llround(estimate.accesses_per_second));
  }
}

// Several copies may have served a key.
resp::Reply merge_hot_keys(const MergeCall& call, ReplyParts&& parts) {
  resp::Reply total = pair_elements(
      merge_by_name(concatenate_elements(std::move(parts)).elements, add_nested_integers));
  keep_highest(total, parse_hot_key_count(call.arguments),
               [](const resp::Reply& estimate) { return estimate.elements[1].integer; });
  return total;
}

// An endpoint passes SCRIPT FLUSH on after the shards have executed it.
void forget_scripts(const PortCall& call, ReplyWriter& reply) {
  call.port.get_known_scripts().clear();
  reply.write_ok();
}

void reject_save(Session& /*session*/, Arguments /*arguments*/, ReplyWriter& /*reply*/) {
  throw_error("ERR every write is durable already; `keelkv cluster snapshot` trims the log");
}

void reject_shutdown(Session& /*session*/, Arguments /*arguments*/, ReplyWriter& /*reply*/) {
  throw_error("ERR SHUTDOWN is not supported; send SIGTERM to the data node");
}

constexpr std::uint32_t kFlags = kAnyRole | kAdmin | kNoScript;
constexpr std::uint32_t kClusterWide = kFlags | kNeedsConfirmation;

// control/admin_commands.cc has a handler for each of these rows.
constexpr CommandSpec make_keelkv_row(std::string_view name, int arity, std::string_view syntax,
                                      std::uint32_t flags = 0) {
  return make_session_row<submit_admin_command>(name, arity, kClusterWide | kSuspends | flags, 0,
                                                syntax);
}

constexpr std::array kCommands{
    make_session_row<execute_config_get>("config|get", -3, kClusterWide, 0,
                                         "pattern [pattern ...]"),
    make_session_row<execute_config_set>("config|set", -4, kClusterWide | kSkipSlowLog, 0,
                                         "parameter value [parameter value ...]"),
    make_session_row<execute_on_port<execute_config_resetstat>>("config|resetstat", 2, kFlags, 0),
    make_session_row<reply_ok>("config|rewrite", 2, kFlags, 0),
    make_help_command("config|help", 0),
    make_session_row<reject_save>("save", 1, kFlags | kNoMulti, 0),
    make_session_row<reject_save>("bgsave", -1, kFlags, 0),
    make_session_row<reject_save>("bgrewriteaof", 1, kFlags, 0),
    make_session_row<reject_shutdown>("shutdown", -1, kFlags | kNoMulti, 0),
    make_session_row<execute_on_port<execute_hotkeys>>("hotkeys", -1, kFlags, 0, "[count]"),
    make_keelkv_row("keelkv|status", 2, {}, kAllowUnconfirmed),
    make_keelkv_row("keelkv|init", 3, "shard-count", kAllowUnconfirmed),
    make_keelkv_row("keelkv|reshard", -3, "shard-count [CLOSE-SITE-ADDRESSES]"),
    make_keelkv_row("keelkv|move-slots", 4, "first-last shard"),
    make_keelkv_row("keelkv|top", 2, {}),
    make_keelkv_row("keelkv|rebalance", 2, {}),
    make_keelkv_row("keelkv|finalize-upgrade", -2, "[NOBACKUP]"),
    make_keelkv_row("keelkv|add-node", 4, "name configuration-text"),
    make_keelkv_row("keelkv|remove-node", 3, "name"),
    make_keelkv_row("keelkv|confirm-stopped", 2, {}),
    make_keelkv_row("keelkv|drain", 4, "NODE | SITE name"),
    make_keelkv_row("keelkv|undrain", 4, "NODE | SITE name"),
    make_keelkv_row("keelkv|failover-shard", -3, "shard [successor-node]"),
    make_keelkv_row("keelkv|failover-node", 3, "name"),
    make_keelkv_row("keelkv|snapshot", 3, "shard"),
    make_keelkv_row("keelkv|force-recover", -3, "shard | SYSTEM [required-log-node ...]",
                    kAllowUnconfirmed),
    make_help_command("keelkv|help", 0),
};

constexpr NodeCommand kNodeCommands[] = {
    {"config|resetstat", NodeCommand::Effect::kChanges, execute_config_resetstat},
    {"hotkeys", NodeCommand::Effect::kLists, execute_hotkeys, merge_hot_keys},
    {"script|flush", NodeCommand::Effect::kNotifies, forget_scripts},
};

}  // namespace

std::span<const NodeCommand> get_administration_node_commands() { return kNodeCommands; }

std::span<const CommandSpec> get_administration_commands() { return kCommands; }

}  // namespace keelkv::server
