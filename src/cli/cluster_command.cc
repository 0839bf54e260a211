#include "cli/cluster/cluster_operations.h"
#include "cli/connection_options.h"
#include "cli/subcommands.h"
#include "config/peer_context.h"
#include "control/cluster_map.h"

namespace keelkv::cli {
namespace {

struct ClusterArguments {
  std::optional<double> timeout_seconds;

  bool as_json = false;
  bool should_watch = false;
  bool should_check = false;
  bool accepts_data_loss = false;
  bool is_without_backup = false;
  bool may_close_site_addresses = false;
  std::uint32_t shard_count = 0;
  std::optional<ShardId> shard_id;
  std::string slots;
  std::string node_name;
  std::optional<std::string> site_name;
  std::string successor_name;
  std::string configuration_file;
  std::optional<std::string> peer_configuration_file;  // This replaces ConnectionOptions.
};

using Operation = Status (*)(ClusterOperations& operations, const ClusterArguments& arguments);

constexpr Duration kWatchInterval = 1s;
constexpr double kMaxTimeoutSeconds = 1e7;

Result<AdminClient> make_admin_client(const ConnectionOptions& connection,
                                      const ClusterArguments& arguments) {
  if (!arguments.peer_configuration_file) {
    KEELKV_ASSIGN_OR_RETURN(const client::ClusterOptions options, connection.load());
    return AdminClient(options.seed_endpoints, options.credentials);
  }
  KEELKV_ASSIGN_OR_RETURN(const config::Configuration configuration,
                          config::load_configuration(*arguments.peer_configuration_file));
  KEELKV_ASSIGN_OR_RETURN(io::PeerContext context,
                          config::make_peer_context(configuration, {.name = "operator"}));
  std::vector<io::Endpoint> endpoints;
  for (const config::NodeConfiguration& node : configuration.nodes) {
    if (node.role == config::NodeRole::kData) endpoints.push_back({node.host, node.peer_port});
  }
  return AdminClient(std::move(endpoints), std::move(context));
}

Status run_operation(const ConnectionOptions& connection, const ClusterArguments& arguments,
                     Operation operation) {
  KEELKV_ASSIGN_OR_RETURN(AdminClient client, make_admin_client(connection, arguments));
  std::optional<Duration> timeout;
  if (arguments.timeout_seconds) {
    timeout =
        std::chrono::ceil<Duration>(std::chrono::duration<double>(*arguments.timeout_seconds));
  }
  ClusterOperations operations(std::move(client), timeout);
  return operation(operations, arguments);
}

class ClusterCommandBuilder {
 public:
  explicit ClusterCommandBuilder(CLI::App& parent) : parent_(parent) {}

  void add_commands() {
    add_status();
    add_load_commands();
    add_sizing_commands();
    add_node_commands();
    add_drain_commands();
    add_failover();
    add_log_commands();
    add_command("finalize-upgrade",
                "Enable this release's new features once every node runs it; cannot be undone",
                [](ClusterOperations& operations, const ClusterArguments& arguments) {
                  return operations.finalize_upgrade(arguments.is_without_backup);
                })
        .add_flag("--without-backup", arguments_->is_without_backup,
                  "Do not wait for backup processes to connect; none of an earlier release runs");
  }

 private:
  CLI::App& add_command(const std::string& name, const std::string& description,
                        Operation operation) {
    CLI::App& command = *parent_.add_subcommand(name, description);
    ClusterArguments& arguments = *arguments_;
    // CLI11 also applies the environment variables of the subcommands that were not invoked, which
    // would overwrite a shared object.
    const auto connection = std::make_shared<ConnectionOptions>();
    connection->add_to(command)->required()->allow_extra_args();
    command
        .add_option("--timeout", arguments.timeout_seconds, "Stop waiting after this many seconds")
        ->check(CLI::Range(0.0, kMaxTimeoutSeconds));
    set_action(command, [connection, shared = arguments_, operation] {
      return run_operation(*connection, *shared, operation);
    });
    return command;
  }

  void add_peer_port_option(CLI::App& command) {
    CLI::Option* const address = command.get_option("--address");
    command
        .add_option_function<std::string>(
            "--config",
            [arguments = arguments_](const std::string& path) {
              arguments->peer_configuration_file = path;
            },
            "In place of --address, use the peer ports and certificate of this configuration "
            "file, which also works in an outage")
        ->type_name("FILE")
        ->each([address](const std::string&) { address->required(false); })
        ->excludes(address);
  }

  void add_shard_count_option(CLI::App& command) {
    command.add_option("--shards", arguments_->shard_count, "Number of shards")
        ->required()
        ->check(CLI::Range(1U, control::kMaxShardCount));
  }

  void add_status() {
    CLI::App& status =
        add_command("status", "Show nodes, shards, problems and what to do about them",
                    [](ClusterOperations& operations, const ClusterArguments& arguments) {
                      if (arguments.should_check) return operations.check_status(arguments.as_json);
                      return operations.print_status(
                          arguments.as_json,
                          arguments.should_watch ? std::optional(kWatchInterval) : std::nullopt);
                    });
    add_peer_port_option(status);
    status.add_flag("--json", arguments_->as_json, "Print JSON");
    CLI::Option* watch =
        status.add_flag("--watch", arguments_->should_watch, "Refresh every second");
    status.add_flag("--check", arguments_->should_check, "Exit with code 1 if there is a problem")
        ->excludes(watch);
  }

