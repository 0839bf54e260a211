#pragma once

#include <string>

#include "cli/cluster/admin_client.h"

namespace keelkv::cli {

// Renders the JSON of `KEELKV TOP` for a terminal.
std::string format_load_tables(const Json& report);

}  // namespace keelkv::cli
