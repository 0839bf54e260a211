#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "commands/command_table.h"

namespace keelkv::server {

// A client resends a refused command with its whole timeout, and may discard an element that
// arrives after its first deadline. So a timed pop that has waited for this long gets the error
// below in place of MOVED or CLUSTERDOWN. journal/restarted-blocking-timeout.md explains the value.
inline constexpr Duration kMaxRedirectedPopDelay = 250ms;
inline constexpr std::string_view kInterruptedPopError =
    "UNBLOCKED a change of the shard's topology has interrupted the pop; nothing was popped";

// Returns whether a command with the flag kBlocking can wait for a key.
bool may_block(const commands::CommandSpec& spec, commands::Arguments arguments);

// Returns 0 for no timeout. Throws CommandError if it is invalid at `now_ms`. Precondition:
// may_block().
std::chrono::milliseconds parse_blocking_timeout(const commands::CommandSpec& spec,
                                                 commands::Arguments arguments,
                                                 std::int64_t now_ms);

// Returns whether the command blocks with a timeout, and leaves its element only in its reply.
bool is_timed_pop(const commands::CommandSpec& spec, commands::Arguments arguments);

// Returns `command_bytes`, which begin with one command, with `elapsed_time` subtracted from
// its timeout. At least 1 ms remains, because 0 means no timeout. Returns nullopt if the command
// does not block, has no timeout, or one that is invalid at `now_ms`.
std::optional<std::string> reduce_blocking_timeout(const commands::CommandTable& table,
                                                   std::string_view command_bytes,
                                                   std::chrono::milliseconds elapsed_time,
                                                   std::int64_t now_ms);

// Returns an EXISTS of the keys if `command_bytes` encode a timed pop whose timeout has elapsed.
// Its reply tells whether the pop may get the null reply, and takes no element.
std::optional<std::string> make_probe_if_overdue(const commands::CommandTable& table,
                                                 std::string_view command_bytes,
                                                 std::chrono::milliseconds elapsed_time);

}  // namespace keelkv::server
