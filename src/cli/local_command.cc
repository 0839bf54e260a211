#include <fmt/ranges.h>

#include <csignal>

#include "base/cluster_version.h"
#include "cli/local/local_cluster.h"
#include "cli/local/local_status.h"
#include "cli/subcommands.h"
#include "io/event_loop.h"
#include "io/watcher.h"

namespace keelkv::cli {
namespace {

constexpr Duration kSupervisionInterval = 200ms;

struct LocalArguments {
  std::string directory;
  LocalOptions options;
  bool should_detach = false;
  bool as_json = false;
  bool should_reboot = false;
  std::vector<std::string> targets;
  std::string site;
  std::string other_site;
  unsigned delay_ms = 0;
  IsolationDirection direction = IsolationDirection::kBoth;
};

std::string format_client_addresses(const Json& status, const std::string& direct_address) {
  const auto get_port = [](const std::string& address) {
    return address.substr(address.rfind(':') + 1);
  };
  const Json& site = status.at("sites").at(0);
  const auto standalone_endpoints = site.value("standalone_endpoints", std::vector<std::string>());
  const auto cluster_endpoints = site.value("cluster_endpoints", std::vector<std::string>());
  const Json& cluster = status.at("cluster");
  if (standalone_endpoints.empty() || cluster_endpoints.empty() || cluster.is_null() ||
      cluster.at("version") < get_version_number(ClusterVersion::k4)) {
    return fmt::format("  Connect  redis-cli -c -p {}    (or any Redis Cluster client, at {})\n",
                       get_port(direct_address), direct_address);
  }
  return fmt::format(
      "  Connect  redis-cli -p {}    (or any Redis client, at {})\n"
      "  Cluster  {} for Redis Cluster clients and long pipelines\n",
      get_port(standalone_endpoints.front()), standalone_endpoints.front(),
      cluster_endpoints.front());
}

std::string format_router_addresses(const Json& status) {
  std::vector<std::string> addresses;
  for (const Json& router : status.at("routers")) {
    if (!router.at("pid").is_null()) addresses.push_back(router.at("address"));
  }
  return addresses.empty() ? "" : fmt::format("  Routers  {}\n", fmt::join(addresses, ", "));
}

void print_connection_help(const LocalCluster& cluster, const Json& status,
                           const LocalArguments& arguments) {
  const LocalState& state = cluster.get_directory().get_state();
  const std::size_t shard_count = status.at("shards").size();
  if (arguments.options.shard_count.value_or(shard_count) != shard_count) {
    fmt::print(stderr,
               "keelkv: --shards applies only to a new cluster; see `keelkv cluster reshard`\n");
  }
  const std::string direct_address = io::format_endpoint({kLocalHost, state.layout.base_port});
  fmt::print(
      "KeelKV is running: {} shards in sites a, b and c, {} ms apart.\n\n{}"
      "  Inspect  keelkv cluster status --address {}\n"
      "  Stop     {}keelkv local down --directory {}\n",
      shard_count, state.site_delay_ms,
      format_client_addresses(status, direct_address) + format_router_addresses(status),
      direct_address, arguments.should_detach ? "" : "Ctrl-C, or ", arguments.directory);
  std::fflush(stdout);
}

// Returns after a signal, or once `local down` has stopped every process.
void wait_for_stop_request(const LocalCluster& cluster) {
  io::EventLoop loop;
  const io::SignalWatcher watcher(loop, {SIGINT, SIGTERM, SIGHUP}, [&loop](int) { loop.stop(); });
  io::Timer timer(loop, [&] {
    if (!cluster.has_running_process()) loop.stop();
  });
  timer.start_periodic(kSupervisionInterval);
  loop.run();
}

Status run_up(const LocalArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(LocalDirectory directory,
                          LocalDirectory::prepare(arguments.directory, arguments.options));
  LocalCluster cluster(std::move(directory));
  // Killed children must not linger as zombies, which `kill -0` would take for running.
  std::signal(SIGCHLD, SIG_IGN);
  const bool was_running = cluster.has_running_process();
  const Result<Json> status = cluster.start_cluster();
  if (!status) {
    // After a timeout the processes are needed for `cluster status` and `cluster force-recover`.
    if (!was_running && status.error().code != ErrorCode::kTimeout) {
      KEELKV_RETURN_IF_ERROR(cluster.stop_cluster());
    }
    return std::unexpected(status.error());
  }
  io::block_signals({SIGINT, SIGTERM, SIGHUP});
  print_connection_help(cluster, *status, arguments);
  if (arguments.should_detach) return {};
  wait_for_stop_request(cluster);
  return cluster.stop_cluster();
}

Status print_status(const LocalCluster& cluster, const LocalArguments& arguments) {
  KEELKV_ASSIGN_OR_RETURN(const Json status, cluster.collect_status());
  fmt::print("{}", arguments.as_json
                       ? status.dump(2, ' ', false, Json::error_handler_t::replace) + "\n"
                       : format_local_status(status));
  return {};
}

class LocalCommandBuilder {
 public:
  explicit LocalCommandBuilder(CLI::App& parent) : parent_(parent) {}

  void add_commands() {
    add_up();
    add_operation("status", "Show the processes and the shards", print_status)
        .add_flag("--json", arguments_->as_json, "Print JSON");
    add_node_commands();
    add_network_commands();
    add_operation(
        "down", "Stop every process, and keep the data",
        [](const LocalCluster& cluster, const LocalArguments&) { return cluster.stop_cluster(); });
  }

 private:
  using Operation = std::function<Status(const LocalCluster&, const LocalArguments&)>;
  using NodeOperation = std::function<Status(const LocalCluster&, const LocalCluster::Nodes&)>;

