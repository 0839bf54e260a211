// This file implements INFO, ROLE, LASTSAVE and MEMORY STATS. They show only committed state, so
// they need no gate and work during an outage. On an endpoint they describe the cluster.
#include "server/commands/info_commands.h"

#include "base/release.h"
#include "server/commands/cluster_info.h"
#include "server/commands/session_commands.h"

namespace keelkv::server {
namespace {

using namespace commands;

class InfoText {
 public:
  void add_section(std::string_view title) {
    fmt::format_to(std::back_inserter(text_), "{}# {}\r\n", text_.empty() ? "" : "\r\n", title);
  }
  void add_field(std::string_view name, const auto& value) {
    fmt::format_to(std::back_inserter(text_), "{}:{}\r\n", name, value);
  }
  const std::string& get_text() const { return text_; }

 private:
  std::string text_;
};

const control::ShardRoute* find_own_route(const ClientPort& port) {
  const shard::Shard* const shard = port.find_shard();
  return shard == nullptr ? nullptr : port.get_topology().find_shard(shard->get_id());
}

Lsn get_commit_lsn(const ClientPort& port) {
  return port.find_shard() == nullptr ? Lsn() : port.find_shard()->get_commit_lsn();
}

// Returns the last known primary if there is none now.
const control::CopyAddress& get_primary(const ClientPort& port) {
  const control::ShardRoute* const route = find_own_route(port);
  if (route == nullptr) return port.get_self();
  const control::CopyAddress* const primary =
      route->find_copy(port.find_shard()->get_primary_node());
  return primary == nullptr ? route->get_primary() : *primary;
}

// A site's view has no replicas.
std::vector<const control::CopyAddress*> list_shown_replicas(const Session& session) {
  if (session.get_view() != control::kDirectView) return {};
  return list_replicas(session.get_port());
}

std::string format_size(std::size_t bytes) {
  return fmt::format("{:.2f}M", static_cast<double>(bytes) / kMiB);
}

// Holds what the sections show.
struct InfoSource {
  InfoSource(const Session& caller, const InfoReport& figures) : session(caller), report(figures) {}

  // Each site has one copy of the data, so this converts the memory of all nodes to that of one.
  std::uint64_t divide_by_sites(std::uint64_t bytes) const {
    return bytes / std::max<std::size_t>(report.sites.size(), 1);
  }

