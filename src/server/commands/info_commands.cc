// This file implements INFO, ROLE, LASTSAVE and MEMORY STATS. They show only committed state, so
// they need no gate and work during an outage.
#include "server/commands/info_commands.h"

#include <sys/resource.h>

#include "base/release.h"
#include "io/process_memory.h"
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

ShardCopy::DataStatistics get_data_statistics(const ClientPort& port) {
  return port.find_copy() == nullptr ? ShardCopy::DataStatistics()
                                     : port.get_copy().get_committed_statistics();
}

std::string format_size(std::size_t bytes) {
  return fmt::format("{:.2f}M", static_cast<double>(bytes) / kMiB);
}

void add_server_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  const NodeContext& node = port.get_node();
  const Duration uptime = MonotonicClock::now() - node.start_time;
  info.add_field("redis_version", kRedisVersion);
  info.add_field("server_name", "keelkv");
  info.add_field("keelkv_version", get_release());
  info.add_field("redis_mode", "cluster");
  info.add_field("server_mode", "cluster");
  info.add_field("os", "Linux");
  info.add_field("arch_bits", 64);
  info.add_field("multiplexing_api", "epoll");
  info.add_field("process_id", getpid());
  info.add_field("run_id", node.run_id);
  info.add_field("tcp_port", session.get_copy_address().port);
  info.add_field("server_time_usec", std::chrono::system_clock::now().time_since_epoch() / 1us);
  info.add_field("uptime_in_seconds", uptime / 1s);
  info.add_field("uptime_in_days", uptime / 24h);
  info.add_field("availability_zone", node.self.site);
  info.add_field("node_name", node.self.name);
  info.add_field("worker_index", port.get_worker().get_index());
}

void add_client_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  info.add_field("connected_clients", port.get_connections().size());
  info.add_field("maxclients", port.get_node().configuration.server.max_clients);
  // The primary's own registry already has the commands that its gateway has forwarded.
  const std::size_t forwarded_count =
      port.get_role() == shard::Role::kPrimary
          ? 0
          : std::ranges::count_if(port.get_connections(), [](const auto& entry) {
              return entry.second->is_blocked_on_primary();
            });
  info.add_field("blocked_clients", forwarded_count +
                                        port.get_blocked_commands().get_command_count() +
                                        port.count_paused_clients());
  info.add_field("total_blocking_keys", port.get_blocked_commands().count_keys());
  info.add_field("total_blocking_keys_on_nokey",
                 port.get_blocked_commands().count_keys(BlockingRegistry::Kind::kStreamGroup));
  info.add_field("total_watched_keys", port.get_watches().count_keys());
  info.add_field("worker_lent_connections", port.get_worker().get_exchange().get_lent_count());
  info.add_field("tracking_clients", port.get_tracking().get_tracker_count());
  info.add_field("pubsub_clients", port.get_subscriptions().get_subscriber_count());
}

void add_memory_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  const ShardCopy::DataStatistics statistics = get_data_statistics(port);
  info.add_field("used_memory", statistics.memory_bytes);
  info.add_field("used_memory_human", format_size(statistics.memory_bytes));
  const store::DatabaseStatistics& data = statistics.database;
  info.add_field("used_memory_logical",
                 statistics.memory_bytes - data.compressed_bytes + data.compressed_logical_bytes);
  info.add_field("compressed_keys", data.compressed_key_count);
  info.add_field("compressed_bytes", data.compressed_bytes);
  info.add_field("compressed_logical_bytes", data.compressed_logical_bytes);
  info.add_field("decompressions", data.decompression_count);
  info.add_field("used_memory_rss", io::read_resident_bytes());
  info.add_field("allocator_frag_bytes", port.get_node().fragmented_bytes.load());
  info.add_field("active_defrag_running", port.get_node().defragmenting_worker_count > 0 ? 1 : 0);
  info.add_field("idempotency_tokens", statistics.database.token_count);
  info.add_field("used_memory_idempotency_tokens", statistics.database.token_bytes);
  info.add_field("used_memory_lua", port.get_script_statistics().heap_bytes);
  info.add_field("number_of_cached_scripts", port.get_script_statistics().script_count);
  info.add_field("maxmemory", port.get_settings().max_memory_bytes);
  info.add_field("maxmemory_human", format_size(port.get_settings().max_memory_bytes));
  info.add_field("maxmemory_policy", "noeviction");
  info.add_field("mem_allocator", KEELKV_USE_JEMALLOC ? "jemalloc" : "libc");
  info.add_field("lazyfree_pending_objects", statistics.database.pending_free_count);
}

