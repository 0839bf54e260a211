#pragma once

#include "commands/command_context.h"

namespace keelkv::server::cross_shard {

// This is the handler of KEELKV EXECUTE, whose record is the commit point of a transaction across
// shards. Precondition: the environment of `context` is a RequestEnvironment.
void execute_on_home(commands::CommandContext& context);

}  // namespace keelkv::server::cross_shard
