#pragma once

#include "commands/command_context.h"

namespace keelkv::server::cross_shard {

// This is the handler of KEELKV AWAIT. See await_messages.h.
void execute_await(commands::CommandContext& context);

}  // namespace keelkv::server::cross_shard
