#include "cli/local/local_cluster.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <set>

#include "cli/cluster/status_table.h"
#include "cli/local/delay_relay.h"
#include "cli/local/local_routers.h"
#include "cli/local/local_status.h"
#include "cli/polling.h"
#include "config/node_directory.h"
#include "config/peer_context.h"
#include "log/client/witness_thread.h"
#include "log/storage/restart_proof.h"

namespace keelkv::cli {
namespace {

using config::NodeConfiguration;
using config::NodeRole;

constexpr const char* kRelayName = "relay";
constexpr Duration kPollInterval = 20ms;
constexpr Duration kStatusTimeout = 1400ms;
constexpr Duration kListenTimeout = 5s;
// Freeing tens of gigabytes takes the kernel a while.
constexpr Duration kExitTimeout = 60s;
constexpr Duration kTerminationTimeout = 3s;
// Startup fails after this long without any progress in the status.
constexpr Duration kStartupTimeout = 60s;
// Once every shard serves, startup waits this long for replicas and preferred primaries.
constexpr Duration kSettleTimeout = 5s;

Status check_port_is_free(const io::Endpoint& endpoint) {
  io::EventLoop loop;
  const auto listener = io::Listener::open(loop, endpoint, [](io::FileDescriptor) {});
  if (listener) return {};
  return make_error(listener.error().code,
                    "{}; stop what uses that port, or choose another --base-port and --directory",
                    listener.error().message);
}

bool accepts_connections(const io::Endpoint& endpoint) {
  const Result<io::SocketAddress> address = io::resolve_endpoint(endpoint);
  if (!address) return false;
  const io::FileDescriptor probe(socket(address->storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return connect(probe.get(), address->get_pointer(), address->size) == 0;
}

bool is_serving(const Json& status) {
  const Json& shards = status.at("shards");
  return !shards.empty() && std::ranges::none_of(shards, [](const Json& shard) {
    return shard.at("primary").is_null();
  });
}

bool is_shard_settled(const Json& shard) {
  const auto is_voting = [](const Json& member) { return member.at("health") == "voting"; };
  return shard.at("primary").at("node") == shard.at("preferred_node") &&
         shard.at("replicas").size() + 1 >= config::kSiteCount &&
         std::ranges::all_of(shard.at("log_members"), is_voting);
}

}  // namespace

Result<Json> LocalCluster::start_cluster() {
  KEELKV_RETURN_IF_ERROR(start_nodes(directory_.get_configuration().nodes));
  if (!directory_.get_state().is_initialized) KEELKV_RETURN_IF_ERROR(initialize_cluster());
  KEELKV_ASSIGN_OR_RETURN(Json status, wait_until_serving());
  if (directory_.get_state().router_kind == "none") return status;
  KEELKV_RETURN_IF_ERROR(start_nodes(list_routers()));
  return collect_status();
}

Status LocalCluster::stop_cluster() const {
  KEELKV_RETURN_IF_ERROR(terminate_nodes(list_routers()));
  KEELKV_RETURN_IF_ERROR(terminate_nodes(list_nodes(NodeRole::kData)));
  KEELKV_RETURN_IF_ERROR(terminate_nodes(list_nodes(NodeRole::kLog)));
  // Nothing stays behind outside the directory.
  KEELKV_RETURN_IF_ERROR(power_off_nodes(directory_.get_configuration().nodes));
  return kill_nodes({{.name = kRelayName}});
}

bool LocalCluster::has_running_process() const {
  return get_process(kRelayName).find_pid() ||
         std::ranges::any_of(directory_.get_configuration().nodes, [this](const auto& node) {
           return get_process(node.name).find_pid().has_value();
         });
}

Result<LocalCluster::Nodes> LocalCluster::resolve_targets(
    const std::vector<std::string>& targets) const {
  Nodes selected;
  std::set<std::string> known_targets;
  for (const NodeConfiguration& node : directory_.get_configuration().nodes) {
    known_targets.insert({node.name, node.site});
    if (std::ranges::count(targets, node.name) + std::ranges::count(targets, node.site) > 0) {
      selected.push_back(node);
    }
  }
  for (const NodeConfiguration& router : list_routers()) {
    known_targets.insert(router.name);
    if (std::ranges::count(targets, router.name) > 0) selected.push_back(router);
  }
  for (const std::string& target : targets) {
    if (known_targets.contains(target)) continue;
    return make_error(ErrorCode::kNotFound, "{:?} is no node or site; expected one of: {}", target,
                      fmt::join(known_targets, ", "));
  }
  return selected;
}

Status LocalCluster::start_nodes(const Nodes& nodes) const {
  KEELKV_ASSIGN_OR_RETURN(const io::FileDescriptor lock, directory_.acquire_lock());
  Nodes stopped_nodes = nodes;
  std::erase_if(stopped_nodes, [this](const auto& node) {
    return is_router(node) || get_process(node.name).find_pid();
  });
  for (const NodeConfiguration& node : stopped_nodes) KEELKV_RETURN_IF_ERROR(check_ports(node));
  KEELKV_RETURN_IF_ERROR(start_relay());
  for (const NodeConfiguration& node : stopped_nodes) {
    KEELKV_RETURN_IF_ERROR(get_process(node.name).start(
        {fmt::format("{}-node", config::get_role_name(node.role)), "--config",
         directory_.get_configuration_file(), "--name", node.name}));
  }
  for (const NodeConfiguration& node : stopped_nodes) {
    const std::uint16_t port = node.role == NodeRole::kData ? node.client_port : node.peer_port;
    KEELKV_RETURN_IF_ERROR(wait_until_listening(node.name, {node.host, port}));
  }
  return start_routers(nodes);
}

Status LocalCluster::start_routers(const Nodes& nodes) const {
  for (const LocalRouter& router : list_local_routers(directory_)) {
    const ManagedProcess process = get_process(router.name);
    if (std::ranges::count(nodes, router.name, &NodeConfiguration::name) == 0 || process.find_pid())
      continue;
    KEELKV_RETURN_IF_ERROR(check_port_is_free(router.address));
    KEELKV_RETURN_IF_ERROR(process.start(make_router_arguments(directory_, router)));
    KEELKV_RETURN_IF_ERROR(wait_until_listening(router.name, router.metrics_address));
  }
  return {};
}

Status LocalCluster::kill_nodes(const Nodes& nodes) const {
  for (const NodeConfiguration& node : nodes) get_process(node.name).send_signal(SIGKILL);
  for (const NodeConfiguration& node : nodes) {
    KEELKV_RETURN_IF_ERROR(get_process(node.name).wait_until_exited(kExitTimeout));
  }
  return {};
}

Status LocalCluster::power_off_nodes(const Nodes& nodes) const {
  KEELKV_RETURN_IF_ERROR(kill_nodes(nodes));
  const config::Configuration& configuration = directory_.get_configuration();
  for (const NodeConfiguration& node : nodes) {
    if (is_router(node)) continue;
    const log::SharedMemoryKey key{configuration.cluster.name, node.name,
                                   config::resolve_node_directory(configuration, node)};
    node.role == NodeRole::kLog ? log::remove_restart_proof(key) : log::remove_witness_memory(key);
  }
  return {};
}

Status LocalCluster::wipe_nodes(const Nodes& nodes) const {
  KEELKV_RETURN_IF_ERROR(kill_nodes(nodes));
  for (const NodeConfiguration& node : nodes) {
    if (is_router(node)) continue;
    const std::filesystem::path directory =
        config::resolve_node_directory(directory_.get_configuration(), node);
    // A log node's restart proof stays, but a data node's shared memory repeats its files.
    if (node.role == NodeRole::kData) KEELKV_RETURN_IF_ERROR(power_off_nodes({node}));
    // The directory itself stays, since it may be a mount point.
    std::error_code error;
    std::filesystem::create_directories(directory, error);
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      if (std::filesystem::remove_all(entry->path(), error); error) break;
    }
    if (error) return make_system_error(error.value(), "cannot wipe " + directory.string());
  }
  return {};
}

Status LocalCluster::pause_nodes(const Nodes& nodes) const {
  for (const NodeConfiguration& node : nodes) get_process(node.name).send_signal(SIGSTOP);
  for (const NodeConfiguration& node : nodes) {
    KEELKV_RETURN_IF_ERROR(get_process(node.name).wait_until_paused(kExitTimeout));
  }
  return {};
}

Status LocalCluster::resume_nodes(const Nodes& nodes) const {
  for (const NodeConfiguration& node : nodes) get_process(node.name).send_signal(SIGCONT);
  return {};
}

Status LocalCluster::isolate_site(const std::string& site, const std::string& other_site,
                                  IsolationDirection direction) const {
  std::set<std::string> sites;
  for (const NodeConfiguration& node : list_nodes(NodeRole::kLog)) sites.insert(node.site);
  for (const std::string& name : {site, other_site.empty() ? site : other_site}) {
    if (sites.contains(name)) continue;
    return make_error(ErrorCode::kNotFound, "{:?} is no site; expected one of: {}", name,
                      fmt::join(sites, ", "));
  }
  if (!get_process(kRelayName).find_pid()) {
    return make_error(ErrorCode::kUnavailable, "the cluster is not running");
  }
  RelayCommand command;
  for (const std::string& other : other_site.empty() ? sites : std::set{other_site}) {
    if (direction != IsolationDirection::kInbound) command.routes_to_block.emplace(site, other);
    if (direction != IsolationDirection::kOutbound) command.routes_to_block.emplace(other, site);
  }
  return send_relay_command(get_relay_endpoint(kRelayControlPortOffset), command);
}

Status LocalCluster::delay_nodes(const Nodes& nodes, Duration delay) const {
  if (!get_process(kRelayName).find_pid()) {
    return make_error(ErrorCode::kUnavailable, "the cluster is not running");
  }
  RelayCommand command;
  for (const NodeConfiguration& node : nodes) command.node_delays[node.name] = delay;
  return send_relay_command(get_relay_endpoint(kRelayControlPortOffset), command);
}

Status LocalCluster::heal_network() const {
  if (!get_process(kRelayName).find_pid()) return {};
  return send_relay_command(get_relay_endpoint(kRelayControlPortOffset),
                            {.should_unblock_all = true});
}

Result<Json> LocalCluster::collect_status() const {
  KEELKV_ASSIGN_OR_RETURN(const io::Credentials credentials, load_credentials());
  std::vector<ProcessStatus> processes;
  std::vector<std::future<Result<Json>>> queries;
  for (const NodeConfiguration& node : directory_.get_configuration().nodes) {
    const ManagedProcess process = get_process(node.name);
    const ProcessStatus& status =
        processes.emplace_back(node, process.find_pid(), process.is_paused());
    if (node.role != NodeRole::kData || !status.pid || status.is_paused) continue;
    queries.push_back(std::async(std::launch::async, [&]() -> Result<Json> {
      // A node that cannot confirm its users accepts no password. Release 0.4 has only that way.
      if (!credentials.password.empty() || directory_.get_configuration().security.peer_tls) {
        KEELKV_ASSIGN_OR_RETURN(
            const io::PeerContext context,
            config::make_peer_context(directory_.get_configuration(), {.name = "operator"}));
        Result<Json> report =
            execute_on_node({node.host, node.peer_port}, context, {"STATUS"}, kStatusTimeout);
        if (report || report.error().code == ErrorCode::kTimeout) return report;
      }
      return execute_on_node({node.host, node.client_port}, credentials, {"STATUS"},
                             kStatusTimeout);
    }));
  }
  std::vector<Json> reports;
  for (std::future<Result<Json>>& query : queries) {
    if (Result<Json> report = query.get()) reports.push_back(*std::move(report));
  }
  Json status = merge_local_status(processes, reports, directory_.get_state().layout.shard_count);
  const std::optional<pid_t> relay_pid = get_process(kRelayName).find_pid();
  status["relay"] = {{"pid", relay_pid ? Json(*relay_pid) : Json()},
                     {"site_delay_ms", directory_.get_state().site_delay_ms}};
  for (const LocalRouter& router : list_local_routers(directory_)) {
    const ManagedProcess process = get_process(router.name);
    const std::optional<pid_t> pid = process.find_pid();
    status["routers"].push_back({{"name", router.name},
                                 {"site", router.site},
                                 {"pid", pid ? Json(*pid) : Json()},
                                 {"is_paused", process.is_paused()},
                                 {"address", io::format_endpoint(router.address)},
                                 {"metrics_address", io::format_endpoint(router.metrics_address)}});
  }
  return status;
}

ManagedProcess LocalCluster::get_process(const std::string& name) const {
  return {directory_.get_path(), name};
}

io::Endpoint LocalCluster::get_relay_endpoint(std::uint16_t port_offset) const {
  return {kLocalHost,
          static_cast<std::uint16_t>(directory_.get_state().layout.base_port + port_offset)};
}

LocalCluster::Nodes LocalCluster::list_nodes(NodeRole role) const {
  Nodes nodes = directory_.get_configuration().nodes;
  std::erase_if(nodes, [role](const NodeConfiguration& node) { return node.role != role; });
  return nodes;
}

LocalCluster::Nodes LocalCluster::list_routers() const {
  Nodes routers;
  for (const LocalRouter& router : list_local_routers(directory_))
    routers.push_back({.name = router.name});
  return routers;
}

bool LocalCluster::is_router(const NodeConfiguration& node) const {
  return std::ranges::count(list_local_routers(directory_), node.name, &LocalRouter::name) > 0;
}

Result<io::Credentials> LocalCluster::load_credentials() const {
  const config::SecuritySettings& security = directory_.get_configuration().security;
  io::Credentials credentials;
  if (!security.password_file.empty()) {
    KEELKV_ASSIGN_OR_RETURN(credentials.password,
                            config::read_password_file(security.password_file));
  }
  if (const std::optional<io::TlsOptions> tls = find_client_tls_options(security)) {
    KEELKV_ASSIGN_OR_RETURN(credentials.tls, io::TlsContext::load(*tls));
  }
  return credentials;
}

Status LocalCluster::check_ports(const NodeConfiguration& node) const {
  if (node.role == NodeRole::kData) {
    KEELKV_RETURN_IF_ERROR(check_port_is_free({node.bind_host, node.client_port}));
  }
  return check_port_is_free({node.bind_host, node.peer_port});
}

Status LocalCluster::start_relay() const {
  const ManagedProcess relay = get_process(kRelayName);
  if (relay.find_pid()) return {};
  const io::Endpoint control_endpoint = get_relay_endpoint(kRelayControlPortOffset);
  KEELKV_RETURN_IF_ERROR(check_port_is_free(control_endpoint));
  KEELKV_RETURN_IF_ERROR(
      relay.start({"relay", "--address", io::format_endpoint(get_relay_endpoint(kRelayPortOffset)),
                   "--control-address", io::format_endpoint(control_endpoint), "--delay-ms",
                   fmt::to_string(directory_.get_state().site_delay_ms)}));
  return wait_until_listening(kRelayName, control_endpoint);
}

// A process that is still recovering after the timeout counts as started.
Status LocalCluster::wait_until_listening(const std::string& name,
                                          const io::Endpoint& endpoint) const {
  const ManagedProcess process = get_process(name);
  bool has_exited = false;
  const auto is_done = [&] {
    has_exited = !process.find_pid();
    return has_exited || accepts_connections(endpoint);
  };
  poll_until(is_done, kListenTimeout, kPollInterval / 4);
  if (!has_exited) return {};
  return make_error(ErrorCode::kUnavailable, "{} has exited; {}", name, process.read_output_tail());
}

Status LocalCluster::check_processes() const {
  for (const NodeConfiguration& node : directory_.get_configuration().nodes) {
    const ManagedProcess process = get_process(node.name);
    if (process.find_pid()) continue;
    return make_error(ErrorCode::kUnavailable, "{} has exited; {}", node.name,
                      process.read_output_tail());
  }
  return {};
}

Status LocalCluster::initialize_cluster() {
  KEELKV_ASSIGN_OR_RETURN(const io::Credentials credentials, load_credentials());
  const NodeConfiguration node = list_nodes(NodeRole::kData).front();
  AdminClient client({{node.host, node.client_port}}, credentials);
  const std::string shard_count = std::to_string(directory_.get_state().layout.shard_count);
  const auto is_reachable = [](const Json& peer) { return peer.at("is_reachable").get<bool>(); };
  const auto try_initialize = [&]() -> Status {
    KEELKV_ASSIGN_OR_RETURN(const Json status, client.fetch_status());
    if (status.at("cluster").at("is_initialized")) return {};
    if (!std::ranges::all_of(status.at("nodes"), is_reachable)) {
      return make_error(ErrorCode::kUnavailable, "{}", format_problems(status));
    }
    KEELKV_RETURN_IF_ERROR(client.execute_command({"INIT", shard_count}));
    return {};
  };
  Status result;
  poll_until([&] { return (result = try_initialize()) || !check_processes(); }, kStartupTimeout,
             kPollInterval);
  KEELKV_RETURN_IF_ERROR(check_processes());
  KEELKV_RETURN_IF_ERROR(result);
  return directory_.mark_initialized();
}

Result<Json> LocalCluster::wait_until_serving() const {
  MonotonicTime deadline = MonotonicClock::now() + kStartupTimeout;
  std::optional<MonotonicTime> settle_deadline;
  Json previous_progress;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    KEELKV_ASSIGN_OR_RETURN(Json status, collect_status());
    const MonotonicTime now = MonotonicClock::now();
    if (is_serving(status)) {
      if (!settle_deadline) settle_deadline = now + kSettleTimeout;
      if (std::ranges::all_of(status.at("shards"), is_shard_settled) || now >= *settle_deadline)
        return status;
    }
    KEELKV_RETURN_IF_ERROR(check_processes());
    Json progress;
    for (const Json& shard : status.at("shards")) progress.push_back(shard.at("loading"));
    if (std::exchange(previous_progress, progress) != progress) deadline = now + kStartupTimeout;
    if (now >= deadline) {
      return make_error(ErrorCode::kTimeout,
                        "not every shard serves after {} s; the processes keep running\n{}",
                        to_seconds(kStartupTimeout), format_problems(status));
    }
  }
}

Status LocalCluster::terminate_nodes(const Nodes& nodes) const {
  for (const NodeConfiguration& node : nodes) get_process(node.name).send_signal(SIGTERM);
  KEELKV_RETURN_IF_ERROR(resume_nodes(nodes));
  const auto is_running = [this](const NodeConfiguration& node) {
    return get_process(node.name).find_pid().has_value();
  };
  poll_until([&] { return std::ranges::none_of(nodes, is_running); }, kTerminationTimeout,
             kPollInterval / 4);
  return kill_nodes(nodes);
}

}  // namespace keelkv::cli
