// Builds the rows of the command table whose handlers take a client instead of a transaction.
#pragma once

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

template <typename Client>
void call_session_handler(void (*handler)(Client&, commands::Arguments, resp::ReplyWriter&),
                          commands::Environment& environment, commands::Arguments arguments,
                          resp::ReplyWriter& reply) {
  handler(static_cast<Client&>(environment), arguments, reply);
}

// `kHandler` takes a ClientExecutor or a Session, the arguments and the reply.
template <auto kHandler>
constexpr commands::CommandSpec make_session_row(std::string_view name, int arity,
                                                 std::uint32_t flags, std::uint32_t categories,
                                                 std::string_view syntax = {},
                                                 commands::KeySpec keys = commands::kNoKeys) {
  const auto handler = [](commands::Environment& environment, commands::Arguments arguments,
                          resp::ReplyWriter& reply) {
    call_session_handler(kHandler, environment, arguments, reply);
  };
  return {name, arity, flags, keys, categories, nullptr, handler, syntax};
}

}  // namespace keelkv::server