  CLI::App& add_command(const std::string& name, const std::string& description) {
    CLI::App& command = *parent_.add_subcommand(name, description);
    command.add_option("--directory", arguments_->directory, "Holds the cluster's files")
        ->required();
    return command;
  }

  CLI::App& add_operation(const std::string& name, const std::string& description,
                          Operation operation) {
    CLI::App& command = add_command(name, description);
    set_action(command, [arguments = arguments_, operation = std::move(operation)]() -> Status {
      KEELKV_ASSIGN_OR_RETURN(LocalDirectory directory, LocalDirectory::open(arguments->directory));
      return operation(LocalCluster(std::move(directory)), *arguments);
    });
    return command;
  }

  CLI::App& add_node_operation(const std::string& name, const std::string& description,
                               NodeOperation operation) {
    CLI::App& command = add_operation(
        name, description,
        [operation = std::move(operation)](const LocalCluster& cluster,
                                           const LocalArguments& arguments) -> Status {
          KEELKV_ASSIGN_OR_RETURN(const auto nodes, cluster.resolve_targets(arguments.targets));
          return operation(cluster, nodes);
        });
    command
        .add_option("TARGET", arguments_->targets,
                    "A node, such as data-a1, a site, or a router, such as router-a")
        ->required();
    return command;
  }

  void add_up() {
    CLI::App& command = add_command("up", "Start a new cluster, or restart one with its data");
    LocalOptions& options = arguments_->options;
    const CLI::Range node_count_range(1U, kMaxLocalNodesPerSite);
    command.add_option("--shards", options.shard_count, "Shards of a new cluster [3]")
        ->check(CLI::Range(1, 900));
    command
        .add_option("--base-port", options.base_port, "First of 1,000 ports; a client port [7000]")
        ->check(CLI::Range(1, 65536 - kLocalPortCount));
    command
        .add_option("--site-delay-ms", options.site_delay_ms, "Delay between sites, each way [1]")
        ->check(CLI::Range(0.0, 10'000.0));
    command
        .add_option("--workers", options.worker_count, "Worker threads per data node [cores / 8]")
        ->check(CLI::Range(1, 1024));
    command.add_option("--data-nodes", options.data_nodes_per_site, "Data nodes per site [1]")
        ->check(node_count_range);
    command.add_option("--log-nodes", options.log_nodes_per_site, "Log nodes per site [1]")
        ->check(node_count_range);
    command
        .add_option("--routers", options.router_kind,
                    "Run a router in each site, for the endpoints of this kind [none]")
        ->check(CLI::IsMember({"cluster", "standalone", "none"}));
    command.add_option("--set", options.assignments,
                       "SECTION.KEY=VALUE for keelkv.toml, such as log.lease_duration=1s, "
                       "data_nodes.max_memory=1GiB or log_nodes.max_disk_size=10GiB");
    command.add_flag("--detach", arguments_->should_detach, "Return once every shard serves");
    set_action(command, [arguments = arguments_] { return run_up(*arguments); });
  }

  void add_node_commands() {
    const auto kill_nodes = [arguments = arguments_](const LocalCluster& cluster,
                                                     const LocalCluster::Nodes& nodes) {
      return arguments->should_reboot ? cluster.power_off_nodes(nodes) : cluster.kill_nodes(nodes);
    };
    add_node_operation("kill", "Send SIGKILL; the nodes stay down until `start`", kill_nodes)
        .add_flag("--reboot", arguments_->should_reboot,
                  "Also discard shared memory, as a reboot does");
    add_node_operation("start", "Start stopped nodes", &LocalCluster::start_nodes);
    add_node_operation("pause", "Freeze nodes with SIGSTOP", &LocalCluster::pause_nodes);
    add_node_operation("resume", "Continue paused nodes", &LocalCluster::resume_nodes);
    add_node_operation("wipe", "Kill nodes and erase their data; they stay down until `start`",
                       &LocalCluster::wipe_nodes);
  }

  void add_network_commands() {
    CLI::App& isolate = add_operation(
        "isolate", "Silently drop a site's traffic with the other sites",
        [](const LocalCluster& cluster, const LocalArguments& arguments) {
          return cluster.isolate_site(arguments.site, arguments.other_site, arguments.direction);
        });
    const std::map<std::string, IsolationDirection> directions = {
        {"both", IsolationDirection::kBoth},
        {"inbound", IsolationDirection::kInbound},
        {"outbound", IsolationDirection::kOutbound}};
    isolate.add_option("SITE", arguments_->site, "a, b or c")->required();
    isolate.add_option("--from", arguments_->other_site, "Only the traffic with this site");
    isolate.add_option("--direction", arguments_->direction, "both, inbound or outbound [both]")
        ->transform(CLI::CheckedTransformer(directions, CLI::ignore_case).description(""))
        ->type_name("TEXT");
    const auto delay_nodes = [arguments = arguments_](const LocalCluster& cluster,
                                                      const LocalCluster::Nodes& nodes) {
      return cluster.delay_nodes(nodes, std::chrono::milliseconds(arguments->delay_ms));
    };
    add_node_operation("delay", "Slow down the traffic of nodes with the other sites", delay_nodes)
        .add_option("--delay-ms", arguments_->delay_ms, "Added to each direction")
        ->check(CLI::Range(0, 10'000))
        ->required();
    add_operation(
        "heal", "End all isolation and added delays",
        [](const LocalCluster& cluster, const LocalArguments&) { return cluster.heal_network(); });
  }

  CLI::App& parent_;
  std::shared_ptr<LocalArguments> arguments_ = std::make_shared<LocalArguments>();
};

}  // namespace

void add_local_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "local", "Run a three-site cluster on this machine, and inject faults");
  command.require_subcommand(1);
  LocalCommandBuilder(command).add_commands();
}

}  // namespace keelkv::cli
