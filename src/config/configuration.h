// This file defines the contents of the TOML configuration file, which all nodes of a cluster
// share. docs/operators/configuration.md describes each setting. To add one, add a field here and a
// row to the section's list in configuration_parser.cc.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/endpoint_kind.h"
#include "base/logging.h"
#include "base/read_mode.h"
#include "base/result.h"
#include "base/types.h"

namespace keelkv::config {

// Each log has one member in each site.
inline constexpr std::size_t kSiteCount = 3;

// A log node listens on peer_port, and on the next port for snapshot transfers.
inline constexpr std::uint16_t kLogNodePortCount = 2;

enum class NodeRole { kLog, kData };

// One [[nodes]] table.
struct NodeConfiguration {
  std::string name;
  NodeRole role = NodeRole::kData;
  std::string site;
  // It is equal for nodes that share clocks. If it is empty, the kernel's boot ID is used.
  std::string machine;
  bool has_explicit_machine = false;  // The file sets `machine`.
  std::string host;             // It is advertised to peers. It is a host name or an IP address.
  std::string bind_host;        // This is the listening address. Defaults to `host`.
  std::uint16_t peer_port = 0;  // The port is for node-to-node traffic.
  // The port serves HTTP metrics and health. 0 disables the endpoint.
  std::uint16_t metrics_port = 0;

  // Log nodes only.
  std::filesystem::path directory;
  std::uint64_t max_disk_bytes = 0;  // 0 selects the size of the file system.

  // Data nodes only. A shard copy listens on client_port + its port index < client_port_count.
  std::string client_host;  // It is advertised to clients. Defaults to `host`.
  std::uint16_t client_port = 0;
  std::uint16_t client_port_count = 512;
  EndpointPorts endpoint_ports;
  // The cluster endpoint's topology names this "HOST:PORT", unless it is empty.
  std::string load_balancer_address;
  std::uint32_t worker_count = 0;      // 0 derives it from the available cores.
  std::uint64_t max_memory_bytes = 0;  // 0 derives it from the available memory.
};

// [cluster]
struct ClusterSettings {
  std::string name = "keelkv";
  LogLevel log_level = LogLevel::kInfo;
  bool pin_threads = true;  // A busy event loop gets a core of its own.
  // This is the "HOST:PORT" of the delay relay that carries traffic between sites. Nodes connect
  // directly if it is empty.
  std::string relay_address;
};

// [log]
struct LogSettings {
  bool has_local_reads() const { return local_reads && read_mode == ReadMode::kConfirmed; }

