#include "bench/topology.h"

#include "io/peer_handshake.h"

namespace keelkv::bench {
namespace {

Result<Topology> parse_topology(const Result<resp::Reply>& reply, const io::Endpoint& server) {
  if (reply) return client::parse_slot_map(*reply, server);
  if (!reply.error().message.contains("cluster support disabled"))
    return std::unexpected(reply.error());
  return Topology{{{0, kSlotCount - 1}, {server}}};
}

// Returns the site of the node whose port range holds `endpoint`, or the client's if none does.
const std::string& find_server_site(const io::Endpoint& endpoint, const Options& options) {
  auto node = options.server_sites.upper_bound(endpoint);
  const bool is_known =
      node != options.server_sites.begin() && std::prev(node)->first.host == endpoint.host;
  return is_known ? std::prev(node)->second : options.client_site;
}

}  // namespace

client::ConnectionOptions make_connection_options(const io::Endpoint& endpoint,
                                                  const Options& options) {
  client::ConnectionOptions connection{.credentials = options.connection};
  const std::string& server_site = find_server_site(endpoint, options);
  if (options.relay && server_site != options.client_site) {
    connection.relay = options.relay;
    connection.relay_preamble =
        io::encode_relay_frame({options.client_site, server_site, endpoint});
  }
  return connection;
}

TopologyQuery::TopologyQuery(io::EventLoop& loop, const io::Endpoint& endpoint,
                             const Options& options, Callback callback)
    : connection_(loop, endpoint, make_connection_options(endpoint, options)) {
  connection_.send_command({"CLUSTER", "SLOTS"}, reply_);
  connection_.call_when_idle([this, endpoint, callback = std::move(callback)] {
    callback(parse_topology(reply_, endpoint));
  });
}

namespace {

bool names_only(const Topology& topology, const io::Endpoint& server) {
  return topology.size() == 1 && topology.front().endpoints == std::vector{server};
}

Status add_client_groups(const Options& options, std::vector<ClientGroup>& groups) {
  io::EventLoop loop;
  bool has_endpoint = false;
  std::vector<std::string> failures;
  for (const io::Endpoint& endpoint : options.seed_endpoints) {
    std::optional<Result<Topology>> answer;
    const TopologyQuery query(loop, endpoint, options,
                              [&answer](const Result<Topology>& topology) { answer = topology; });
    loop.run_until([&answer] { return answer.has_value(); },
                   MonotonicClock::now() + options.request_timeout);
    if (answer && answer->has_value()) {
      const bool is_endpoint = names_only(**answer, endpoint);
      if (!is_endpoint && options.dataset.workload == WorkloadKind::kSettlement) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--workload settlement needs endpoints, and {} is not one",
                          io::format_endpoint(endpoint));
      }
      if (is_endpoint || !has_endpoint) groups.push_back({options, **answer});
      if (!is_endpoint) return {};
      has_endpoint = true;
      continue;
    }
    failures.push_back(
        fmt::format("{}: {}", io::format_endpoint(endpoint),
                    answer ? client::get_cause(answer->error(), endpoint) : "timed out"));
  }
  if (has_endpoint) return {};
  return make_error(ErrorCode::kUnavailable, "CLUSTER SLOTS failed on {}",
                    fmt::join(failures, "; "));
}

}  // namespace

Result<std::vector<ClientGroup>> make_client_groups(const Options& options) {
  std::vector<ClientGroup> groups;
  for (const auto& [site, seeds] : options.seeds_by_site) {
    Options group_options = options;
    group_options.client_site = site;
    group_options.seed_endpoints = seeds;
    KEELKV_RETURN_IF_ERROR(add_client_groups(group_options, groups));
  }
  if (groups.empty()) KEELKV_RETURN_IF_ERROR(add_client_groups(options, groups));
  return groups;
}

}  // namespace keelkv::bench
