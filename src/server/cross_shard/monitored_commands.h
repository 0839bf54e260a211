// MONITOR shows the client's commands in place of the messages of a transaction across shards.
#pragma once

#include <vector>

#include "commands/command_spec.h"

namespace keelkv::server::cross_shard {

// Returns the commands of the internal request `arguments` that no other request of its attempt
// shows.
std::vector<commands::Arguments> list_monitored_commands(const commands::CommandSpec& spec,
                                                         commands::Arguments arguments);

}  // namespace keelkv::server::cross_shard
