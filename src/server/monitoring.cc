#include "server/monitoring.h"

#include <mutex>

#include "base/audit_log.h"
#include "base/release.h"
#include "control/cluster_view.h"
#include "io/process_memory.h"
#include "io/prometheus.h"
#include "io/tls.h"
#include "server/client_port.h"
#include "server/endpoint/endpoint_streams.h"
#include "server/local_reads/local_reads.h"

namespace keelkv::server {
namespace {

using io::HttpServer;
using io::MetricSet;

// Holds what the workers add up for one scrape. Totals by command and error are per node, because a
// series for each shard would multiply their number by up to 512.
struct Scrape {
  std::mutex mutex;
  MetricSet metrics;
  Histogram commit_latency;
  Histogram iteration_durations;
  StageHistograms stage_durations;
  std::vector<CommandStatistics> commands;
  std::map<std::string, std::uint64_t> error_counts;
  PortStatistics totals;
  GatewayStatistics gateway_totals;
  LocalReadStatistics local_read_totals;
  std::uint64_t dropped_message_count = 0;
};

void add_transaction_metrics(const control::TransactionStatus& status,
                             const MetricSet::Labels& labels, MetricSet& metrics) {
  metrics.add_gauge("keelkv_shard_locks", "Prepared parts of transactions across shards.",
                    status.lock_count, labels);
  metrics.add_gauge("keelkv_shard_decisions", "Committed transactions with unconfirmed parts.",
                    status.decision_count, labels);
  metrics.add_gauge("keelkv_shard_oldest_transaction_seconds", "Age of the oldest of both.",
                    to_seconds(std::max(status.oldest_lock_age, status.oldest_decision_age)),
                    labels);
  metrics.add_counter("keelkv_shard_lock_waits_total", "Requests that have waited for a lock.",
                      status.lock_wait_count, labels);
  metrics.add_counter("keelkv_shard_lock_conflicts_total",
                      "Attempts that have met the lock of an older transaction.",
                      status.conflict_count, labels);
}

void add_copy_metrics(ClientPort& port, MetricSet& metrics) {
  const control::CopyStatus status = port.get_copy().get_status();
  shard::Shard& shard = *port.find_shard();
  const log::LogSession& log_session = shard.get_log_session();
  const Lsn known_commit_lsn = log_session.get_status().known_commit_lsn;
  const MetricSet::Labels labels = {{"shard", fmt::to_string(status.shard_id)}};
  const auto add_gauge = [&](std::string_view name, std::string_view help, double value) {
    metrics.add_gauge(name, help, value, labels);
  };
  add_gauge("keelkv_shard_primary", "1 if this copy is the primary.",
            status.role == control::CopyRole::kPrimary);
  add_gauge("keelkv_shard_loading", "1 while this copy loads a snapshot or replays the log.",
            status.role == control::CopyRole::kLoading);
  add_gauge("keelkv_shard_problem", "1 if `cluster status` shows a problem of this copy.",
            !status.problem.empty());
  add_gauge("keelkv_shard_commit_loss", "1 if the log nodes lack a write that has committed.",
            status.commit_loss != log::CommitLoss{});
  add_gauge("keelkv_shard_epoch", "Highest epoch that this copy knows.", status.epoch);
  add_gauge("keelkv_shard_commit_lsn", "Last committed record in this copy.", status.commit_lsn);
  add_gauge("keelkv_shard_lag_records", "Committed records that this copy has not applied.",
            known_commit_lsn - std::min(known_commit_lsn, status.commit_lsn));
  add_gauge("keelkv_shard_backlog_bytes", "Uncommitted records.", log_session.get_backlog_bytes());
  add_gauge("keelkv_shard_voting_log_members", "Log members that count toward a quorum.",
            control::count_voting_members(status));
  add_gauge("keelkv_shard_log_member_lag_records", "Records that the slowest voting member lacks.",
            control::get_max_member_lag(status));
  add_gauge("keelkv_shard_log_bytes", "Size of the untrimmed log.", status.log_bytes);
  add_gauge("keelkv_shard_snapshot_timestamp_seconds", "Time of the newest snapshot, or 0.",
            status.snapshot_time / 1000.0);
  add_gauge("keelkv_shard_keys", "Keys.", status.key_count);
  add_gauge("keelkv_shard_memory_bytes", "Memory of this copy's data.", status.memory_bytes);
  const store::DatabaseStatistics data = port.get_copy().get_committed_statistics().database;
  add_gauge("keelkv_shard_tokens", "Idempotency tokens.", data.token_count);
  add_gauge("keelkv_shard_token_bytes", "Memory of the idempotency tokens.", data.token_bytes);
  add_gauge("keelkv_shard_compressed_keys", "Keys whose values are compressed.",
            data.compressed_key_count);
  add_gauge("keelkv_shard_compressed_bytes", "Memory of the compressed keys.",
            data.compressed_bytes);
  add_gauge("keelkv_shard_compressed_logical_bytes", "Size of their values before compression.",
            data.compressed_logical_bytes);
  add_gauge("keelkv_shard_commit_p99_seconds", "99th percentile of the commit wait, over 5 s.",
            to_seconds(status.commit_latency_p99));
  add_gauge("keelkv_shard_connections", "Client connections.", port.get_connections().size());
  for (const auto& [node, offset_ms] :
       log::measure_clock_offsets(log_session, shard.get_options().node_name)) {
    metrics.add_gauge(
        "keelkv_clock_offset_seconds", "How far a node's clock is ahead of the shard's time.",
        to_seconds(offset_ms * 1ms), {{"shard", fmt::to_string(status.shard_id)}, {"clock", node}});
  }
  add_transaction_metrics(status.transactions, labels, metrics);
  metrics.add_counter("keelkv_shard_commands_total", "Executed commands.", status.command_count,
                      labels);
}

template <typename Statistics>
struct Counter {
  std::string_view name;
  std::string_view help;
  std::uint64_t Statistics::* member;
};
using PortCounter = Counter<PortStatistics>;
using EndpointCounter = Counter<EndpointStatistics>;
using GatewayCounter = Counter<GatewayStatistics>;
using LocalReadCounter = Counter<LocalReadStatistics>;

constexpr std::array kEndpointCounters{
    EndpointCounter{"keelkv_endpoint_requests_total",
                    "Requests that endpoints have sent to shards.",
                    &EndpointStatistics::request_count},
    EndpointCounter{"keelkv_endpoint_transactions_total", "Requests with keys of several slots.",
                    &EndpointStatistics::transaction_count},
    EndpointCounter{"keelkv_endpoint_transaction_retries_total",
                    "Attempts of such requests after the first.",
                    &EndpointStatistics::transaction_retry_count},
    EndpointCounter{"keelkv_endpoint_streams_total", "Streams that endpoints have used.",
                    &EndpointStatistics::stream_count},
    EndpointCounter{"keelkv_endpoint_resent_requests_total",
                    "Requests that endpoints have sent again after an interruption.",
                    &EndpointStatistics::resent_request_count},
    EndpointCounter{"keelkv_endpoint_failed_requests_total",
                    "Requests to which no shard has replied in time.",
                    &EndpointStatistics::failed_request_count},
};

constexpr std::array kGatewayCounters{
    GatewayCounter{"keelkv_gateway_requests_total", "Requests forwarded for clients of site ports.",
                   &GatewayStatistics::request_count},
    GatewayCounter{"keelkv_gateway_streams_total", "Streams opened to primaries.",
                   &GatewayStatistics::stream_count},
    GatewayCounter{"keelkv_gateway_early_replies_total",
                   "Replies released before the primary reported their commit.",
                   &GatewayStatistics::early_reply_count},
    GatewayCounter{"keelkv_gateway_recovered_replies_total",
                   "Replies taken from the log after an interruption.",
                   &GatewayStatistics::recovered_reply_count},
    GatewayCounter{"keelkv_gateway_resent_requests_total",
                   "Requests sent again after an interruption.",
                   &GatewayStatistics::resent_request_count},
    GatewayCounter{"keelkv_gateway_failed_requests_total",
                   "Forwarded requests that an interruption ended with an error.",
                   &GatewayStatistics::failed_request_count},
};

constexpr std::array kLocalReadCounters{
    LocalReadCounter{"keelkv_local_reads_total", "Linearizable reads that a replica has answered.",
                     &LocalReadStatistics::local_count},
    LocalReadCounter{"keelkv_local_reads_without_promise_total",
                     "Reads forwarded because the replica had no promise.",
                     &LocalReadStatistics::no_promise_count},
    LocalReadCounter{"keelkv_local_reads_marked_total",
                     "Reads forwarded because a key had a write in flight.",
                     &LocalReadStatistics::marked_count},
    LocalReadCounter{"keelkv_local_reads_announced_total",
                     "Reads forwarded because a write of their slot was on its way to the primary.",
                     &LocalReadStatistics::announced_count},
    LocalReadCounter{"keelkv_local_reads_unconfirmed_total",
                     "Reads forwarded because their promise was not confirmed in time.",
                     &LocalReadStatistics::unconfirmed_count},
    LocalReadCounter{
        "keelkv_local_reads_unsupported_total",
        "Reads forwarded for a near deadline, a lock, an error, a limit or their user.",
        &LocalReadStatistics::unsupported_count},
    LocalReadCounter{"keelkv_local_read_delayed_writes_total",
                     "Durable writes of endpoints whose early reply has waited for a replica.",
                     &LocalReadStatistics::delayed_write_count},
    LocalReadCounter{"keelkv_local_read_marked_records_total",
                     "Records of which primaries have told replicas in advance.",
                     &LocalReadStatistics::marked_record_count},
    LocalReadCounter{"keelkv_local_read_late_acknowledgements_total",
                     "Acknowledgements of replicas that have delayed a commit by over 0.5 ms.",
                     &LocalReadStatistics::late_acknowledgement_count},
    LocalReadCounter{"keelkv_local_read_commit_delay_microseconds_total",
                     "Time for which commits have waited for such acknowledgements.",
                     &LocalReadStatistics::commit_delay_us},
    LocalReadCounter{"keelkv_local_read_dismissals_total",
                     "Replicas that have lost their promises for delaying writes.",
                     &LocalReadStatistics::dismissed_holder_count},
};

constexpr std::array kPortCounters{
    PortCounter{"keelkv_input_bytes_total", "Bytes received from clients.",
                &PortStatistics::input_bytes},
    PortCounter{"keelkv_output_bytes_total", "Bytes sent to clients.",
                &PortStatistics::output_bytes},
    PortCounter{"keelkv_connections_accepted_total", "Accepted client connections.",
                &PortStatistics::accepted_connection_count},
    PortCounter{"keelkv_connections_rejected_total", "Connections refused at max_clients.",
                &PortStatistics::rejected_connection_count},
    PortCounter{"keelkv_buffer_limit_disconnections_total", "Clients closed at a buffer limit.",
                &PortStatistics::buffer_limit_disconnection_count},
    PortCounter{"keelkv_authentication_failures_total", "Failed AUTH and HELLO commands.",
                &PortStatistics::authentication_failure_count},
    PortCounter{"keelkv_replayed_tokens_total", "Requests answered from an idempotency token.",
                &PortStatistics::replayed_token_count},
};

void add_port_totals(const PortStatistics& statistics, Scrape& scrape) {
  for (const PortCounter& counter : kPortCounters) {
    scrape.totals.*counter.member += statistics.*counter.member;
  }
  for (const auto& [code, count] : statistics.error_counts) scrape.error_counts[code] += count;
  for (std::size_t index = 0; index < statistics.commands.size(); ++index) {
    scrape.commands[index].call_count += statistics.commands[index].call_count;
    scrape.commands[index].total_duration += statistics.commands[index].total_duration;
  }
}

void add_phase_metrics(Worker& worker, MetricSet& metrics) {
  const io::LoopStatistics& statistics = worker.get_loop().get_statistics();
  for (const auto& [phase, duration] : {std::pair("receive", statistics.receive_duration),
                                        std::pair("execute", statistics.execute_duration),
                                        std::pair("send", statistics.send_duration),
                                        std::pair("background", statistics.background_duration)}) {
    metrics.add_counter("keelkv_worker_busy_seconds_total", "Time that a worker spent in a phase.",
                        to_seconds(duration),
                        {{"worker", fmt::to_string(worker.get_index())}, {"phase", phase}});
  }
}

void add_endpoint_metrics(ClientPort& port, MetricSet& metrics) {
  MetricSet::Labels labels = {{"kind", std::string(get_endpoint_name(port.get_endpoint_kind()))}};
  if (port.get_worker().get_index() == 0) {
    metrics.add_gauge("keelkv_endpoint_ready", "Whether a load balancer should use the endpoint.",
                      port.describe_endpoint_problem().empty() ? 1 : 0, labels);
  }
  labels.emplace_back("worker", fmt::to_string(port.get_worker().get_index()));
  metrics.add_gauge("keelkv_endpoint_connections", "Clients of an endpoint.",
                    port.get_connections().size(), labels);
  metrics.add_counter("keelkv_endpoint_moved_connections_total",
                      "Connections that a worker has passed to a less busy one.",
                      port.get_mover().get_moved_count(), labels);
  metrics.add_counter("keelkv_endpoint_input_bytes_total", "Requests that an endpoint received.",
                      port.get_statistics().input_bytes, labels);
}

void scrape_worker(Worker& worker, Scrape& scrape) {
  MetricSet metrics;
  add_phase_metrics(worker, metrics);
  metrics.add_counter("keelkv_worker_idle_seconds_total", "Time that a worker waited for events.",
                      to_seconds(worker.get_loop().get_idle_duration()),
                      {{"worker", fmt::to_string(worker.get_index())}});
  metrics.add_gauge("keelkv_worker_lent_connections", "Sockets that other workers serve for it.",
                    worker.get_exchange().get_lent_count(),
                    {{"worker", fmt::to_string(worker.get_index())}});
  for (const EndpointCounter& counter : kEndpointCounters) {
    metrics.add_counter(counter.name, counter.help,
                        worker.get_endpoint_streams().get_statistics().*counter.member,
                        {{"worker", fmt::to_string(worker.get_index())}});
  }
  for (const auto& [index, port] : worker.get_ports()) {
    if (port->find_copy() != nullptr) add_copy_metrics(*port, metrics);
    if (port->is_endpoint()) add_endpoint_metrics(*port, metrics);
  }
  const std::lock_guard lock(scrape.mutex);
  scrape.metrics.merge(metrics);
  scrape.commit_latency.merge(worker.get_commit_latency());
  scrape.iteration_durations.merge(worker.get_loop().get_iteration_durations());
  scrape.stage_durations.merge_from(worker.get_scheduler().get_tracer().get_histograms());
  scrape.dropped_message_count += worker.get_dropped_message_count();
  for (const auto& [index, port] : worker.get_ports()) {
    add_port_totals(port->get_statistics(), scrape);
    for (const GatewayCounter& counter : kGatewayCounters) {
      scrape.gateway_totals.*counter.member += port->get_gateway().get_statistics().*counter.member;
    }
    const LocalReadStatistics& local_reads = port->get_local_reads().get_statistics();
    for (const LocalReadCounter& counter : kLocalReadCounters)
      scrape.local_read_totals.*counter.member += local_reads.*counter.member;
  }
  if (worker.get_index() == 0) {
    scrape.metrics.add_gauge("keelkv_memory_limit_bytes", "Writes are refused at this size.",
                             worker.get_settings().max_memory_bytes);
    scrape.metrics.add_gauge("keelkv_cluster_shards", "Shards in this node's cluster map.",
                             worker.get_state().topology->shards.size());
  }
}

void add_node_metrics(const NodeContext& node, Scrape& scrape) {
  MetricSet& metrics = scrape.metrics;
  metrics.add_gauge("keelkv_node_info", "Identity of this data node.", 1,
                    {{"node", node.self.name},
                     {"site", node.self.site},
                     {"version", std::string(get_release())}});
  metrics.add_gauge("keelkv_memory_bytes", "Memory of the data of all copies.", node.data_bytes);
  metrics.add_gauge("process_resident_memory_bytes", "Resident set size.",
                    io::read_resident_bytes());
  metrics.add_gauge("keelkv_resident_memory_limit_bytes",
                    "Growth is refused at this resident size.", node.self.max_memory_bytes);
  metrics.add_gauge("keelkv_used_memory_bytes", "Memory that counts toward max_memory.",
                    node.memory_budget.get_used_bytes());
  metrics.add_gauge("keelkv_reserved_memory_bytes", "Memory of client buffers and large commands.",
                    node.memory_budget.get_reserved_bytes());
  metrics.add_counter("keelkv_reservation_refusals_total",
                      "Large commands and client buffers that were refused memory or log space.",
                      node.memory_budget.get_refusal_count());
  metrics.add_gauge("keelkv_fragmented_bytes", "Free memory between the allocations of the data.",
                    node.fragmented_bytes);
  metrics.add_gauge("keelkv_defragmenting_workers", "Workers that are defragmenting their copies.",
                    node.defragmenting_worker_count);
  metrics.add_counter("keelkv_defragmented_bytes_total", "Data that defragmentation has moved.",
                      node.defragmented_bytes);
  metrics.add_gauge("keelkv_connections", "Client connections.", node.client_count);
  metrics.add_gauge("keelkv_connections_limit", "The setting max_clients.",
                    node.configuration.server.max_clients);
  metrics.add_latency_histogram("keelkv_commit_seconds", "Sampled wait from execution to commit.",
                                scrape.commit_latency);
  metrics.add_latency_histogram("keelkv_worker_iteration_seconds",
                                "Duration of a worker's iteration.", scrape.iteration_durations);
  scrape.stage_durations.add_metrics(metrics, node.self.site);
  metrics.add_counter("keelkv_audit_omitted_lines_total",
                      "Audit lines that a rate limit has omitted.", get_omitted_audit_line_count());
  metrics.add_counter("keelkv_dropped_messages_total",
                      "Pub/Sub messages dropped by a lagging worker.",
                      scrape.dropped_message_count);
  for (const GatewayCounter& counter : kGatewayCounters) {
    metrics.add_counter(counter.name, counter.help, scrape.gateway_totals.*counter.member);
  }
  for (const LocalReadCounter& counter : kLocalReadCounters)
    metrics.add_counter(counter.name, counter.help, scrape.local_read_totals.*counter.member);
  for (const PortCounter& counter : kPortCounters) {
    metrics.add_counter(counter.name, counter.help, scrape.totals.*counter.member);
  }
  io::add_certificate_metric(
      metrics, io::get_earliest_expiry_time({node.client_tls.get(), node.peer_context.tls.get()}));
  // Prometheus sees no increase in a series that begins with its first errors.
  for (const char* code :
       {"CLUSTERDOWN", "ERR", "MOVED", "NOAUTH", "NOPERM", "OOM", "UNAVAILABLE", "UNCERTAIN"}) {
    scrape.error_counts.try_emplace(code);
  }
  for (const auto& [code, count] : scrape.error_counts) {
    metrics.add_counter("keelkv_errors_total", "Error replies.", count, {{"code", code}});
  }
  for (const commands::CommandSpec& spec : node.commands.get_commands()) {
    const CommandStatistics& command = scrape.commands[spec.index];
    if (command.call_count == 0) continue;
    const MetricSet::Labels labels = {{"command", std::string(spec.name)}};
    metrics.add_counter("keelkv_commands_total", "Executed commands.", command.call_count, labels);
    metrics.add_counter("keelkv_command_seconds_total", "Execution time, without the commit wait.",
                        to_seconds(command.total_duration), labels);
  }
}

// The text is rendered on `loop`, to keep that work away from the workers.
void serve_metrics(io::EventLoop& loop, NodeContext& node, const HttpServer::Responder& respond) {
  const auto scrape = std::make_shared<Scrape>();
  scrape->commands.resize(node.commands.get_commands().size());
  const auto render = [&node, scrape, respond] {
    add_node_metrics(node, *scrape);
    respond({.body = scrape->metrics.render_text(),
             .content_type = std::string(io::kPrometheusContentType)});
  };
  // No other thread uses `scrape` between the last worker and `render`.
  const auto finish = [scrape, mailbox = loop.get_mailbox(), render](const MetricSet& metrics) {
    scrape->metrics.merge(metrics);
    mailbox->post(render);
  };
  run_on_workers(
      node, [scrape](Worker& worker) { scrape_worker(worker, *scrape); },
      [&node, finish] { node.control_plane->collect_metrics(finish); });
}

void serve_health(const NodeContext& node, const HttpServer::Responder& respond) {
  const MonotonicTime limit = MonotonicClock::now() - node.configuration.log.worker_stall_timeout;
  for (Worker* worker : node.workers) {
    if (worker->get_loop().get_busy_since() >= limit) continue;
    respond({.status_code = 503, .body = fmt::format("worker {} is stuck\n", worker->get_index())});
    return;
  }
  respond({.body = "ok\n"});
}

std::string describe_readiness_problems(const Worker& worker) {
  if (!worker.get_state().topology->is_initialized) {
    return worker.get_index() == 0 ? "the cluster map has not been read\n" : "";
  }
  if (!worker.get_state().topology->is_member) {
    return worker.get_index() == 0 ? "this node is not in the cluster map with its address\n" : "";
  }
  std::string problems;
  if (worker.get_index() == 0 && worker.get_state().topology->responds_slowly) {
    problems = "this node responds much more slowly than other data nodes\n";
  }
  for (const auto& [index, port] : worker.get_ports()) {
    if (port->is_endpoint()) continue;
    if (!port->get_listener_problem().empty()) problems += port->get_listener_problem() + '\n';
    if (port->find_copy() != nullptr && port->get_role() == shard::Role::kLoading) {
      problems += fmt::format("shard {} is loading\n", port->find_shard()->get_id());
    } else if (port->find_copy() != nullptr &&
               !port->find_shard()->get_log_session().get_status().has_live_leader) {
      problems += fmt::format("shard {} has no primary\n", port->find_shard()->get_id());
    }
  }
  return problems;
}

// One shard's outage affects all endpoints alike, so it is no reason to avoid this node's.
std::string describe_endpoint_problems(const Worker& worker) {
  if (worker.get_index() > 0) return {};
  for (const EndpointKind kind : kEndpointKinds) {
    const std::string problem = get_endpoint_port(worker, kind).describe_endpoint_problem();
    if (!problem.empty()) return problem + '\n';
  }
  return {};
}

void serve_readiness(NodeContext& node, std::string (*describe_problems)(const Worker&),
                     const HttpServer::Responder& respond) {
  const auto problems = std::make_shared<std::vector<std::string>>(node.workers.size());
  run_on_workers(
      node,
      [problems, describe_problems](Worker& worker) {
        (*problems)[worker.get_index()] = describe_problems(worker);
      },
      [problems, respond] {
        std::string text = fmt::to_string(fmt::join(*problems, ""));
        respond(text.empty() ? io::HttpResponse{.body = "ready\n"}
                             : io::HttpResponse{.status_code = 503, .body = std::move(text)});
      });
}

}  // namespace

Result<std::unique_ptr<HttpServer>> open_monitoring_server(io::EventLoop& loop, NodeContext& node) {
  if (node.self.metrics_port == 0) return nullptr;
  return HttpServer::open(
      loop, {node.self.bind_host, node.self.metrics_port},
      {{"/metrics", std::bind_front(serve_metrics, std::ref(loop), std::ref(node))},
       {"/health", std::bind_front(serve_health, std::cref(node))},
       {"/ready", std::bind_front(serve_readiness, std::ref(node), describe_readiness_problems)},
       {"/ready/endpoints",
        std::bind_front(serve_readiness, std::ref(node), describe_endpoint_problems)}});
}

}  // namespace keelkv::server
