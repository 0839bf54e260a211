#pragma once

#include "server/session.h"

namespace keelkv::server {

// The shard of `slot` has answered `request` with NOSCRIPT, so the next one must look for its
// script.
void forget_scripts(PortExecutor& port, Slot slot, std::string_view request);

// Returns the error if `session` executes an endpoint's block, script or request with a token, and
// the command in it would cover only this shard.
std::optional<std::string> check_nested_command(const Session& session,
                                                const commands::CommandSpec& spec,
                                                commands::Arguments arguments);

}  // namespace keelkv::server