void add_persistence_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  // ioredis would withhold all commands from a port that is loading, although it redirects them.
  info.add_field("loading", 0);
  info.add_field("aof_enabled", 1);
  info.add_field("rdb_bgsave_in_progress", 0);
  info.add_field("aof_rewrite_in_progress", 0);
  if (ShardCopy* copy = port.find_copy()) {
    const control::CopyStatus status = copy->get_status();
    info.add_field("rdb_last_save_time", status.snapshot_time / 1000);
    info.add_field("snapshot_lsn", status.snapshot_lsn);
    info.add_field("log_bytes", status.log_bytes);
    info.add_field("commit_latency_p99_usec", status.commit_latency_p99 / 1us);
  }
}

void add_statistics_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  const PortStatistics& statistics = port.get_statistics();
  const store::DatabaseStatistics database = get_data_statistics(port).database;
  const auto count_names = [&port](SubscriptionKind kind) {
    return port.get_subscriptions().get_subscribers(kind).size();
  };
  info.add_field("total_connections_received", statistics.accepted_connection_count);
  info.add_field("total_commands_processed", statistics.command_count);
  info.add_field("instantaneous_ops_per_sec", port.get_commands_per_second());
  info.add_field("total_net_input_bytes", statistics.input_bytes);
  info.add_field("total_net_output_bytes", statistics.output_bytes);
  info.add_field("rejected_connections", statistics.rejected_connection_count);
  info.add_field("expired_keys",
                 database.expired_key_count -
                     std::min(database.expired_key_count, statistics.expired_key_count_at_reset));
  info.add_field("expired_fields",
                 database.expired_field_count - std::min(database.expired_field_count,
                                                         statistics.expired_field_count_at_reset));
  info.add_field("evicted_keys", 0);
  info.add_field("keyspace_hits", statistics.read_key_count - statistics.missing_key_count);
  info.add_field("keyspace_misses", statistics.missing_key_count);
  info.add_field("pubsub_channels", count_names(SubscriptionKind::kChannel));
  info.add_field("pubsub_patterns", count_names(SubscriptionKind::kPattern));
  info.add_field("pubsubshard_channels", count_names(SubscriptionKind::kShardChannel));
  info.add_field("tracking_total_items", port.get_tracking().get_item_count());
  info.add_field("total_error_replies", statistics.error_count);
  info.add_field("client_output_buffer_limit_disconnections",
                 statistics.buffer_limit_disconnection_count);
  info.add_field("acl_access_denied_auth", statistics.authentication_failure_count);
  info.add_field("replayed_idempotency_tokens", statistics.replayed_token_count);
  info.add_field("offloaded_requests", statistics.offloaded_request_count);
  info.add_field("stopped_requests", statistics.stopped_request_count);
}

void add_replication_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  const bool is_replica = is_shown_as_replica(session);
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
  info.add_field("connected_slaves", is_replica ? 0 : list_shown_replicas(session).size());
  info.add_field("master_repl_offset", get_commit_lsn(port));
}

void add_cpu_fields(const Session& /*session*/, InfoText& info) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto format_time = [](timeval time) {
    return fmt::format("{}.{:06}", time.tv_sec, time.tv_usec);
  };
  info.add_field("used_cpu_sys", format_time(usage.ru_stime));
  info.add_field("used_cpu_user", format_time(usage.ru_utime));
}

