// The handlers of PREPARE, RELEASE, READ and VALIDATE. See docs/contributors/formats/locks.md.
#pragma once

#include <span>

#include "commands/command_spec.h"

namespace keelkv::server::cross_shard {

std::span<const commands::CommandSpec> get_participant_commands();

// RELEASE decides by itself whether it leaves the worker, because no limit may refuse it.
bool is_release_command(const commands::CommandSpec& spec);

}  // namespace keelkv::server::cross_shard
