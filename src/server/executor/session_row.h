// Builds the rows of the command table whose handlers take a client instead of a transaction.
#pragma once

#include <stdexcept>
#include <type_traits>

#include "commands/command_spec.h"

namespace keelkv::server {

// These are the bits of CommandSpec::flags that only the server's own rows use.
//
// The command executes at once between MULTI and EXEC.
inline constexpr std::uint32_t kNotQueued = 1U << 24;
// The command is allowed on a RESP2 connection that has subscriptions.
inline constexpr std::uint32_t kAllowSubscribed = 1U << 25;
// The command replies also after CLIENT REPLY OFF.
inline constexpr std::uint32_t kIgnoresReplyMode = 1U << 26;
// The command executes the queued commands, and rejecting it discards them.
inline constexpr std::uint32_t kExecutesQueue = 1U << 27;
// The command names an idempotency token.
inline constexpr std::uint32_t kHasToken = 1U << 28;

// The command is served whatever the role of the port's copy.
inline constexpr std::uint32_t kAnyRole = commands::kAllowLoading | commands::kAllowStale;
// The handler suspends its request, so it cannot be part of a transaction or a script.
inline constexpr std::uint32_t kSuspends = commands::kNoMulti | commands::kNoScript;

class ClientConnection;
class Session;

// `environment` is the argument of a session handler, or of the action of use_session().
Session& get_session(commands::Environment& environment);
// Throws CommandError for a forwarded client.
ClientConnection& get_connection(commands::Environment& environment);

// `kHandler` takes a Session or a ClientConnection, the arguments and the reply. A gateway forwards
// each command of a block that lacks kNoScript, so only one with that flag can need the connection.
template <auto kHandler>
constexpr commands::CommandSpec make_session_row(std::string_view name, int arity,
                                                 std::uint32_t flags, std::uint32_t categories,
                                                 std::string_view syntax = {},
                                                 commands::KeySpec keys = commands::kNoKeys) {
  constexpr bool kTakesSession =
      std::is_invocable_v<decltype(kHandler), Session&, commands::Arguments, resp::ReplyWriter&>;
  const auto handler = [](commands::Environment& environment, commands::Arguments arguments,
                          resp::ReplyWriter& reply) {
    if constexpr (kTakesSession) {
      kHandler(get_session(environment), arguments, reply);
    } else {
      kHandler(get_connection(environment), arguments, reply);
    }
  };
  if (!kTakesSession && (flags & commands::kNoScript) == 0)
    throw std::logic_error("a handler that takes a ClientConnection needs kNoScript");
  return {name, arity, flags, keys, categories, nullptr, handler, syntax};
}

}  // namespace keelkv::server
