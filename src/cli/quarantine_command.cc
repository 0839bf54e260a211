// `keelkv quarantine`: the records that a log node keeps because its shard's log has lost them.
#include <memory>

#include "cli/quarantine/quarantine_export.h"
#include "cli/subcommands.h"
#include "config/peer_context.h"

namespace keelkv::cli {
namespace {

struct QuarantineArguments {
  std::string configuration_path;
  std::string node_name;
  std::string output_path;
  bool should_discard = false;
};

using QuarantinedLogs = std::span<const log::QuarantineExtent>;
using Action = Status (*)(log::BulkClient&, QuarantinedLogs, const QuarantineArguments&);

Status print_logs(log::BulkClient& /*client*/, QuarantinedLogs logs,
                  const QuarantineArguments& /*arguments*/) {
  for (const log::QuarantineExtent& log : logs) {
    fmt::print(
        "shard {}: {} records from LSN {}, known to be committed up to LSN {}{}\n",
        log.shard == kSystemShardId ? "system" : std::to_string(log.shard),
        log.last_lsn + 1 - log.first_lsn, log.first_lsn, log.commit_lsn,
        log.snapshot_lsn == 0 ? "" : fmt::format(", and a snapshot at LSN {}", log.snapshot_lsn));
  }
  return {};
}

Status discard_logs(log::BulkClient& client, QuarantinedLogs logs,
                    const QuarantineArguments& arguments) {
  if (!arguments.should_discard) {
    return make_error(ErrorCode::kCancelled,
                      "nothing was changed; repeat with --accept-data-loss, or use `keelkv "
                      "quarantine export --discard`");
  }
  for (const log::QuarantineExtent& log : logs) {
    KEELKV_RETURN_IF_ERROR(
        client.call(log::DiscardQuarantinedLog{log.id}, log::BulkClient::kTransferTimeout));
  }
  fmt::print("Discarded {} quarantined logs on {}.\n", logs.size(), arguments.node_name);
  return {};
}

Status export_logs(log::BulkClient& client, QuarantinedLogs logs,
                   const QuarantineArguments& arguments) {
  KEELKV_RETURN_IF_ERROR(export_quarantined_logs(client, logs, arguments.output_path));
  fmt::print("Exported {} quarantined logs to {}.\n", logs.size(), arguments.output_path);
  return arguments.should_discard ? discard_logs(client, logs, arguments) : Status();
}

Status run_action(Action action, const QuarantineArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const config::Configuration configuration,
                          config::load_configuration(arguments.configuration_path));
  KEELKV_ASSIGN_OR_RETURN(
      const config::NodeConfiguration node,
      config::find_node(configuration, arguments.node_name, config::NodeRole::kLog));
  KEELKV_ASSIGN_OR_RETURN(const io::PeerContext context,
                          config::make_peer_context(configuration, {.name = "quarantine"}));
  log::BulkClient client(context, {node.name, node.site, {node.host, node.peer_port}});
  KEELKV_ASSIGN_OR_RETURN(const auto logs, client.call(log::ListQuarantinedLogs{}));
  if (!logs.empty()) return action(client, logs, arguments);
  fmt::print("Log node {} has no quarantined log.\n", node.name);
  return {};
}

}  // namespace

void add_quarantine_command(CLI::App& application) {
  CLI::App& parent = *application.add_subcommand(
      "quarantine",
      "Handle the writes that a log node kept after its shards continued without them");
  parent.require_subcommand(1);
  const auto arguments = std::make_shared<QuarantineArguments>();
  const auto add_command = [&](const char* name, const char* description, Action action) {
    CLI::App* command = parent.add_subcommand(name, description);
    command
        ->add_option("--config", arguments->configuration_path, "The cluster's configuration file")
        ->type_name("FILE")
        ->required();
    command->add_option("--name", arguments->node_name, "The log node's name")
        ->type_name("NAME")
        ->required();
    set_action(*command, [=] { return run_action(action, *arguments); });
    return command;
  };
  add_command("list", "List the quarantined logs", print_logs);
  CLI::App* command = add_command("export", "Write their records as JSON lines", export_logs);
  command->add_option("--output", arguments->output_path, "The file to create")
      ->type_name("FILE")
      ->required();
  command->add_flag("--discard", arguments->should_discard, "Delete them once the file is durable");
  add_command("discard", "Delete them without an export", discard_logs)
      ->add_flag("--accept-data-loss", arguments->should_discard, "Confirm the deletion");
}

}  // namespace keelkv::cli
