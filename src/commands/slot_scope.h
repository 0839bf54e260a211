// An endpoint executes a command without keys as one request for each shard, which names the slots
// that it is to cover. This file defines that request and its reply. See
// docs/contributors/cluster-commands.md.
//
//   request: KEELKV READ-SLOTS|WRITE-SLOTS ranges value command [argument ...]
//   reply:   [covered ranges, value, the command's reply]
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "base/result.h"
#include "base/slot.h"
#include "commands/command_spec.h"

namespace keelkv::commands {

// Restricts one command to slots that its shard serves.
struct SlotScope {
  // These are ascending and not empty. A handler that covers only the first slots removes the rest.
  std::vector<SlotRange> ranges;
  // SCAN returns how much of its COUNT it has used. A change of libraries takes its time, or
  // 0 to be given one, which it returns if the other shards must follow. A subcommand of SCRIPT
  // takes 0 or kScriptCopyValue.
  std::int64_t value = 0;
};

// The endpoint finds or copies a script for another command of the client, so this one needs no
// permission. SCRIPT LOAD then keeps its script only as long as EVAL would.
inline constexpr std::int64_t kScriptCopyValue = 1;

struct ScopedReply {
  SlotScope scope;
  std::string_view reply;
};

// The index of the command among the arguments of a scoped request.
inline constexpr std::size_t kScopedCommandIndex = 4;

// Only an endpoint may send such a request, or a message of a transaction across shards. It needs a
// user, but only the commands inside it need permissions.
inline bool is_scoped_request(const CommandSpec& spec) {
  return spec.handler != nullptr && spec.has_flag(kNoAuth);
}

// Returns the client's command inside KEELKV READ-SLOTS or WRITE-SLOTS. The result is empty for any
// other request, and for a script copy, which endpoints mark from `version` 5 on.
Arguments find_client_command(const CommandSpec& spec, Arguments arguments, ClusterVersion version);

std::string encode_scoped_request(const CommandSpec& spec, Arguments arguments,
                                  const SlotScope& scope);

// The result refers to `bytes`. An error has the text of the shard's error reply.
Result<ScopedReply> decode_scoped_reply(std::string_view bytes);

}  // namespace keelkv::commands
