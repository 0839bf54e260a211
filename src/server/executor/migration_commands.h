// This file implements MIGRATION, with which `keelkv import --follow` applies the writes of a Redis
// or Valkey. docs/contributors/formats/migration.md describes the subcommands and their stored
// state.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "commands/command_spec.h"
#include "store/key_name.h"

namespace keelkv::store {
class Database;
}

namespace keelkv::server {

std::span<const commands::CommandSpec> get_migration_commands();

struct ReplicatedCommand {
  // This row belongs to a table without session commands, so its index is not the server's.
  const commands::CommandSpec* spec = nullptr;
  commands::Arguments arguments;
};

// Returns the commands inside a well-formed MIGRATION APPLY or LOAD that has any, and nullopt for
// any other request. Besides their keys, the request uses only the key of
// make_migration_entry_key().
std::optional<std::vector<ReplicatedCommand>> find_replicated_commands(
    const commands::CommandSpec& spec, commands::Arguments arguments);
store::KeyName make_migration_entry_key(commands::Arguments arguments);

// Returns a problem for the status if `database` has the control entry of a whole restore.
std::string describe_restore_lock(store::Database& database);

}  // namespace keelkv::server
