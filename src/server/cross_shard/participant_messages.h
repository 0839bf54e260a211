// The messages to the participants of a transaction across shards. participant_messages.proto has
// their schemas, and docs/contributors/formats/locks.md their rules.
//
//   request: KEELKV PREPARE|RELEASE|READ|VALIDATE header [word ...]
//   reply:   a bulk string with the result, or an error, after which nothing has changed
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "server/cross_shard/attempt.h"
#include "server/cross_shard/exported_keys.h"

namespace keelkv::server::cross_shard {

// This limits the effects and events of one part.
inline constexpr std::size_t kMaxPartEffectsBytes = 8 * kMiB;
inline constexpr std::uint32_t kDefaultResolveTimeoutMs = 250;

// Describes what PREPARE and READ execute. The words after the header are the commands' arguments.
struct PartWork {
  // Each command has keys, uses no others and is no script. It does not block.
  std::vector<std::uint32_t> argument_counts;
  std::vector<ExportRequest> exports;
  // The session must watch each of these keys. The watches stay.
  std::vector<std::string> watched_keys;
  // Neither a hot key nor much work is a reason for a refusal.
  bool is_forced = false;
};

struct PrepareRequest {
  static constexpr bool kHasSchema = true;

  AttemptId attempt;
  AttemptId age;
  Slot home_slot = 0;
  Slot slot = 0;  // The request is sent to this slot, which is that of one of its keys.
  PartWork work;
  // The attempt has no other lock, and asks for none before this reply. So it waits for any lock.
  bool holds_no_locks = false;
  // If this is not empty, the request only waits until it could lock these keys exclusively.
  std::vector<std::string> awaited_keys;
  // The home's changes of exported keys may grow the data by this much.
  std::uint64_t export_growth_bytes = 64 * kKiB;
  // The participant asks the home after this long, which cancels an attempt that has not executed.
  std::uint32_t resolve_timeout_ms = kDefaultResolveTimeoutMs;
};

// After each of these, the request has had no effect.
enum class PartRefusal : std::uint8_t {
  kNone,
  kConflict,  // Another request has locked `key` or awaits it, or a move or flush awaits its slot.
  kHotKey,    // Transactions write `key` so often that its shard should be the home.
  kLargeKey,  // `key` is too large to export, even if forced, or its command is slow.
  kStaleSlots,  // The shard does not serve the slot of `key`.
  // An earlier send has locked the part at `lock_position`, and its replies are lost. The attempt
  // must abort, and release this part too.
  kDuplicate,
  kChanged,  // VALIDATE: a key may have changed.
};

// READ has seen the state of a primary at this LSN.
struct ReadPosition {
  ShardId shard = 0;
  Epoch epoch = 0;
  Lsn lsn = 0;
};

// This is the result of PREPARE, READ and VALIDATE.
struct PartResult {
  static constexpr bool kHasSchema = true;

  PartRefusal refusal = PartRefusal::kNone;
  std::string key;
  std::uint64_t key_weight = 0;  // This is the writes per second of a hot key.

  LogPosition lock_position;  // Its LSN is 0 if the part holds no locks.
  ReadPosition read_position;
  // These have the meanings of PreparedPart. After a broken watch or an error, the part has no
  // replies or writes, and only its token is locked.
  std::string replies;
  std::vector<ExportedKey> exported_keys;
  bool has_writes = false;
  bool has_broken_watch = false;
  std::string error;
  std::uint8_t outcome = 0;
  // It is below `export_growth_bytes` if the part is out of space.
  std::uint64_t reserved_bytes = 0;
  // PREPARE sets this, so that the front's ages do not depend on its own wall clock.
  UnixMilliseconds shard_time = 0;
};

// Removes the lock of `attempt` and `slot`, if it exists. It may be sent any number of times.
struct ReleaseRequest {
  static constexpr bool kHasSchema = true;

  AttemptId attempt;
  Slot slot = 0;
  // Only a lock at this position commits. Any other aborts.
  LogPosition lock_position;
  LogPosition commit_position;  // Its LSN is 0 for an abort.
  // These are the home's changes of exported keys.
  std::string effects;
  std::vector<KeyspaceEvent> events;
};

struct ReleaseResult {
  static constexpr bool kHasSchema = true;

  LogPosition position;  // The lock is gone from this committed record on.
};

// Executes read-only commands without locks.
struct ReadRequest {
  static constexpr bool kHasSchema = true;

  PartWork work;
};

// Succeeds if `keys` have not changed since `position`, and no committed transaction has yet to
// change them.
struct ValidateRequest {
  static constexpr bool kHasSchema = true;

  ReadPosition position;
  std::vector<std::string> keys;
};

std::string encode_prepare_request(const PrepareRequest& request,
                                   std::span<const std::string_view> words);
std::string encode_release_request(const ReleaseRequest& request);
std::string encode_read_request(const ReadRequest& request,
                                std::span<const std::string_view> words);
std::string encode_validate_request(const ValidateRequest& request);

// Returns whether a result of encode_release_request() starts with `first_part`.
bool is_release_request(std::string_view first_part);

// Large `replies` follow the bulk string instead, which saves their copies.
void write_part_reply(resp::ReplyWriter& reply, PartResult& result);

// For an error reply, these return an error with its text.
Result<PartResult> decode_part_reply(std::string reply);
Result<ReleaseResult> decode_release_reply(std::string_view reply);

}  // namespace keelkv::server::cross_shard
