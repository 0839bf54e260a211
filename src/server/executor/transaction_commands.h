#pragma once

#include <span>

#include "commands/command_spec.h"

namespace keelkv::server {

// Returns the rows of MULTI, EXEC, DISCARD, WATCH, UNWATCH and IDEMPOTENT. Their handlers need a
// Session as the environment.
std::span<const commands::CommandSpec> get_transaction_commands();

}  // namespace keelkv::server
