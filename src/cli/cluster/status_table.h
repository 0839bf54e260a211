// Renders the JSON of `KEELKV STATUS` for a terminal.
#pragma once

#include <string>
#include <vector>

#include "cli/cluster/admin_client.h"

namespace keelkv::cli {

using TableRow = std::vector<std::string>;

// Returns a string without its quotes, and "-" for null.
std::string format_value(const Json& value);

// Left-aligns the columns. The first row is the heading.
std::string format_table(const std::vector<TableRow>& rows);

// Ends with an empty line. Returns an empty string if no site has an address.
std::string format_site_table(const Json& status);
std::string format_shard_table(const Json& status);
std::string format_problems(const Json& status);

// A summary line, then problems, sites, nodes and shards.
std::string format_cluster_status(const Json& status);

}  // namespace keelkv::cli