  void add_load_commands() {
    add_command("top", "Show the hottest workers, shards, slots, keys and users",
                [](ClusterOperations& operations, const ClusterArguments& arguments) {
                  return operations.print_load(arguments.as_json);
                })
        .add_flag("--json", arguments_->as_json, "Print JSON");
    CLI::App& move =
        add_command("move-slots", "Move slots to a shard online; returns when they have moved",
                    [](ClusterOperations& operations, const ClusterArguments& arguments) {
                      return operations.move_slots(arguments.slots, *arguments.shard_id);
                    });
    move.add_option("--slots", arguments_->slots, "One slot or a range")
        ->required()
        ->type_name("FIRST-LAST");
    move.add_option("--to", arguments_->shard_id, "Shard that takes the slots")->required();
  }

  void add_sizing_commands() {
    CLI::App& initialize =
        add_command("init", "Create the shards of a new cluster, once its nodes run",
                    [](ClusterOperations& operations, const ClusterArguments& arguments) {
                      return operations.initialize(arguments.shard_count);
                    });
    add_shard_count_option(initialize);
    add_peer_port_option(initialize);
    CLI::App& reshard = add_command(
        "reshard", "Add or remove shards online; returns when all slots have moved",
        [](ClusterOperations& operations, const ClusterArguments& arguments) {
          return operations.reshard(arguments.shard_count, arguments.may_close_site_addresses);
        });
    add_shard_count_option(reshard);
    reshard.add_flag("--close-site-addresses", arguments_->may_close_site_addresses,
                     "Proceed even if the new copies need the ports of site addresses");
    add_command("rebalance", "Even out copies, log members and primaries over the nodes",
                [](ClusterOperations& operations, const ClusterArguments&) {
                  return operations.rebalance();
                });
  }

  void add_node_commands() {
    CLI::App& add = add_command(
        "add-node", "Add a node of a configuration file, or update a data node's addresses",
        [](ClusterOperations& operations, const ClusterArguments& arguments) {
          return operations.add_node(arguments.configuration_file, arguments.node_name);
        });
    add.add_option("--config", arguments_->configuration_file, "File that describes the node")
        ->required();
    CLI::App& remove =
        add_command("remove-node", "Move everything off a node, running or not, and forget it",
                    [](ClusterOperations& operations, const ClusterArguments& arguments) {
                      return operations.remove_node(arguments.node_name);
                    });
    add_command("confirm-stopped",
                "State that the replaced data nodes that `status` names have stopped",
                [](ClusterOperations& operations, const ClusterArguments&) {
                  return operations.confirm_stopped_nodes();
                });
    for (CLI::App* command : {&add, &remove}) {
      command->add_option("--name", arguments_->node_name, "Name of the node")->required();
    }
  }

  void add_drain_commands() {
    CLI::App& drain = add_command(
        "drain", "Move primaries and gateways away for maintenance, and suspend replacement",
        [](ClusterOperations& operations, const ClusterArguments& arguments) {
          return operations.drain(arguments.site_name.value_or(arguments.node_name),
                                  arguments.site_name.has_value());
        });
    CLI::App& undrain =
        add_command("undrain", "End a drain",
                    [](ClusterOperations& operations, const ClusterArguments& arguments) {
                      return operations.undrain(arguments.site_name.value_or(arguments.node_name),
                                                arguments.site_name.has_value());
                    });
    for (CLI::App* command : {&drain, &undrain}) {
      CLI::App& selection = *command->add_option_group("Selection")->require_option(1);
      selection.add_option("--node", arguments_->node_name, "One data node or log node");
      selection.add_option("--site", arguments_->site_name, "Every node of this site");
    }
  }

  void add_failover() {
    CLI::App& command = add_command(
        "failover", "Hand primaries over to replicas, where they stay until the next rebalance",
        [](ClusterOperations& operations, const ClusterArguments& arguments) {
          if (!arguments.shard_id) return operations.fail_over_node(arguments.node_name);
          return operations.fail_over_shard(*arguments.shard_id, arguments.successor_name);
        });
    CLI::App& selection = *command.add_option_group("Selection")->require_option(1);
    CLI::Option* shard = selection.add_option("--shard", arguments_->shard_id, "One shard");
    selection.add_option("--node", arguments_->node_name, "Every primary on this data node");
    command.add_option("--to", arguments_->successor_name, "Data node that takes the shard over")
        ->needs(shard);
  }

  void add_log_commands() {
    CLI::App& snapshot =
        add_command("snapshot", "Take snapshots; returns when the logs are trimmed",
                    [](ClusterOperations& operations, const ClusterArguments& arguments) {
                      return operations.take_snapshots(arguments.shard_id);
                    });
    CLI::App& recover = add_command(
        "force-recover", "Restart shards whose logs have lost their majority; may lose writes",
        [](ClusterOperations& operations, const ClusterArguments& arguments) {
          return operations.force_recover(arguments.shard_id, arguments.accepts_data_loss);
        });
    add_peer_port_option(recover);
    recover.add_flag("--accept-data-loss", arguments_->accepts_data_loss,
                     "Proceed; without it the command only states what may be lost");
    for (CLI::App* command : {&snapshot, &recover}) {
      command->add_option("--shard", arguments_->shard_id, "Only this shard");
    }
  }

  CLI::App& parent_;
  std::shared_ptr<ClusterArguments> arguments_ = std::make_shared<ClusterArguments>();
};

}  // namespace

void add_cluster_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand("cluster", "Inspect and administer a cluster");
  command.require_subcommand(1);
  ClusterCommandBuilder(command).add_commands();
}

}  // namespace keelkv::cli
