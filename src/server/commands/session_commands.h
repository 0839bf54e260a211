// This file defines the rows of the command table that concern a session, a port or the cluster
// instead of keys.
#pragma once

#include <span>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/command_spec.h"
#include "commands/help.h"
#include "server/client_port.h"
#include "server/executor/session_row.h"
#include "server/executor/transaction_commands.h"

namespace keelkv::server {

using commands::ArgumentReader;
using commands::Arguments;
using commands::CommandSpec;
using commands::is_keyword;
using commands::throw_error;
using resp::ReplyWriter;

// Returns `query(ClientPort&)`. The handler of a data command may be running on another thread.
template <typename Query>
auto query_port(const commands::CommandContext& context, Query query) {
  std::invoke_result_t<Query, ClientPort&> result{};
  context.environment.use_session(
      [&](commands::Environment& session) { result = query(get_session(session).get_port()); });
  return result;
}

inline void reply_ok(Session& /*session*/, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_ok();
}

inline void reply_empty_array(Session& /*session*/, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_array_header(0);
}

// Each writes one name and value of a map.
inline void write_field(ReplyWriter& reply, std::string_view name, std::string_view value) {
  reply.write_bulk_string(name);
  reply.write_bulk_string(value);
}
inline void write_field(ReplyWriter& reply, std::string_view name, std::integral auto value) {
  reply.write_bulk_string(name);
  reply.write_integer(value);
}

// Throws unless `value` can be a field of CLIENT LIST. `subject` starts the error's text.
void validate_client_attribute(std::string_view subject, std::string_view value);

std::span<const CommandSpec> get_acl_commands();
std::span<const CommandSpec> get_administration_commands();
std::span<const CommandSpec> get_client_commands();
std::span<const CommandSpec> get_cluster_commands();
std::span<const CommandSpec> get_connection_commands();
std::span<const CommandSpec> get_diagnostic_commands();
std::span<const CommandSpec> get_info_commands();
std::span<const CommandSpec> get_pubsub_commands();
std::span<const CommandSpec> get_slot_commands();
std::span<const CommandSpec> get_tracking_commands();

std::vector<CommandSpec> collect_session_commands();

}  // namespace keelkv::server
