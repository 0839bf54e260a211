#include "router/router_metrics.h"

namespace keelkv::router {

io::MetricSet collect_metrics(const Router& router) {
  const RouterStatistics& statistics = router.get_statistics();
  const EndpointSelector& selector = router.get_selector();
  io::MetricSet metrics;
  metrics.add_gauge("keelkv_router_clients", "Connected clients", router.get_session_count());
  metrics.add_gauge("keelkv_router_pending_requests", "Unanswered requests",
                    router.count_pending_requests());
  metrics.add_gauge("keelkv_router_buffered_bytes", "Bytes that count toward --max-memory",
                    router.get_memory_bytes());
  metrics.add_gauge("keelkv_router_has_endpoint", "1 while an endpoint carries the clients",
                    selector.find_path() != nullptr ? 1 : 0);
  metrics.add_counter("keelkv_router_connections_total", "Accepted clients",
                      statistics.connection_count);
  metrics.add_counter("keelkv_router_requests_total", "Received requests",
                      statistics.request_count);
  metrics.add_counter("keelkv_router_resent_requests_total", "Requests sent to a further endpoint",
                      statistics.resend_count);
  for (const auto& [error, count] : {std::pair("UNCERTAIN", statistics.uncertain_count),
                                     std::pair("UNAVAILABLE", statistics.unavailable_count)}) {
    metrics.add_counter("keelkv_router_failed_requests_total",
                        "Requests that the router has answered itself", count, {{"error", error}});
  }
  for (const auto& [cause, count] : {std::pair("endpoint", statistics.aborted_session_count),
                                     std::pair("memory", statistics.evicted_session_count)}) {
    metrics.add_counter("keelkv_router_disconnections_total", "Clients closed with an error", count,
                        {{"cause", cause}});
  }
  for (std::size_t index = 0; index < statistics.change_counts.size(); ++index) {
    const std::string cause(get_cause_name(static_cast<EndpointSelector::Cause>(index)));
    metrics.add_counter("keelkv_router_endpoint_changes_total", "Changes of the endpoint",
                        statistics.change_counts[index], {{"cause", cause}});
  }
  for (const auto& candidate : selector.get_candidates()) {
    if (!candidate->link || !candidate->link->is_established()) continue;
    const io::MetricSet::Labels labels{{"address", io::format_endpoint(candidate->address)},
                                       {"node", candidate->node_name},
                                       {"site", candidate->site}};
    metrics.add_gauge("keelkv_router_endpoint_active", "1 for the endpoint in use, 0 for a standby",
                      candidate.get() == selector.find_path() ? 1 : 0, labels);
    metrics.add_gauge("keelkv_router_endpoint_round_trip_seconds", "Mean time of a heartbeat",
                      to_seconds(candidate->link->get_min_round_trip_time().value_or(0s) +
                                 candidate->link->get_delay()),
                      labels);
  }
  return metrics;
}

}  // namespace keelkv::router
