// `keelkv log-node` and `keelkv data-node`.
#include <csignal>
#include <memory>

#include "base/logging.h"
#include "cli/node_environment.h"
#include "cli/port_reservation.h"
#include "cli/subcommands.h"
#include "config/configuration.h"
#include "io/watcher.h"
#include "log/node/log_node.h"
#include "server/data_node.h"

namespace keelkv::cli {
namespace {

using RunNode = Status (*)(const config::Configuration&, const config::NodeConfiguration&);

struct NodeArguments {
  std::string configuration_path;
  std::string node_name;
  bool should_reserve_ports = false;
};

Status start_node(const NodeArguments& arguments, config::NodeRole role, RunNode run_node) {
  // A reload during the start must wait for the node's handler, instead of ending the process.
  io::block_signals({SIGHUP});
  KEELKV_ASSIGN_OR_RETURN(config::Configuration configuration,
                          config::load_configuration(arguments.configuration_path));
  KEELKV_ASSIGN_OR_RETURN(config::NodeConfiguration node,
                          config::find_node(configuration, arguments.node_name, role));
  if (arguments.should_reserve_ports) return reserve_ports(node);
  set_log_level(configuration.cluster.log_level);
  if (node.machine.empty() && configuration.log.read_mode == ReadMode::kConfirmed) {
    log_warning(
        "{}: node {} has no `machine`, so reads can take a round trip between sites; set it "
        "on every node",
        arguments.configuration_path, node.name);
  }
  check_port_reservation(node);
  KEELKV_RETURN_IF_ERROR(prepare_node_environment(configuration, node));
  return run_node(configuration, node);
}

void configure_node_command(CLI::App& command, config::NodeRole role, RunNode run_node) {
  const auto arguments = std::make_shared<NodeArguments>();
  command.add_option("--config", arguments->configuration_path, "The cluster's configuration file")
      ->type_name("FILE")
      ->required();
  command.add_option("--name", arguments->node_name, "This node's name in the configuration file")
      ->type_name("NAME")
      ->required();
  command.add_flag("--reserve-ports", arguments->should_reserve_ports,
                   "Keep outgoing connections off this node's ports until the next boot, and exit; "
                   "needs root");
  set_action(command, [=] { return start_node(*arguments, role, run_node); });
}

}  // namespace

void add_data_node_command(CLI::App& application) {
  configure_node_command(
      *application.add_subcommand(
          "data-node", "Run a data node, which holds shard copies in memory and serves clients"),
      config::NodeRole::kData, server::run_data_node);
}

void add_log_node_command(CLI::App& application) {
  configure_node_command(
      *application.add_subcommand(
          "log-node", "Run a log node, which stores the shards' logs and snapshots on disk"),
      config::NodeRole::kLog, log::run_log_node);
}

}  // namespace keelkv::cli