  const Session& session;
  const InfoReport& report;
  ClientPort& port = session.get_port();
  const CopyFigures data = report.sum_copies();
  bool is_detailed = true;
};

bool is_standalone(const ClientPort& port) {
  return port.get_endpoint_kind() == EndpointKind::kStandalone;
}

void add_server_fields(const InfoSource& source, InfoText& info) {
  const NodeContext& node = source.port.get_node();
  const Duration uptime = MonotonicClock::now() - node.start_time;
  info.add_field("redis_version", kRedisVersion);
  info.add_field("server_name", "keelkv");
  info.add_field("keelkv_version", get_release());
  for (const std::string_view name : {"redis_mode", "server_mode"})
    info.add_field(name, is_standalone(source.port) ? "standalone" : "cluster");
  info.add_field("os", "Linux");
  info.add_field("arch_bits", 64);
  info.add_field("multiplexing_api", "epoll");
  info.add_field("process_id", getpid());
  info.add_field("run_id", node.run_id);
  info.add_field("tcp_port", source.session.get_copy_address().port);
  info.add_field("server_time_usec", std::chrono::system_clock::now().time_since_epoch() / 1us);
  info.add_field("uptime_in_seconds", uptime / 1s);
  info.add_field("uptime_in_days", uptime / 24h);
  info.add_field("availability_zone", node.self.site);
  info.add_field("node_name", node.self.name);
  info.add_field("worker_index", source.port.get_worker().get_index());
}

// The primary's own registry already has the commands that its gateway has forwarded.
std::size_t count_clients_blocked_elsewhere(const ClientPort& port) {
  if (port.is_endpoint() || port.get_role() == shard::Role::kPrimary) return 0;
  return std::ranges::count_if(port.get_connections(), [](const auto& entry) {
    return entry.second->is_blocked_on_primary();
  });
}

void add_client_fields(const InfoSource& source, InfoText& info) {
  const PortFigures& ports = source.report.ports;
  info.add_field("connected_clients", ports.connection_count);
  info.add_field("maxclients", source.report.nodes.max_client_count);
  info.add_field("blocked_clients",
                 ports.blocked_count + count_clients_blocked_elsewhere(source.port) -
                     (source.port.is_endpoint() ? ports.secondary_blocked_count : 0));
  if (source.is_detailed) {
    info.add_field("total_blocking_keys", ports.blocking_key_count);
    info.add_field("total_blocking_keys_on_nokey", ports.group_blocking_key_count);
    info.add_field("total_watched_keys", ports.watched_key_count);
  }
  info.add_field("worker_lent_connections",
                 source.port.get_worker().get_exchange().get_lent_count());
  info.add_field("tracking_clients", ports.tracker_count);
  info.add_field("pubsub_clients", ports.subscriber_count);
}

void add_memory_fields(const InfoSource& source, InfoText& info) {
  const CopyFigures& data = source.data;
  const NodeFigures& nodes = source.report.nodes;
  info.add_field("used_memory", data.memory_bytes);
  info.add_field("used_memory_human", format_size(data.memory_bytes));
  info.add_field("used_memory_logical",
                 data.memory_bytes - data.compressed_bytes + data.compressed_logical_bytes);
  info.add_field("compressed_keys", data.compressed_key_count);
  info.add_field("compressed_bytes", data.compressed_bytes);
  info.add_field("compressed_logical_bytes", data.compressed_logical_bytes);
  info.add_field("decompressions", data.decompression_count);
  info.add_field("used_memory_rss", source.divide_by_sites(nodes.resident_bytes));
  info.add_field("allocator_frag_bytes", source.divide_by_sites(nodes.fragmented_bytes));
  info.add_field("active_defrag_running", nodes.defragmenting_worker_count > 0 ? 1 : 0);
  info.add_field("idempotency_tokens", data.token_count);
  info.add_field("used_memory_idempotency_tokens", data.token_bytes);
  info.add_field("used_memory_lua", data.script_bytes);
  info.add_field("number_of_cached_scripts", data.script_count);
  info.add_field("maxmemory", source.divide_by_sites(nodes.max_memory_bytes));
  info.add_field("maxmemory_human", format_size(source.divide_by_sites(nodes.max_memory_bytes)));
  info.add_field("maxmemory_policy", "noeviction");
  info.add_field("mem_allocator", KEELKV_USE_JEMALLOC ? "jemalloc" : "libc");
  info.add_field("lazyfree_pending_objects", data.pending_free_count);
}

void add_persistence_fields(const InfoSource& source, InfoText& info) {
  // ioredis would withhold all commands from a port that is loading, although it redirects them.
  info.add_field("loading", 0);
  info.add_field("aof_enabled", 1);
  info.add_field("rdb_bgsave_in_progress", 0);
  info.add_field("aof_rewrite_in_progress", 0);
  if (source.port.is_endpoint()) {
    // Like LASTSAVE, this says that every acknowledged write is on disk.
    info.add_field("rdb_last_save_time", get_unix_milliseconds() / 1000);
  } else if (ShardCopy* copy = source.port.find_copy()) {
    const control::CopyStatus status = copy->get_status();
    info.add_field("rdb_last_save_time", status.snapshot_time / 1000);
    info.add_field("snapshot_lsn", status.snapshot_lsn);
    info.add_field("log_bytes", status.log_bytes);
    info.add_field("commit_latency_p99_usec", status.commit_latency_p99 / 1us);
  }
}

void add_statistics_fields(const InfoSource& source, InfoText& info) {
  const PortFigures& ports = source.report.ports;
  info.add_field("total_connections_received", ports.accepted_connection_count);
  info.add_field("total_commands_processed", ports.command_count);
  info.add_field("instantaneous_ops_per_sec", ports.commands_per_second);
  info.add_field("total_net_input_bytes", ports.input_bytes);
  info.add_field("total_net_output_bytes", ports.output_bytes);
  info.add_field("rejected_connections", ports.rejected_connection_count);
  info.add_field("expired_keys", source.data.expired_key_count);
  info.add_field("expired_fields", source.data.expired_field_count);
  info.add_field("evicted_keys", 0);
  info.add_field("keyspace_hits", ports.hit_count);
  info.add_field("keyspace_misses", ports.miss_count);
  info.add_field("pubsub_channels", ports.channel_count);
  info.add_field("pubsub_patterns", ports.pattern_count);
  info.add_field("pubsubshard_channels", ports.shard_channel_count);
  info.add_field("tracking_total_items", ports.tracked_item_count);
  info.add_field("total_error_replies", ports.error_count);
  info.add_field("client_output_buffer_limit_disconnections",
                 ports.buffer_limit_disconnection_count);
  info.add_field("acl_access_denied_auth", ports.authentication_failure_count);
  info.add_field("replayed_idempotency_tokens", ports.replayed_token_count);
  info.add_field("offloaded_requests", ports.offloaded_request_count);
  info.add_field("stopped_requests", ports.stopped_request_count);
}

void add_replication_fields(const InfoSource& source, InfoText& info) {
  const ClientPort& port = source.port;
  const bool is_replica = is_shown_as_replica(source.session);
  info.add_field("role", is_replica ? "slave" : "master");
  if (is_replica) {
    info.add_field("master_host", get_primary(port).host);
    info.add_field("master_port", get_primary(port).port);
    info.add_field("master_link_status",
                   port.find_shard()->get_primary_node().empty() ? "down" : "up");
    info.add_field("master_sync_in_progress", int{port.get_role() == shard::Role::kLoading});
    info.add_field("slave_repl_offset", get_commit_lsn(port));
    info.add_field("slave_read_only", 1);
  }
  info.add_field("connected_slaves", is_replica ? 0 : list_shown_replicas(source.session).size());
  info.add_field("master_repl_offset", source.data.commit_lsn);
}

void add_cpu_fields(const InfoSource& source, InfoText& info) {
  const auto format_time = [](std::uint64_t microseconds) {
    return fmt::format("{}.{:06}", microseconds / 1'000'000, microseconds % 1'000'000);
  };
  info.add_field("used_cpu_sys", format_time(source.report.nodes.system_microseconds));
  info.add_field("used_cpu_user", format_time(source.report.nodes.user_microseconds));
}

void add_command_fields(const InfoSource& source, InfoText& info) {
  for (const auto& [name, command] : source.report.commands) {
    const double microseconds = command.nanoseconds / 1000.0;
    info.add_field(
        "cmdstat_" + name.substr(0, name.find(':')),
        fmt::format("calls={},usec={:.0f},usec_per_call={:.2f},rejected_calls={},failed_calls={}",
                    command.call_count, microseconds,
                    microseconds / std::max<std::uint64_t>(command.call_count, 1),
                    command.rejected_count, command.failed_count));
  }
}

void add_error_fields(const InfoSource& source, InfoText& info) {
  for (const auto& [code, count] : source.report.error_counts) {
    info.add_field("errorstat_" + code, fmt::format("count={}", count));
  }
}

void add_cluster_fields(const InfoSource& source, InfoText& info) {
  info.add_field("cluster_enabled", is_standalone(source.port) ? 0 : 1);
  if (source.port.is_endpoint()) {
    info.add_field("data_nodes", source.port.get_topology().data_nodes.size());
    info.add_field("reporting_data_nodes", source.report.nodes.node_count);
  } else if (const shard::Shard* shard = source.port.find_shard()) {
    info.add_field("shard_id", shard->get_id());
    info.add_field("shard_epoch", shard->get_epoch());
  }
}

void add_keyspace_fields(const InfoSource& source, InfoText& info) {
  const CopyFigures& data = source.data;
  if (data.key_count == 0) return;
  info.add_field(
      "db0", fmt::format("keys={},expires={},avg_ttl=0,keys_with_volatile_items={}", data.key_count,
                         data.key_with_deadline_count, data.key_with_field_deadline_count));
}

// Says what a section needs of an InfoReport, if the client names it.
enum class Detail : std::uint8_t { kNone, kBasic, kAll };

struct Section {
  std::string_view keyword;
  std::string_view title;
  void (*add_fields)(const InfoSource&, InfoText&);
  Detail detail = Detail::kBasic;
  bool is_default = true;
};

constexpr std::array kSections{
    Section{"server", "Server", add_server_fields, Detail::kNone},
    Section{"clients", "Clients", add_client_fields, Detail::kAll},
    Section{"memory", "Memory", add_memory_fields},
    Section{"persistence", "Persistence", add_persistence_fields, Detail::kNone},
    Section{"stats", "Stats", add_statistics_fields},
    Section{"replication", "Replication", add_replication_fields},
    Section{"cpu", "CPU", add_cpu_fields},
    Section{"commandstats", "Commandstats", add_command_fields, Detail::kAll, false},
    Section{"errorstats", "Errorstats", add_error_fields},
    Section{"cluster", "Cluster", add_cluster_fields},
    Section{"keyspace", "Keyspace", add_keyspace_fields},
};

struct Selection {
  std::vector<const Section*> sections;
  Detail detail = Detail::kNone;
};

Selection select_sections(Arguments arguments) {
  Selection selection;
  for (const Section& section : kSections) {
    const auto selects_section = [&section](std::string_view argument) {
      return is_keyword(argument, section.keyword) || is_keyword(argument, "all") ||
             is_keyword(argument, "everything") ||
             (section.is_default && is_keyword(argument, "default"));
    };
    if (arguments.size() == 1 ? section.is_default
                              : std::ranges::any_of(arguments.subspan(1), selects_section)) {
      selection.sections.push_back(&section);
      selection.detail =
          arguments.size() == 1 ? Detail::kBasic : std::max(selection.detail, section.detail);
    }
  }
  return selection;
}

// Passes the report of the port, or on an endpoint that of the cluster, to `write_reply`.
void reply_with_report(Session& session, Detail detail, ReplyWriter& reply,
                       ReportWriter write_reply) {
  InfoReport report;
  if (detail != Detail::kNone) {
    if (session.get_port().is_endpoint())
      return request_cluster_report(session, detail == Detail::kAll, std::move(write_reply));
    report.add_port(session.get_port(), /*is_detailed=*/true);
    report.add_node(session.get_port());
  }
  write_reply(session, report, reply);
}

void execute_info(Session& session, Arguments arguments, ReplyWriter& reply) {
  const Selection selection = select_sections(arguments);
  reply_with_report(session, selection.detail, reply,
                    [selection](Session& caller, const InfoReport& report, ReplyWriter& writer) {
                      InfoSource source(caller, report);
                      source.is_detailed =
                          selection.detail == Detail::kAll || !source.port.is_endpoint();
                      InfoText info;
                      for (const Section* section : selection.sections) {
                        info.add_section(section->title);
                        section->add_fields(source, info);
                      }
                      writer.write_verbatim_string(info.get_text());
                    });
}

void execute_role(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  const ClientPort& port = session.get_port();
  if (is_shown_as_replica(session)) {
    reply.write_array_header(5);
    reply.write_bulk_string("slave");
    reply.write_bulk_string(get_primary(port).host);
    reply.write_integer(get_primary(port).port);
    reply.write_bulk_string(port.get_role() == shard::Role::kLoading ? "sync" : "connected");
    reply.write_integer(get_commit_lsn(port));
    return;
  }
  reply.write_array_header(3);
  reply.write_bulk_string("master");
  reply.write_integer(get_commit_lsn(port));
  const std::vector<const control::CopyAddress*> replicas = list_shown_replicas(session);
  reply.write_array_header(replicas.size());
  for (const control::CopyAddress* replica : replicas) {
    reply.write_bulk_string_array(
        std::array<std::string, 3>{replica->host, fmt::to_string(replica->port), "0"});
  }
}

// Every acknowledged write is on disk, so the saved state is that of the present time.
void execute_lastsave(Session& /*session*/, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_integer(get_unix_milliseconds() / 1000);
}

void write_memory_stats(Session& session, const InfoReport& report, ReplyWriter& reply) {
  const InfoSource source(session, report);
  const CopyFigures& data = source.data;
  const std::size_t dataset_bytes =
      data.memory_bytes - std::min(data.memory_bytes, data.token_bytes);
  reply.write_map_header(7);
  write_field(reply, "total.allocated", data.memory_bytes + data.script_bytes);
  write_field(reply, "lua.caches", data.script_bytes);
  write_field(reply, "overhead.total", data.memory_bytes + data.script_bytes - dataset_bytes);
  write_field(reply, "keys.count", data.key_count);
  write_field(reply, "keys.bytes-per-key",
              data.key_count == 0 ? 0 : dataset_bytes / data.key_count);
  write_field(reply, "dataset.bytes", dataset_bytes);
  write_field(reply, "allocator.resident", source.divide_by_sites(report.nodes.resident_bytes));
}

void execute_memory_stats(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  reply_with_report(session, Detail::kBasic, reply, write_memory_stats);
}

constexpr std::array kCommands{
    make_session_row<execute_lastsave>("lastsave", 1, kAnyRole | kFast | kNoScript,
                                       kAdminCategory | kDangerousCategory),
    make_session_row<execute_memory_stats>("memory|stats", 2, kAnyRole | kNoScript, 0),
    make_session_row<execute_info>("info", -1, kAnyRole, kDangerousCategory, "[section ...]"),
    make_session_row<execute_role>("role", 1, kAnyRole | kFast | kNoScript, kDangerousCategory),
};

}  // namespace

bool is_shown_as_replica(const Session& session) {
  const ClientPort& port = session.get_port();
  return session.get_view() == control::kDirectView && port.find_copy() != nullptr &&
         port.get_role() != shard::Role::kPrimary;
}

shard::Shard* find_time_source(const ClientPort& port) {
  if (!port.is_endpoint()) return port.find_shard();
  for (const auto& [port_index, other_port] : port.get_worker().get_ports()) {
    if (other_port->get_role() != shard::Role::kLoading) return other_port->find_shard();
  }
  return nullptr;
}

std::vector<const control::CopyAddress*> list_replicas(const ClientPort& port) {
  std::vector<const control::CopyAddress*> replicas;
  if (const control::ShardRoute* route = find_own_route(port)) {
    for (const control::CopyAddress& copy : route->copies) {
      if (copy.is_serving && copy.node_name != port.get_node().self.name) replicas.push_back(&copy);
    }
  }
  return replicas;
}

std::span<const CommandSpec> get_info_commands() { return kCommands; }

}  // namespace keelkv::server
