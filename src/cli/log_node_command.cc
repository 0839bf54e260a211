#include <memory>

#include "cli/subcommands.h"
#include "config/configuration.h"
#include "log/node/log_node.h"

namespace keelkv::cli {
namespace {

struct LogNodeArguments {
  std::string configuration_path;
  std::string node_name;
};

Status start_log_node(const LogNodeArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const config::Configuration configuration,
                          config::load_configuration(arguments.configuration_path));
  KEELKV_ASSIGN_OR_RETURN(
      const config::NodeConfiguration node,
      config::find_node(configuration, arguments.node_name, config::NodeRole::kLog));
  set_log_level(configuration.cluster.log_level);
  return log::run_log_node(configuration, node);
}

}  // namespace

void add_log_node_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "log-node", "Run a log node, which stores the shards' logs and snapshots on disk");
  const auto arguments = std::make_shared<LogNodeArguments>();
  command.add_option("--config", arguments->configuration_path, "The cluster's configuration file")
      ->type_name("FILE")
      ->required();
  command.add_option("--name", arguments->node_name, "This node's name in the configuration file")
      ->type_name("NAME")
      ->required();
  set_action(command, [arguments] { return start_log_node(*arguments); });
}

}  // namespace keelkv::cli
