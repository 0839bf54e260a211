#pragma once

#include <span>

#include "server/executor/command_queue.h"
#include "server/executor/idempotency_token.h"

namespace keelkv::server {

class Session;

// Parses the arguments of IDEMPOTENT. Both functions throw CommandError.
TokenRequest parse_client_token(const Session& client, commands::Arguments arguments);
// Removes the leading IDEMPOTENT from `block`, and returns its arguments.
std::optional<TokenRequest> take_token_request(std::span<const QueuedCommand>& block,
                                               const Session& client);

// Returns the rows of MULTI, EXEC, DISCARD, WATCH, UNWATCH and IDEMPOTENT. Their handlers need a
// Session as the environment.
std::span<const commands::CommandSpec> get_transaction_commands();

}  // namespace keelkv::server
