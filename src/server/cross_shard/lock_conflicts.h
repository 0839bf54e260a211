// Wait-die: a transaction that holds locks waits only for younger ones, so no deadlock can arise.
#pragma once

#include <optional>
#include <string>

#include "commands/command_context.h"
#include "server/cross_shard/attempt.h"

namespace keelkv::server::cross_shard {

// A front corrects its wall clock if that differs by more from the time of a shard.
inline constexpr UnixMilliseconds kMaxFrontClockErrorMs = 1000;

// This does not count as a use of the transaction's time.
UnixMilliseconds get_shard_time(const commands::CommandContext& context);

// Call this last in the handler of a request of the transaction with `age`, outside any dry run. If
// the request would wait for a lock although it must not, this undoes it, ends the wait and returns
// the locked key; the handler then replies with a refusal. A token's key is its hashed name.
std::optional<std::string> refuse_if_deadlock_prone(const commands::CommandContext& context,
                                                    const AttemptId& age, bool holds_no_locks);

}  // namespace keelkv::server::cross_shard
