#include "cli/local/local_status.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/types.h"
#include "cli/cluster/status_table.h"
#include "control/endpoint_directory.h"
#include "control/site_views.h"

namespace keelkv::cli {
namespace {

Json describe_process(const ProcessStatus& process) {
  const config::NodeConfiguration& node = process.node;
  Json json = {{"name", node.name},
               {"role", config::get_role_name(node.role)},
               {"site", node.site},
               {"pid", process.pid ? Json(*process.pid) : Json()},
               {"is_paused", process.is_paused},
               {"peer_address", io::format_endpoint({node.host, node.peer_port})},
               {"metrics_address", io::format_endpoint({node.host, node.metrics_port})}};
  if (node.role == config::NodeRole::kLog) {
    json["directory"] = node.directory.string();
  } else {
    json["address"] = io::format_endpoint({node.client_host, node.client_port});
  }
  return json;
}

// Returns the addresses that the sites have once their nodes answer.
Json describe_configured_sites(const std::vector<ProcessStatus>& processes) {
  control::ClusterMap map;
  std::vector<config::NodeConfiguration> nodes;
  for (const ProcessStatus& process : processes) {
    map.apply_change(control::make_node_record(process.node));
    nodes.push_back(process.node);
  }
  Json sites = control::describe_sites(map);
  control::describe_endpoints(map, {}, nodes, sites);
  return sites;
}

Json make_unknown_shard(ShardId id) {
  return {{"id", id},
          {"epoch", 0},
          {"commit_lsn", 0},
          {"snapshot_lsn", 0},
          {"trim_lsn", 0},
          {"primary", nullptr},
          {"replicas", Json::array()},
          {"loading", Json::array()}};
}

// The other nodes take a moment to notice that a node has stopped or is paused.
void remove_inactive_copies(Json& shard, const std::set<std::string>& inactive_nodes) {
  const auto is_inactive = [&](const Json& copy) {
    return inactive_nodes.contains(copy.at("node"));
  };
  if (!shard.at("primary").is_null() && is_inactive(shard.at("primary")))
    shard["primary"] = nullptr;
  for (const char* key : {"replicas", "loading"}) {
    std::erase_if(shard.at(key).get_ref<Json::array_t&>(), is_inactive);
  }
}

auto get_recency(const Json& shard) {
  return std::tuple(shard.at("epoch").get<Epoch>(), !shard.at("primary").is_null(),
                    shard.at("replicas").size(), shard.at("commit_lsn").get<Lsn>());
}

auto get_report_quality(const Json& report) {
  const Json& cluster = report.at("cluster");
  const auto reachable_count = std::ranges::count_if(
      report.at("nodes"), [](const Json& node) { return node.at("is_reachable").get<bool>(); });
  return std::tuple(cluster.at("is_initialized").get<bool>(), reachable_count,
                    !cluster.at("controller").is_null());
}

// Returns, for each shard of `best_report`, its most recent description in any of `reports`.
Json merge_shards(const Json& best_report, const std::vector<Json>& reports,
                  const std::set<std::string>& inactive_nodes) {
  std::map<ShardId, Json> newest_shards;
  for (const Json& report : reports) {
    for (Json shard : report.at("shards")) {
      remove_inactive_copies(shard, inactive_nodes);
      Json& newest = newest_shards[shard.at("id")];
      if (newest.is_null() || get_recency(shard) > get_recency(newest)) newest = std::move(shard);
    }
  }
  Json shards = Json::array();
  for (const Json& shard : best_report.at("shards")) {
    shards.push_back(std::move(newest_shards.at(shard.at("id"))));
  }
  return shards;
}

}  // namespace

Json merge_local_status(const std::vector<ProcessStatus>& processes,
                        const std::vector<Json>& reports, std::uint32_t fallback_shard_count) {
  Json status = {{"sites", describe_configured_sites(processes)},
                 {"nodes", Json::array()},
                 {"shards", Json::array()},
                 {"cluster", nullptr}};
  std::set<std::string> inactive_nodes;
  for (const ProcessStatus& process : processes) {
    status["nodes"].push_back(describe_process(process));
    if (!process.pid || process.is_paused) inactive_nodes.insert(process.node.name);
  }
  if (reports.empty()) {
    const Json problem = {{"message", "no data node answers"},
                          {"advice", "run `keelkv local up`, `start` or `resume`"}};
    status["problems"].push_back(problem);
  } else {
    const Json& best_report = *std::ranges::max_element(reports, {}, get_report_quality);
    status["shards"] = merge_shards(best_report, reports, inactive_nodes);
    status["cluster"] = best_report.at("cluster");
    status["problems"] = best_report.at("problems");
    if (!best_report.value("sites", Json()).empty()) status["sites"] = best_report.at("sites");
  }
  if (status["shards"].empty()) {
    for (ShardId id = 0; id < fallback_shard_count; ++id) {
      status["shards"].push_back(make_unknown_shard(id));
    }
  }
  return status;
}

std::string format_local_status(const Json& status) {
  std::vector<TableRow> rows = {{"SITE", "NODE", "STATE", "PID", "ADDRESS"}};
  for (const Json& node : status.at("nodes")) {
    const bool is_running = !node.at("pid").is_null();
    const std::string running_state = node.at("is_paused") ? "paused" : "running";
    rows.push_back({node.at("site"), node.at("name"), is_running ? running_state : "stopped",
                    is_running ? node.at("pid").dump() : "-",
                    node.value("address", node.at("peer_address").get<std::string>())});
  }
  for (const Json& router : status.value("routers", Json::array())) {
    if (router.at("pid").is_null()) continue;
    rows.push_back({router.at("site"), router.at("name"),
                    router.at("is_paused") ? "paused" : "running", router.at("pid").dump(),
                    router.at("address")});
  }
  const Json& cluster = status.at("cluster");
  const bool has_shards = !cluster.is_null() && cluster.at("is_initialized");
  return fmt::format("{}\n{}{}{}", format_problems(status), format_site_table(status),
                     format_table(rows), has_shards ? "\n" + format_shard_table(status) : "");
}

}  // namespace keelkv::cli
