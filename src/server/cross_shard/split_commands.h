// Divides a command whose keys are independent, such as MGET, among the shards of its keys.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "commands/command_spec.h"

namespace keelkv::server::cross_shard {

// Numbers the shards of one request: 0 is the home, and N is the part at index N - 1.
using ExecutorIndex = std::uint32_t;
inline constexpr ExecutorIndex kHomeExecutor = 0;

// Returns whether each shard can execute the command for its own keys. A malformed command is not
// splittable, so that the home reports its error.
bool is_splittable(const commands::CommandSpec& spec, commands::Arguments arguments);

// In these, `key_executors` has an element for each of get_key_indexes(), and the command is
// splittable.

// Returns the partial commands with their executors. An executor can have several, which it runs in
// this order.
std::vector<std::pair<ExecutorIndex, std::vector<std::string_view>>> split_command(
    const commands::CommandSpec& spec, commands::Arguments arguments,
    std::span<const ExecutorIndex> key_executors);

// Writes the command's reply. Calls `take_reply` once for each command of split_command(), in that
// order. Its results must stay valid during this call.
void merge_split_replies(const commands::CommandSpec& spec,
                         std::span<const ExecutorIndex> key_executors,
                         absl::FunctionRef<std::string_view(ExecutorIndex)> take_reply,
                         resp::ReplyWriter& reply);

// Removes the first RESP reply from `replies`, and returns it.
std::string_view take_first_reply(std::string_view& replies);

}  // namespace keelkv::server::cross_shard
