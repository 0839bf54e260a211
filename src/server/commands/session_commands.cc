#include "server/commands/session_commands.h"

#include "server/cross_shard/home_commands.h"
#include "server/cross_shard/participant_commands.h"
#include "server/executor/migration_commands.h"

namespace keelkv::server {

std::vector<CommandSpec> collect_session_commands() {
  std::vector<CommandSpec> commands;
  for (const std::span<const CommandSpec> family :
       {get_acl_commands(), get_administration_commands(), get_client_commands(),
        get_cluster_commands(), get_connection_commands(), get_diagnostic_commands(),
        get_info_commands(), get_migration_commands(), get_pubsub_commands(), get_slot_commands(),
        get_tracking_commands(), get_transaction_commands(), cross_shard::get_home_commands(),
        cross_shard::get_participant_commands()}) {
    commands.insert(commands.end(), family.begin(), family.end());
  }
  return commands;
}

}  // namespace keelkv::server
