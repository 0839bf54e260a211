#include "cli/cluster/load_tables.h"

#include <fmt/ranges.h>

#include "cli/cluster/status_table.h"

namespace keelkv::cli {
namespace {

// Each column has a heading and the name of a field. The rate follows them.
std::string format_entries(const Json& entries,
                           std::vector<std::pair<std::string, std::string>> columns) {
  columns.emplace_back("ACCESSES/S", "accesses_per_second");
  std::vector<TableRow> rows(entries.size() + 1);
  for (const auto& [heading, field] : columns) {
    rows[0].push_back(heading);
    for (std::size_t index = 0; index < entries.size(); ++index)
      rows[index + 1].push_back(format_value(entries[index].at(field)));
  }
  return format_table(rows);
}

}  // namespace

std::string format_load_tables(const Json& report) {
  if (report.at("shards").empty()) return "No access was sampled in the last second.\n";
  const std::array tables = {
      format_entries(report.at("workers"),
                     {{"NODE", "node"}, {"WORKER", "worker"}, {"SATURATED", "is_saturated"}}),
      format_entries(report.at("shards"),
                     {{"SHARD", "id"}, {"PRIMARY", "node"}, {"WORKER", "worker"}}),
      format_entries(report.at("slots"),
                     {{"FIRST SLOT", "first"}, {"LAST SLOT", "last"}, {"SHARD", "shard"}}),
      format_entries(report.at("keys"), {{"KEY", "key"}, {"SHARD", "shard"}}),
      format_entries(report.at("users"), {{"USER", "name"}})};
  return fmt::format("{}", fmt::join(tables, "\n"));
}

}  // namespace keelkv::cli
