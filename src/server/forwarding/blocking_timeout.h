#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "commands/command_table.h"

namespace keelkv::server {

// Returns `command_bytes`, which encode one blocking command, with `elapsed_time` subtracted from
// its timeout. At least 1 ms remains, because 0 means no timeout. Returns nullopt if the command
// has no timeout, or one that is invalid at `now_ms`.
std::optional<std::string> reduce_blocking_timeout(const commands::CommandTable& table,
                                                   std::string_view command_bytes,
                                                   std::chrono::milliseconds elapsed_time,
                                                   std::int64_t now_ms);

}  // namespace keelkv::server