void add_command_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  for (const CommandSpec& spec : port.get_node().commands.get_commands()) {
    const CommandStatistics& command = port.get_statistics().commands[spec.index];
    if (command.call_count == 0 && command.rejected_count == 0) continue;
    const double microseconds = 1000 * to_milliseconds(command.total_duration);
    info.add_field(
        fmt::format("cmdstat_{}", spec.name.substr(0, spec.name.find(':'))),
        fmt::format("calls={},usec={:.0f},usec_per_call={:.2f},rejected_calls={},failed_calls={}",
                    command.call_count, microseconds,
                    microseconds / std::max<std::uint64_t>(command.call_count, 1),
                    command.rejected_count, command.failed_count));
  }
}

void add_error_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  for (const auto& [code, count] : port.get_statistics().error_counts) {
    info.add_field("errorstat_" + code, fmt::format("count={}", count));
  }
}

void add_cluster_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  info.add_field("cluster_enabled", 1);
  if (const shard::Shard* shard = port.find_shard()) {
    info.add_field("shard_id", shard->get_id());
    info.add_field("shard_epoch", shard->get_epoch());
  }
}

void add_keyspace_fields(const Session& session, InfoText& info) {
  ClientPort& port = session.get_port();
  const store::DatabaseStatistics database = get_data_statistics(port).database;
  if (database.key_count == 0) return;
  info.add_field("db0", fmt::format("keys={},expires={},avg_ttl=0,keys_with_volatile_items={}",
                                    database.key_count, database.key_with_deadline_count,
                                    database.key_with_field_deadline_count));
}

struct Section {
  std::string_view keyword;
  std::string_view title;
  void (*add_fields)(const Session&, InfoText&);
  bool is_default = true;
};

constexpr std::array kSections{
    Section{"server", "Server", add_server_fields},
    Section{"clients", "Clients", add_client_fields},
    Section{"memory", "Memory", add_memory_fields},
    Section{"persistence", "Persistence", add_persistence_fields},
    Section{"stats", "Stats", add_statistics_fields},
    Section{"replication", "Replication", add_replication_fields},
    Section{"cpu", "CPU", add_cpu_fields},
    Section{"commandstats", "Commandstats", add_command_fields, false},
    Section{"errorstats", "Errorstats", add_error_fields},
    Section{"cluster", "Cluster", add_cluster_fields},
    Section{"keyspace", "Keyspace", add_keyspace_fields},
};

void execute_info(Session& session, Arguments arguments, ReplyWriter& reply) {
  InfoText info;
  for (const Section& section : kSections) {
    const auto selects_section = [&section](std::string_view argument) {
      return is_keyword(argument, section.keyword) || is_keyword(argument, "all") ||
             is_keyword(argument, "everything") ||
             (section.is_default && is_keyword(argument, "default"));
    };
    if (arguments.size() == 1 ? section.is_default
                              : std::ranges::any_of(arguments.subspan(1), selects_section)) {
      info.add_section(section.title);
      section.add_fields(session, info);
    }
  }
  reply.write_verbatim_string(info.get_text());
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

void execute_memory_stats(Session& session, Arguments /*arguments*/, ReplyWriter& reply) {
  const ShardCopy::DataStatistics data = get_data_statistics(session.get_port());
  const std::size_t script_bytes = session.get_port().get_script_statistics().heap_bytes;
  const std::size_t dataset_bytes =
      data.memory_bytes - std::min(data.memory_bytes, data.database.token_bytes);
  reply.write_map_header(7);
  write_field(reply, "total.allocated", data.memory_bytes + script_bytes);
  write_field(reply, "lua.caches", script_bytes);
  write_field(reply, "overhead.total", data.memory_bytes + script_bytes - dataset_bytes);
  write_field(reply, "keys.count", data.database.key_count);
  write_field(reply, "keys.bytes-per-key",
              data.database.key_count == 0 ? 0 : dataset_bytes / data.database.key_count);
  write_field(reply, "dataset.bytes", dataset_bytes);
  write_field(reply, "allocator.resident", io::read_resident_bytes());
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
