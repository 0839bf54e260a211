// Converts the commands of a replication stream into requests for the target.
#pragma once

#include <optional>

#include "client/cluster_client.h"
#include "resp/request_parser.h"

namespace keelkv::migration {

struct Translation {
  // Each request uses one slot.
  std::vector<client::Request> requests;
  // The command can store much more than its arguments, as ZUNIONSTORE does.
  bool has_large_result = false;
  bool changes_libraries = false;
  // The requests lack IDMP producer state that the command has stored.
  bool drops_producer_state = false;
  // Unless this is empty, only a new snapshot can reproduce the command, as for FLUSHALL.
  std::string reload_cause;
};

// `database` is Options::database, and SELECT updates `selected_database`. An error names the
// command, its key and the cause. Precondition: `arguments` is not empty.
Result<Translation> translate_command(resp::Arguments arguments,
                                      std::optional<std::uint64_t> database,
                                      std::uint64_t& selected_database);

}  // namespace keelkv::migration
