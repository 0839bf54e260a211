#pragma once

#include <span>

#include "commands/command_spec.h"

namespace keelkv::server::cross_shard {

// Returns the rows of KEELKV AWAIT, EXECUTE, RESOLVE and FORGET.
std::span<const commands::CommandSpec> get_home_commands();

}  // namespace keelkv::server::cross_shard
