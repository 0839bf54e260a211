// The messages to the home of a transaction across shards. home_messages.proto has their schemas,
// and docs/contributors/formats/decisions.md their rules.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/slot.h"
#include "server/cross_shard/attempt.h"
#include "server/cross_shard/exported_keys.h"
#include "server/cross_shard/split_commands.h"

namespace keelkv::server::cross_shard {

// Represents what one other shard has answered to PREPARE or READ.
struct PreparedPart {
  Slot slot = 0;              // This addresses the part.
  LogPosition lock_position;  // Its LSN is 0 if the part holds no locks.
  // These are the RESP replies of the commands that it has run, in order.
  std::string replies;
  std::vector<ExportedKey> exported_keys;
  bool has_writes = false;  // The commands that it has run have changed a key.
  bool has_broken_watch = false;
  // Unless the token has a reply, the request fails with this error, whose Outcome is `outcome`.
  std::string error;
  std::uint8_t outcome = 0;
  // The home's changes may grow the part's data by this much. See kNeedsMemory.
  std::uint64_t reserved_bytes = UINT64_MAX;
};

struct PlannedCommand {
  std::uint32_t argument_count = 0;
  // This has an element for each of get_key_indexes(). It is kHomeExecutor for an exported key. If
  // it is empty, the home runs the command. Unless all are equal, the command is splittable.
  std::vector<ExecutorIndex> key_executors;
};

// KEELKV EXECUTE header word ...
//
// With `is_read_only`, the name is EXECUTE-READ, which nothing that pauses writes delays.
// The words are those of the client's commands, unchanged. IDEMPOTENT counts as in the client's
// request: it is a block's first command, or wraps the only one, to which `key_executors` applies.
struct ExecuteRequest {
  static constexpr bool kHasSchema = true;

  AttemptId attempt;
  AttemptId age;
  Slot home_slot = 0;
  bool is_block = false;
  std::vector<PlannedCommand> commands;
  std::vector<PreparedPart> parts;
  // The client watches keys of the home, so a session without watches counts as a conflict.
  bool checks_watches = false;
  // The parts hold no locks, so the request must not write. It does not depend on the floor.
  bool is_read_only = false;
  // The command may block on its front, so a null reply is omitted, and has no receipt.
  bool omits_null_reply = false;
  // The command has been blocked, so it ignores keys of another type.
  bool is_blocking_retry = false;
  // These are exported because earlier attempts were refused with kUndeclaredKeys.
  std::vector<std::string> undeclared_keys;
};

// Represents what a part applies at its release, after the effects of its own commands.
struct DecidedPart {
  Slot slot = 0;
  LogPosition lock_position;
  std::string effects;
  std::vector<KeyspaceEvent> events;
};

// The listed parts commit. Every other part of the attempt has nothing to apply, and aborts.
struct Decision {
  static constexpr bool kHasSchema = true;

  LogPosition commit_position;
  std::vector<DecidedPart> parts;
};

// Each refusal is definite: the attempt has had no effect, and the front aborts its parts.
enum class HomeRefusal : std::uint8_t {
  kNone,
  kBelowFloor,      // The next attempt's number must exceed `floor`.
  kConflict,        // An older transaction has locked `keys[0]`.
  kUndeclaredKeys,  // A script or a pattern has named `keys`, which must be exported too.
  kStaleSlots,      // The slot of `keys[0]` is not where the plan has it, or is frozen for a move.
  kNeedsMemory,     // The part with the slot of `keys[0]` must reserve `needed_bytes`.
  kMustWrite,       // The request has `is_read_only`, and writes or has a slow script.
};

struct ExecuteResult {
  static constexpr bool kHasSchema = true;

  HomeRefusal refusal = HomeRefusal::kNone;
  // Without parts, nothing is stored and FORGET is not needed.
  Decision decision;
  std::uint64_t floor = 0;
  std::vector<std::string> keys;
  std::uint64_t needed_bytes = 0;
  // With kUndeclaredKeys, these are the request's `undeclared_keys` that the run has not named.
  std::vector<std::string> unused_keys;
};

struct ExecuteReply {
  // This is empty for a reply from a receipt, a large decision and some errors. `client_reply` is
  // final all the same, and RESOLVE tells what becomes of the parts.
  std::optional<ExecuteResult> result;
  std::string_view client_reply;  // It is empty after a refusal, and for an omitted null reply.
};

// KEELKV RESOLVE header. The reply is a bulk string with a Decision, which has no parts if the
// attempt has aborted, can no longer execute, or is forgotten.
struct ResolveRequest {
  static constexpr bool kHasSchema = true;

  Slot home_slot = 0;
  AttemptId attempt;
};

// KEELKV FORGET header. The reply is OK.
struct ForgetRequest {
  static constexpr bool kHasSchema = true;

  Slot home_slot = 0;
  std::vector<AttemptId> attempts;
  std::vector<LogPosition> release_positions;
};

// `words` has the arguments of all of `request.commands`.
std::string encode_execute_request(const ExecuteRequest& request,
                                   std::span<const std::string_view> words);
std::string encode_resolve_request(const ResolveRequest& request);
std::string encode_forget_request(const ForgetRequest& request);

// The live reply of EXECUTE is a RESP3 push with its result, followed by the client's reply, which
// cannot start with a push.
std::string encode_execute_result(const ExecuteResult& result);
inline bool has_execute_result(std::string_view reply) { return reply.starts_with('>'); }
std::string_view remove_execute_result(std::string_view reply);
Result<ExecuteReply> decode_execute_reply(std::string_view reply);
bool is_null_reply(std::string_view reply);
// Fails for an error reply, after which RESOLVE must be sent again.
Result<Decision> decode_resolve_reply(std::string_view reply);

}  // namespace keelkv::server::cross_shard
