#include "server/commands/info_report.h"

#include <sys/resource.h>

#include <boost/pfr/core.hpp>

#include "io/process_memory.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

template <typename Figures>
void add_figures(Figures& total, const Figures& part) {
  [&]<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    ((boost::pfr::get<kIndexes>(total) += boost::pfr::get<kIndexes>(part)), ...);
  }(std::make_index_sequence<boost::pfr::tuple_size_v<Figures>>());
}

PortFigures measure_port(ClientPort& port, bool is_detailed) {
  const PortStatistics& statistics = port.get_statistics();
  const BlockingRegistry& blocked_commands = port.get_blocked_commands();
  const auto count_names = [&port](SubscriptionKind kind) {
    return port.get_subscriptions().get_subscribers(kind).size();
  };
  return {.connection_count = port.get_connections().size(),
          .blocked_count = blocked_commands.get_command_count() + port.count_paused_clients(),
          .secondary_blocked_count = blocked_commands.get_secondary_count(),
          .tracker_count = port.get_tracking().get_tracker_count(),
          .subscriber_count = port.get_subscriptions().get_subscriber_count(),
          .accepted_connection_count = statistics.accepted_connection_count,
          .rejected_connection_count = statistics.rejected_connection_count,
          .command_count = statistics.command_count,
          .commands_per_second = port.get_commands_per_second(),
          .input_bytes = statistics.input_bytes,
          .output_bytes = statistics.output_bytes,
          .hit_count = statistics.read_key_count - statistics.missing_key_count,
          .miss_count = statistics.missing_key_count,
          .channel_count = count_names(SubscriptionKind::kChannel),
          .pattern_count = count_names(SubscriptionKind::kPattern),
          .shard_channel_count = count_names(SubscriptionKind::kShardChannel),
          .tracked_item_count = port.get_tracking().get_item_count(),
          .error_count = statistics.error_count,
          .buffer_limit_disconnection_count = statistics.buffer_limit_disconnection_count,
          .authentication_failure_count = statistics.authentication_failure_count,
          .replayed_token_count = statistics.replayed_token_count,
          .offloaded_request_count = statistics.offloaded_request_count,
          .stopped_request_count = statistics.stopped_request_count,
          .blocking_key_count = is_detailed ? blocked_commands.count_keys() : 0,
          .group_blocking_key_count =
              is_detailed ? blocked_commands.count_keys(BlockingRegistry::Kind::kStreamGroup) : 0,
          .watched_key_count = is_detailed ? port.get_watches().count_keys() : 0};
}

// Precondition: the port has a copy.
CopyFigures measure_copy(ClientPort& port) {
  const auto& [data, memory_bytes] = port.get_copy().get_committed_statistics();
  const PortStatistics& statistics = port.get_statistics();
  const auto count_since = [](std::uint64_t count, std::uint64_t count_at_reset) {
    return count - std::min(count, count_at_reset);
  };
  return {.is_primary = port.get_role() == shard::Role::kPrimary,
          .commit_lsn = port.find_shard()->get_commit_lsn(),
          .memory_bytes = memory_bytes,
          .compressed_key_count = data.compressed_key_count,
          .compressed_bytes = data.compressed_bytes,
          .compressed_logical_bytes = data.compressed_logical_bytes,
          .decompression_count = data.decompression_count,
          .token_count = data.token_count,
          .token_bytes = data.token_bytes,
          .script_bytes = port.get_script_statistics().heap_bytes,
          .script_count = port.get_script_statistics().script_count,
          .pending_free_count = data.pending_free_count,
          .expired_key_count =
              count_since(data.expired_key_count, statistics.expired_key_count_at_reset),
          .expired_field_count =
              count_since(data.expired_field_count, statistics.expired_field_count_at_reset),
          .key_count = data.key_count,
          .key_with_deadline_count = data.key_with_deadline_count,
          .key_with_field_deadline_count = data.key_with_field_deadline_count};
}

void keep_recent_copy(CopyFigures& kept, const CopyFigures& copy) {
  if (std::pair(copy.is_primary, copy.commit_lsn) >= std::pair(kept.is_primary, kept.commit_lsn))
    kept = copy;
}

std::uint64_t to_microseconds(timeval time) { return (time.tv_sec * 1'000'000) + time.tv_usec; }

}  // namespace

void InfoReport::add_port(ClientPort& port, bool is_detailed) {
  add_figures(ports, measure_port(port, is_detailed));
  if (port.find_copy() != nullptr)
    keep_recent_copy(copies[port.find_shard()->get_id()], measure_copy(port));
  for (const auto& [code, count] : port.get_statistics().error_counts) error_counts[code] += count;
  if (!is_detailed) return;
  for (const commands::CommandSpec& spec : port.get_node().commands.get_commands()) {
    const CommandStatistics& command = port.get_statistics().commands[spec.index];
    if (command.call_count == 0 && command.rejected_count == 0) continue;
    add_figures(commands[std::string(spec.name)],
                {command.call_count, static_cast<std::uint64_t>(command.total_duration / 1ns),
                 command.rejected_count, command.failed_count});
  }
}

void InfoReport::add_node(const ClientPort& port) {
  const NodeContext& node = port.get_node();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  add_figures(nodes, {.node_count = 1,
                      .max_client_count = node.configuration.server.max_clients,
                      .max_memory_bytes = port.get_settings().max_memory_bytes,
                      .resident_bytes = io::read_resident_bytes(),
                      .fragmented_bytes = node.fragmented_bytes,
                      .defragmenting_worker_count = node.defragmenting_worker_count,
                      .system_microseconds = to_microseconds(usage.ru_stime),
                      .user_microseconds = to_microseconds(usage.ru_utime)});
  sites.insert(node.self.site);
}

void InfoReport::add_report(const InfoReport& other) {
  add_figures(ports, other.ports);
  add_figures(nodes, other.nodes);
  for (const auto& [shard_id, copy] : other.copies) keep_recent_copy(copies[shard_id], copy);
  for (const auto& [name, command] : other.commands) add_figures(commands[name], command);
  for (const auto& [code, count] : other.error_counts) error_counts[code] += count;
  sites.insert(other.sites.begin(), other.sites.end());
}

CopyFigures InfoReport::sum_copies() const {
  CopyFigures total;
  for (const auto& [shard_id, copy] : copies) add_figures(total, copy);
  return total;
}

}  // namespace keelkv::server
