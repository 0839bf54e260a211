#include "cli/cluster/status_table.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "config/quantity.h"

namespace keelkv::cli {

std::string format_value(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

namespace {

std::string format_size(const Json& value) {
  return config::format_byte_count(value.get<std::uint64_t>());
}

std::string format_replicas(const Json& shard) {
  const auto commit_lsn = shard.at("commit_lsn").get<std::uint64_t>();
  std::vector<std::string> parts;
  for (const Json& replica : shard.at("replicas")) {
    const std::uint64_t lag =
        commit_lsn - std::min(commit_lsn, replica.at("applied_lsn").get<std::uint64_t>());
    parts.push_back(fmt::format("{} ({})", format_value(replica.at("node")), lag));
  }
  for (const Json& copy : shard.at("loading")) {
    parts.push_back(fmt::format("{} (loading {}%)", format_value(copy.at("node")),
                                format_value(copy.at("percent"))));
  }
  return parts.empty() ? "-" : fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_snapshot(const Json& shard) {
  if (shard.at("is_taking_snapshot")) return "running";
  const Json& age = shard.at("snapshot_age_seconds");
  return age.is_null() ? "-" : fmt::format("{:.0f} s ago", age.get<double>());
}

TableRow make_shard_row(const Json& shard) {
  const Json& primary = shard.at("primary");
  const Json& members = shard.at("log_members");
  const auto voter_count = std::ranges::count_if(
      members, [](const Json& member) { return member.at("health") == "voting"; });
  return {format_value(shard.at("id")),
          format_value(shard.at("slot_count")),
          primary.is_null() ? "NONE" : format_value(primary.at("node")),
          primary.is_null() ? "-" : format_value(primary.at("address")),
          format_value(shard.at("epoch")),
          format_value(shard.at("commit_lsn")),
          format_value(shard.at("key_count")),
          format_size(shard.at("memory_bytes")),
          format_value(shard.at("commands_per_second")),
          fmt::format("{:.1f} ms", shard.at("commit_latency_p99_ms").get<double>()),
          format_size(shard.at("log_bytes")),
          fmt::format("{}/{}", voter_count, members.size()),
          format_snapshot(shard),
          format_replicas(shard)};
}

std::string format_node_table(const Json& status) {
  std::vector<Json> nodes = status.at("nodes");
  std::ranges::stable_sort(nodes, {},
                           [](const Json& node) { return format_value(node.at("site")); });
  std::vector<TableRow> rows = {{"SITE", "NODE", "ROLE", "STATE", "ADDRESS", "SHARDS", "PRIMARIES",
                                 "USED", "FREE", "CAPACITY", "VERSION", "SAFE TO RESTART"}};
  for (const Json& node : nodes) {
    std::string state =
        node.at("is_reachable")
            ? "up"
            : fmt::format("UNREACHABLE {:.0f} s", node.at("state_age_seconds").get<double>());
    if (node.value("is_drained", false)) state += ", drained";
    rows.push_back(
        {format_value(node.at("site")), format_value(node.at("name")),
         format_value(node.at("role")), node.at("is_leaving") ? state + ", leaving" : state,
         format_value(node.value("address", node.at("peer_address"))),
         format_value(node.at("shard_count")), format_value(node.value("primary_count", Json())),
         format_size(node.at("used_bytes")), format_size(node.at("free_bytes")),
         format_size(node.at("capacity_bytes")), format_value(node.value("version", Json())),
         node.at("is_safe_to_restart") ? "yes" : "NO"});
  }
  return format_table(rows);
}

// A node of release 0.4 reports no transactions.
std::string format_transactions(const Json& shards) {
  const auto sum_counts = [&](const char* name) {
    std::uint64_t total = 0;
    for (const Json& shard : shards)
      total += shard.value("transactions", Json::object()).value(name, std::uint64_t{0});
    return total;
  };
  if (sum_counts("lock_count") + sum_counts("lock_wait_count") + sum_counts("conflict_count") == 0)
    return {};
  return fmt::format(
      "Transactions across shards hold {} locks. The primaries have counted {} waits for a lock, "
      "and {} conflicts that were retried.\n",
      sum_counts("lock_count"), sum_counts("lock_wait_count"), sum_counts("conflict_count"));
}

std::string format_summary(const Json& status) {
  const Json& cluster = status.at("cluster");
  const Json& shards = status.at("shards");
  const auto serving_count = std::ranges::count_if(
      shards, [](const Json& shard) { return !shard.at("primary").is_null(); });
  std::string summary =
      fmt::format("Cluster {}, as seen by {}: {} of {} shards serve. Controller: {}.\n",
                  format_value(cluster.at("name")), format_value(cluster.at("reported_by")),
                  serving_count, shards.size(), format_value(cluster.at("controller")));
  if (cluster.at("is_resharding")) {
    summary += fmt::format("Resharding to {} shards: {} slots to move.\n",
                           format_value(cluster.at("target_shard_count")),
                           format_value(cluster.at("slots_to_move")));
  }
  for (const Json& hold : status.value("archive_holds", Json::array())) {
    summary += fmt::format(
        "Archive {} at {:?} holds the logs: {}.\n", format_value(hold.at("id")),
        format_value(hold.at("location")),
        hold.at("is_backup_running")
            ? "its backup is running"
            : fmt::format("NO BACKUP for {:.0f} s", hold.at("idle_seconds").get<double>()));
  }
  summary += format_transactions(shards);
  if (cluster.at("is_rebalancing")) summary += "Rebalancing is in progress.\n";
  if (cluster.at("is_initialized") &&
      cluster.value("version", 0) < cluster.value("newest_version", 0)) {
    summary += "Once every node is upgraded, run `keelkv cluster finalize-upgrade`.\n";
  }
  return summary;
}

}  // namespace

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string format_site_table(const Json& status) {
  std::vector<TableRow> rows = {
      {"CLIENTS IN SITE", "SITE ADDRESS", "CLUSTER ENDPOINTS", "STANDALONE ENDPOINTS"}};
  for (const Json& site : status.value("sites", Json::array())) {
    TableRow row = {format_value(site.at("name")), format_value(site.at("client_address"))};
    // A node of release 0.4 reports no endpoints.
    for (const char* key : {"cluster_endpoints", "standalone_endpoints"}) {
      const auto addresses = site.value(key, std::vector<std::string>());
      row.push_back(addresses.empty() ? "-" : fmt::to_string(fmt::join(addresses, ",")));
    }
    rows.push_back(std::move(row));
  }
  return rows.size() == 1 ? "" : format_table(rows) + "\n";
}

std::string format_shard_table(const Json& status) {
  std::vector<TableRow> rows = {{"SHARD", "SLOTS", "PRIMARY", "ADDRESS", "EPOCH", "COMMIT LSN",
                                 "KEYS", "MEMORY", "OPS/S", "COMMIT P99", "LOG", "VOTERS",
                                 "SNAPSHOT", "REPLICAS (LAG)"}};
  for (const Json& shard : status.at("shards")) rows.push_back(make_shard_row(shard));
  return format_table(rows);
}

std::string format_problems(const Json& status) {
  if (status.at("problems").empty()) return "No problems.\n";
  std::string text;
  for (const Json& problem : status.at("problems")) {
    text += fmt::format("PROBLEM  {}\n  Action: {}\n", format_value(problem.at("message")),
                        format_value(problem.at("advice")));
  }
  return text;
}

std::string format_cluster_status(const Json& status) {
  return fmt::format("{}{}\n{}{}\n{}", format_summary(status), format_problems(status),
                     format_site_table(status), format_node_table(status),
                     format_shard_table(status));
}

}  // namespace keelkv::cli
