#pragma once

#include "server/session.h"

namespace keelkv::server {

using ShaList = absl::InlinedVector<std::string_view, 4>;

// Returns the SHAs of the scripts that the commands need.
ShaList list_shas(const CommandQueue& queue);
// Leaves those of `shas` that the shard of `slot` may lack, each once. Returns whether there is
// one.
bool remove_known_scripts(PortExecutor& port, Slot slot, ShaList& shas);
// Returns the handler for copy_scripts(). Precondition: remove_known_scripts() has returned true.
std::function<void(std::string_view sha)> make_script_recorder(PortExecutor& port, Slot slot);

// The shard of `slot` has answered `request` with NOSCRIPT, so the next one must look for its
// script.
void forget_scripts(PortExecutor& port, Slot slot, std::string_view request);

// Returns the error if `session` executes an endpoint's block, script or request with a token, and
// the command in it would cover only this shard.
std::optional<std::string> check_nested_command(const Session& session,
                                                const commands::CommandSpec& spec,
                                                commands::Arguments arguments);

}  // namespace keelkv::server
