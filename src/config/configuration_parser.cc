// The settings of each section of the configuration file, and the checks between them.
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "config/configuration.h"
#include "config/default_endpoint_ports.h"
#include "config/nesting_limit.h"
#include "config/table_reader.h"
#include "io/endpoint.h"

namespace keelkv::config {
namespace {

constexpr std::uint32_t kPortLimit = 65536;
constexpr std::uint32_t kMaxWorkerCount = 1024;

void read_cluster(TableReader& reader, ClusterSettings& settings) {
  reader.read_identifier("name", settings.name);
  reader.read_choice("log_level", settings.log_level,
                     {{"debug", LogLevel::kDebug},
                      {"info", LogLevel::kInfo},
                      {"warning", LogLevel::kWarning},
                      {"error", LogLevel::kError}});
  reader.read_boolean("pin_threads", settings.pin_threads);
  reader.read_address("relay_address", settings.relay_address);
}

void read_log(TableReader& reader, LogSettings& settings) {
  reader.read_choice("read_mode", settings.read_mode,
                     {{"confirmed", ReadMode::kConfirmed},
                      {"lease", ReadMode::kLease},
                      {"quorum", ReadMode::kQuorum}});
  reader.read_boolean("local_reads", settings.local_reads);
  Duration lease_duration{};
  reader.read_duration("lease_duration", lease_duration, 50ms);
  if (lease_duration != Duration::zero()) {
    settings.min_lease_duration = settings.lease_duration = lease_duration;
  }
  reader.read_duration("min_lease_duration", settings.min_lease_duration, 50ms);
  if (settings.min_lease_duration > settings.lease_duration) {
    reader.reject("min_lease_duration",
                  fmt::format("must not exceed lease_duration, which is {} ms",
                              to_milliseconds(settings.lease_duration)));
  }
  reader.read_duration("worker_stall_timeout", settings.worker_stall_timeout, 100ms);
  reader.read_duration("min_append_interval", settings.min_append_interval, 0ms);
  reader.read_duration("feed_interval", settings.feed_interval, 0ms);
  reader.read_byte_count("max_backlog_size", settings.max_backlog_bytes, 64 * kKiB);
  reader.read_byte_count("journal_size", settings.journal_bytes, 4 * kMiB);
  reader.read_byte_count("tail_cache_size", settings.tail_cache_bytes, kMiB);
  reader.read_integer("max_concurrent_syncs", settings.max_concurrent_syncs, 1, 16);
}

void read_server(TableReader& reader, ServerSettings& settings) {
  reader.read_duration("write_timeout", settings.write_timeout, 10ms);
  reader.read_duration("script_timeout", settings.script_timeout, 1ms);
  reader.read_integer("max_clients", settings.max_clients, 1, 10'000'000);
  reader.read_byte_count("max_request_size", settings.max_request_bytes, 64 * kKiB);
  reader.read_byte_count("max_output_size", settings.max_output_bytes, 64 * kKiB);
  reader.read_byte_count("max_client_buffer_size", settings.max_client_buffer_bytes, kMiB);
  reader.read_boolean("read_committed_version", settings.read_committed_version);
  reader.read_boolean("early_replies", settings.early_replies);
  reader.read_boolean("compression", settings.compression);
  reader.read_duration("compress_after", settings.compress_after, 0s);
  reader.read_boolean("spread_connections", settings.spread_connections);
  reader.read_duration("busy_poll", settings.busy_poll_duration, 0s);
}

void read_snapshots(TableReader& reader, SnapshotSettings& settings) {
  reader.read_byte_count("min_log_size", settings.min_log_bytes, kKiB);
  reader.read_number("log_ratio", settings.log_ratio, 0, 1000);
  reader.read_integer("max_log_records", settings.max_log_record_count, 1000, INT64_MAX);
  reader.read_byte_count("max_write_size_per_second", settings.max_write_bytes_per_second, kMiB);
  reader.read_byte_count("max_rebuild_size_per_second", settings.max_rebuild_bytes_per_second,
                         kMiB);
}

void read_controller(TableReader& reader, ControllerSettings& settings) {
  reader.read_duration("replace_node_after", settings.replace_node_after, 1s);
  reader.read_duration("replace_lagging_member_after", settings.replace_lagging_member_after, 1s);
  reader.read_boolean("trim_when_disk_is_low", settings.trim_when_disk_is_low);
  reader.read_boolean("spread_primaries", settings.spread_primaries);
  reader.read_duration("spread_primaries_after", settings.spread_primaries_after, 0s);
  reader.read_boolean("spread_load", settings.spread_load);
}

void read_tls(TableReader& reader, TlsSettings& settings) {
  reader.require_keys({"certificate_file", "key_file"});
  reader.read_path("certificate_file", settings.certificate_file);
  reader.read_path("key_file", settings.key_file);
  reader.read_path("ca_file", settings.ca_file);
}

void read_security(TableReader& reader, SecuritySettings& settings) {
  reader.read_path("password_file", settings.password_file);
  reader.read_boolean("allow_unauthenticated", settings.allow_unauthenticated);
  reader.read_boolean("allow_plaintext_clients", settings.allow_plaintext_clients);
  reader.read_table("client_tls", "[security.client_tls]",
                    [&](TableReader& table) { read_tls(table, settings.client_tls.emplace()); });
  reader.read_table("peer_tls", "[security.peer_tls]", [&](TableReader& table) {
    table.require_keys({"ca_file"});
    read_tls(table, settings.peer_tls.emplace());
  });
}

void read_log_node(TableReader& reader, NodeConfiguration& node) {
  reader.require_keys({"directory"});
  reader.read_path("directory", node.directory);
  reader.read_byte_count("max_disk_size", node.max_disk_bytes, 16 * kMiB);
}

void read_data_node(TableReader& reader, NodeConfiguration& node) {
  reader.require_keys({"client_port"});
  reader.read_path("directory", node.directory);
  node.client_host = node.host;
  reader.read_host("client_host", node.client_host);
  reader.read_integer("client_port", node.client_port, 1);
  reader.read_integer("client_port_count", node.client_port_count, 1);
  reader.read_address("load_balancer_address", node.load_balancer_address);
  reader.read_integer("workers", node.worker_count, 1, kMaxWorkerCount);
  reader.read_byte_count("max_memory", node.max_memory_bytes, kMiB);
  if (std::uint32_t{node.client_port} + node.client_port_count > kPortLimit) {
    reader.reject("client_port", fmt::format("{} plus client_port_count {} exceeds {}",
                                             node.client_port, node.client_port_count, kPortLimit));
  }
}

// Returns the endpoints whose ports the table does not set.
std::vector<EndpointKind> read_endpoint_ports(TableReader& reader, EndpointPorts& ports) {
  std::uint32_t cluster_port = kPortLimit;
  std::uint32_t standalone_port = kPortLimit;
  reader.read_integer("cluster_endpoint_port", cluster_port, 0, kPortLimit - 1);
  reader.read_integer("standalone_endpoint_port", standalone_port, 0, kPortLimit - 1);
  std::vector<EndpointKind> unset_kinds;
  for (const EndpointKind kind : kEndpointKinds) {
    const std::uint32_t port = kind == EndpointKind::kCluster ? cluster_port : standalone_port;
    if (port == kPortLimit) {
      unset_kinds.push_back(kind);
    } else {
      ports.get_port(kind) = port;
    }
  }
  return unset_kinds;
}

NodeConfiguration read_node(TableReader& reader) {
  NodeConfiguration node;
  reader.require_keys({"name", "role", "site", "host", "peer_port"});
  reader.read_identifier("name", node.name);
  std::optional<NodeRole> role;
  reader.read_choice("role", role, {{"log", NodeRole::kLog}, {"data", NodeRole::kData}});
  reader.read_identifier("site", node.site);
  reader.read_identifier("machine", node.machine);
  node.has_explicit_machine = !node.machine.empty();
  reader.read_host("host", node.host);
  node.bind_host = node.host;
  reader.read_host("bind_host", node.bind_host);
  reader.read_integer("peer_port", node.peer_port, 1, kPortLimit - kLogNodePortCount);
  reader.read_integer("metrics_port", node.metrics_port, 0);
  node.role = role.value_or(node.role);
  if (!role) {
    reader.ignore_unread_keys();
  } else if (role == NodeRole::kLog) {
    read_log_node(reader, node);
  } else {
    read_data_node(reader, node);
  }
  return node;
}

void check_node_exposure(TableReader& reader, const NodeConfiguration& node,
                         const SecuritySettings& security) {
  if (node.host == "0.0.0.0" || node.host == "::") {
    reader.reject("host",
                  "must be an address that other nodes can connect to; set bind_host to "
                  "listen on every interface");
  }
  if (security.allow_unauthenticated || io::is_loopback_host(node.bind_host)) return;
  const auto reject = [&](std::string_view requirement) {
    reader.reject(node.bind_host == node.host ? "host" : "bind_host",
                  fmt::format("{} is not a loopback address, so [security] needs {}",
                              node.bind_host, requirement));
  };
  if (security.password_file.empty() || !security.peer_tls) {
    reject("password_file and [security.peer_tls], or allow_unauthenticated = true");
  } else if (node.role == NodeRole::kData && !security.client_tls &&
             !security.allow_plaintext_clients) {
    reject("[security.client_tls] to protect passwords, or allow_plaintext_clients = true");
  }
}

void check_ports(TableReader& reader, const NodeConfiguration& node,
                 const NodeConfiguration& other) {
  for (const PortRange& range : list_port_ranges(node)) {
    for (const PortRange& taken : list_port_ranges(other)) {
      if (&node == &other && range.key == taken.key) continue;
      if (range.first >= taken.first + taken.count || taken.first >= range.first + range.count) {
        continue;
      }
      reader.reject(range.key, fmt::format("ports {}-{} overlap {} {}-{} of node {}", range.first,
                                           range.first + range.count - 1, taken.key, taken.first,
                                           taken.first + taken.count - 1, other.name));
    }
  }
}

void check_node_conflicts(TableReader& reader, const NodeConfiguration& node,
                          const std::vector<NodeConfiguration>& earlier_nodes) {
  check_ports(reader, node, node);
  for (const NodeConfiguration& other : earlier_nodes) {
    if (other.name == node.name) reader.reject("name", fmt::format("{} is used twice", node.name));
    if (other.host != node.host) continue;
    check_ports(reader, node, other);
    if (!node.directory.empty() && node.directory == other.directory) {
      reader.reject("directory", fmt::format("node {} uses the same directory", other.name));
    }
  }
}

void check_sites(TableReader& reader, const std::vector<NodeConfiguration>& nodes) {
  std::set<std::string> sites;
  std::set<std::string> log_sites;
  for (const NodeConfiguration& node : nodes) {
    sites.insert(node.site);
    if (node.role == NodeRole::kLog) log_sites.insert(node.site);
  }
  if (sites.size() != kSiteCount || log_sites != sites) {
    reader.reject("nodes",
                  fmt::format("expected {} sites, each with a log node; found sites [{}], "
                              "with log nodes in [{}]",
                              kSiteCount, fmt::join(sites, ", "), fmt::join(log_sites, ", ")));
  }
  if (std::ranges::count(nodes, NodeRole::kData, &NodeConfiguration::role) == 0) {
    reader.reject("nodes", "expected at least one node with role = \"data\"");
  }
}

void read_root(TableReader& reader, Configuration& configuration,
               std::vector<UnsetEndpoint>& unset_endpoints) {
  const auto read_section = [&reader](std::string_view key, auto read, auto& settings) {
    reader.read_table(key, fmt::format("[{}]", key),
                      [&](TableReader& table) { read(table, settings); });
  };
  read_section("cluster", read_cluster, configuration.cluster);
  read_section("log", read_log, configuration.log);
  read_section("server", read_server, configuration.server);
  read_section("snapshots", read_snapshots, configuration.snapshots);
  read_section("controller", read_controller, configuration.controller);
  read_section("security", read_security, configuration.security);

  reader.require_keys({"nodes"});
  reader.read_table_array("nodes", [&](TableReader& table) {
    NodeConfiguration node = read_node(table);
    if (node.role == NodeRole::kData) {
      for (const EndpointKind kind : read_endpoint_ports(table, node.endpoint_ports))
        unset_endpoints.push_back({configuration.nodes.size(), kind});
    }
    // The delay relay simulates sites, and in them one machine per node.
    if (node.machine.empty() && !configuration.cluster.relay_address.empty())
      node.machine = node.name;
    check_node_exposure(table, node, configuration.security);
    check_node_conflicts(table, node, configuration.nodes);
    configuration.nodes.push_back(std::move(node));
  });
  check_sites(reader, configuration.nodes);
}

}  // namespace

Result<Configuration> parse_configuration(std::string_view text,
                                          const std::filesystem::path& path) {
  if (const std::size_t dot_count = count_unquoted_dots(text); dot_count > kMaxUnquotedDotCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: outside strings and comments, the file has {} dots, and the limit is {}",
                      path.string(), dot_count, kMaxUnquotedDotCount);
  }
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(),
                      error.source().begin.line,
                      boost::replace_all_copy(std::string(error.description()), "\r", "\\r"));
  }
  Configuration configuration{.path = path};
  TableReader reader(root, "the file", path);
  std::vector<UnsetEndpoint> unset_endpoints;
  read_root(reader, configuration, unset_endpoints);
  KEELKV_RETURN_IF_ERROR(reader.finish());
  assign_default_endpoint_ports(configuration, unset_endpoints);
  return configuration;
}

}  // namespace keelkv::config