  ReadMode read_mode = ReadMode::kConfirmed;
  // On, a site's copy answers unpipelined reads in 0.2 ms instead of 2.3 ms. It is off because
  // pipelined reads gain nothing, writes through site addresses take 0.4 ms longer, and every write
  // then depends on the third site's worker. Turn it on for unpipelined clients of endpoints, on
  // machines with spare CPU time. See journal/local-reads.md.
  bool local_reads = false;
  Duration lease_duration = 300ms;
  Duration min_lease_duration = 120ms;  // A node whose renewals are on time requests this.
  Duration worker_stall_timeout = 5s;   // A worker that is stalled for longer loses its leases.
  // A worker sends appends at most this often. 300 us saves the log nodes 0.1 to 0.3 cores. It is
  // off because it delays each write by up to that interval. Turn it on if the log nodes lack CPU
  // time (journal/commit-path.md).
  Duration min_append_interval{};
  Duration feed_interval = 2ms;  // A log node sends commits to replicas at most this often.
  std::uint64_t max_backlog_bytes = 64 * kMiB;  // Uncommitted records of one shard.
  std::uint64_t journal_bytes = 256 * kMiB;
  std::uint64_t tail_cache_bytes = 256 * kMiB;
  std::uint32_t max_concurrent_syncs = 2;
};

// [server]
struct ServerSettings {
  Duration write_timeout = 1500ms;  // After this, a write whose outcome is unknown gets UNCERTAIN.
  Duration script_timeout = 1s;
  std::uint64_t max_clients = 100'000;
  std::uint64_t max_request_bytes = 512 * kMiB;
  std::uint64_t max_output_bytes = 1 * kGiB;         // Unsent replies of one connection.
  std::uint64_t max_client_buffer_bytes = 2 * kGiB;  // Large buffers of all connections.
  // Off, a read of a key that is being written waits for that commit, which saves about 20 us of
  // CPU on a sorted set with a thousand writes in flight. See journal/committed-reads.md.
  bool read_committed_version = true;
  // Off, a write through a gateway in another site takes two round trips, but a read of a key that
  // is being written never waits for a commit. See journal/early-replies.md.
  bool early_replies = true;
  // Values that have been idle for `compress_after` are compressed. See journal/compression.md.
  bool compression = true;
  Duration compress_after = 30s;
  bool spread_connections = true;  // A saturated worker lends sockets to less busy ones.
  // Polling for 3 ms saves about 0.1 ms per request on a lightly loaded node, and 500 us saves
  // about 0.5 ms of write p99 on a busy one. It is off because it takes a whole core per worker,
  // and was slower on a contended host. Turn it on for dedicated cores (journal/input-batching.md).
  Duration busy_poll_duration{};
};

// [snapshots]
struct SnapshotSettings {
  // A shard takes a snapshot once its log exceeds both min_log_bytes and log_ratio x its data size.
  std::uint64_t min_log_bytes = 64 * kMiB;
  double log_ratio = 1;
  // Or once it has this many records, which bounds the replay time of a rebuild.
  std::uint64_t max_log_record_count = 100'000'000;
  std::uint64_t max_write_bytes_per_second = 400 * kMiB;  // The limit applies to each log node.
  std::uint64_t max_rebuild_bytes_per_second = 2 * kGiB;  // The limit applies to each log node.
};

// [controller]
struct ControllerSettings {
  // The copies and log members of a node that is unreachable for this long move to other nodes.
  Duration replace_node_after = 60s;
  // A log member that stays seconds behind for this long, without halving its lag, moves to another
  // log node of its site.
  Duration replace_lagging_member_after = 10s;
  // Asks for snapshots ahead of their schedule when a log node's disk has less space left than its
  // logs take.
  bool trim_when_disk_is_low = true;
  bool spread_primaries = true;
  // A preferred copy takes its shard back once its node has been reachable for this long.
  Duration spread_primaries_after = 10s;
  // Moves slots and primaries off a saturated worker that has far more load than the others.
  bool spread_load = true;
};

// Holds [security.client_tls] and [security.peer_tls]. The files are in PEM format.
struct TlsSettings {
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::filesystem::path ca_file;  // If client_tls sets it, clients must present certificates.
};

// [security]
struct SecuritySettings {
  // This is the password of the user "default". There is none if the path is empty.
  std::filesystem::path password_file;
  std::optional<TlsSettings> client_tls;
  std::optional<TlsSettings> peer_tls;
  // Allows listening beyond loopback without password_file and peer_tls, which saves their setup
  // and the CPU time of TLS. It is off because anyone who reaches a port can then read and change
  // all data. Turn it on only where every host of the network is trusted. See
  // journal/secrets-and-certificates.md.
  bool allow_unauthenticated = false;
  // Allows client ports beyond loopback without client_tls, which saves TLS's CPU time. It is off
  // because passwords then cross the network in plaintext. Turn it on where the network encrypts
  // by itself. See journal/secrets-and-certificates.md.
  bool allow_plaintext_clients = false;
};

struct Configuration {
  std::filesystem::path path;  // This is the file that it was read from.
  ClusterSettings cluster;
  LogSettings log;
  ServerSettings server;
  SnapshotSettings snapshots;
  ControllerSettings controller;
  SecuritySettings security;
  std::vector<NodeConfiguration> nodes;
};

// Parses and validates. Errors name the file, the line and the cause. Relative paths in the file
// are resolved against the directory of `path`.
Result<Configuration> load_configuration(const std::filesystem::path& path);
Result<Configuration> parse_configuration(std::string_view text, const std::filesystem::path& path);

// Fails if `configuration` has no node `name` with `role`.
Result<NodeConfiguration> find_node(const Configuration& configuration, std::string_view name,
                                    NodeRole role);

// Returns node.max_memory_bytes, or its default on this machine.
std::uint64_t resolve_max_memory_bytes(const NodeConfiguration& node);

// Returns the ID of node.machine, or of the running kernel if that is empty. Never returns 0.
MachineId get_machine_id(const NodeConfiguration& node);

inline constexpr std::size_t kMaxSmallFileBytes = 4 * kMiB;

// Returns the contents of `path`. Fails above kMaxSmallFileBytes.
Result<std::string> read_small_file(const std::filesystem::path& path);

// Returns the first line of `path`, without its line ending. Fails if that line is empty.
Result<std::string> read_password_file(const std::filesystem::path& path);

// Returns "log" or "data".
std::string_view get_role_name(NodeRole role);

struct PortRange {
  std::string_view key;  // This setting has the first port.
  std::uint32_t first = 0;
  std::uint32_t count = 0;
};

// Returns the ports on which `node` may listen.
std::vector<PortRange> list_port_ranges(const NodeConfiguration& node);

}  // namespace keelkv::config
