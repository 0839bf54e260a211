// This file defines one row of the command table. Validation, routing, ACL checks, COMMAND replies
// and docs/developers/commands.md all derive from it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string_view>

#include "resp/reply_writer.h"
#include "resp/request_parser.h"

namespace keelkv::commands {

using resp::Arguments;

class Environment;
struct CommandContext;

// These are the bits of CommandSpec::flags.
enum CommandFlag : std::uint32_t {
  kWrite = 1U << 0,
  kReadOnly = 1U << 1,
  // Can grow the data set, so it is refused at the memory limit.
  kDenyOom = 1U << 2,
  kAdmin = 1U << 3,
  kPubSub = 1U << 4,
  kNoScript = 1U << 5,
  kBlocking = 1U << 6,
  kAllowLoading = 1U << 7,
  kAllowStale = 1U << 8,
  kFast = 1U << 9,
  kNoAuth = 1U << 10,
  kNoMulti = 1U << 11,
  // Not flagged kWrite, but can produce a log record: EVAL, FCALL, SCRIPT LOAD, PFCOUNT.
  kMayWrite = 1U << 12,
  kSkipSlowLog = 1U << 13,
  // Its "keys" are shard channels: they select the slot but are not in the keyspace.
  kChannelKeys = 1U << 14,
  // It writes only one of its keys, and reads the others.
  kWritesFirstKey = 1U << 15,
  kWritesSecondKey = 1U << 16,
  // With a BY or GET argument, it reads keys that are not among its arguments.
  kReadsByPattern = 1U << 17,
  // It uses state of the session or the shard besides its keys, so it cannot execute on a fork.
  kNoFork = 1U << 18,
  // Its first argument is a channel.
  kPublishes = 1U << 19,
  // Clients send it to every node, so a replica executes it without READONLY.
  kAllowReplica = 1U << 20,
  // Its last two arguments are a score and a member, whose position is worth prefetching.
  kSetsScore = 1U << 21,
  // Its first argument is a cursor over the keyspace.
  kHasCursor = 1U << 22,
  // All its arguments are channels, or patterns of channels. The server defines bits 24 to 30.
  kSubscribesToChannels = 1U << 23,
  kSubscribesToPatterns = 1U << 31,
};

// These are the bits of CommandSpec::categories. The table adds those that follow from the flags
// (read, write, admin, pubsub, fast, slow, blocking), so rows omit them.
enum AclCategory : std::uint32_t {
  kKeyspaceCategory = 1U << 0,
  kReadCategory = 1U << 1,
  kWriteCategory = 1U << 2,
  kSetCategory = 1U << 3,
  kSortedSetCategory = 1U << 4,
  kListCategory = 1U << 5,
  kHashCategory = 1U << 6,
  kStringCategory = 1U << 7,
  kBitmapCategory = 1U << 8,
  kHyperLogLogCategory = 1U << 9,
  kGeoCategory = 1U << 10,
  kStreamCategory = 1U << 11,
  kPubSubCategory = 1U << 12,
  kAdminCategory = 1U << 13,
  kFastCategory = 1U << 14,
  kSlowCategory = 1U << 15,
  kBlockingCategory = 1U << 16,
  kDangerousCategory = 1U << 17,
  kConnectionCategory = 1U << 18,
  kTransactionCategory = 1U << 19,
  kScriptingCategory = 1U << 20,
};

// Element i names the category with bit i.
inline constexpr std::string_view kAclCategoryNames[] = {
    "keyspace", "read",   "write",       "set",       "sortedset",  "list",        "hash",
    "string",   "bitmap", "hyperloglog", "geo",       "stream",     "pubsub",      "admin",
    "fast",     "slow",   "blocking",    "dangerous", "connection", "transaction", "scripting"};

// Indexes into a request's arguments.
using KeyIndexes = absl::InlinedVector<std::uint32_t, 8>;

// Describes where a command's keys are. The three descriptions add up.
struct KeySpec {
  // Every `step`-th argument from `first` (0: none) to `last` (negative: from the end).
  int first = 0;
  int last = 0;
  int step = 0;
  // If not 0, the index of a "numkeys" argument, which the keys follow.
  int count_index = 0;
  // Appends the keys that follow keywords (STREAMS, STORE). Must accept malformed arguments.
  void (*find_keys)(Arguments arguments, KeyIndexes& indexes) = nullptr;
};

inline constexpr KeySpec kNoKeys{};
inline constexpr KeySpec kOneKey{.first = 1, .last = 1, .step = 1};
inline constexpr KeySpec kTwoKeys{.first = 1, .last = 2, .step = 1};
inline constexpr KeySpec kAllKeys{.first = 1, .last = -1, .step = 1};
inline constexpr KeySpec kKeysBeforeTimeout{.first = 1, .last = -2, .step = 1};
inline constexpr KeySpec kSubcommandKey{.first = 2, .last = 2, .step = 1};

// Runs inside a transaction and writes exactly one reply, or throws CommandError.
using CommandHandler = void (*)(CommandContext& context);

// Runs without a transaction. May throw CommandError. The server defines its own rows of this kind,
// and casts `environment` to its session type.
using SessionHandler = void (*)(Environment& environment, Arguments arguments,
                                resp::ReplyWriter& reply);

struct CommandSpec {
  // The name is in lowercase. A subcommand is "parent|child", and the table creates the parent's
  // row unless it is given too.
  std::string_view name;
  // This is the number of arguments, including the name. A negative value means at least that many.
  int arity = 0;
  std::uint32_t flags = 0;
  KeySpec keys = kNoKeys;
  std::uint32_t categories = 0;
  // Exactly one of the handlers is set.
  CommandHandler handler = nullptr;
  SessionHandler session_handler = nullptr;
  // These are the arguments after the name, as in "key value [NX | XX]".
  std::string_view syntax = {};

  // It is set by CommandTable. `index` is the position in get_commands(), for statistics and ACL
  // bitmaps.
  std::uint32_t index = 0;
  bool is_audited = false;  // It is an administrative change, which the audit log records.
  const CommandSpec* parent = nullptr;
  std::span<const CommandSpec> subcommands = {};
  // It can only shrink the data, so it is admitted on nearly full log disks.
  bool only_deletes = false;

  // Returns whether any bit of `mask` is set.
  bool has_flag(std::uint32_t mask) const { return (flags & mask) != 0; }
  bool may_write() const { return has_flag(kWrite | kMayWrite); }
  bool has_keys() const { return keys.first != 0 || has_movable_keys(); }
  bool has_movable_keys() const { return keys.count_index != 0 || keys.find_keys != nullptr; }
  bool accepts_argument_count(std::size_t argument_count) const {
    return arity > 0 ? argument_count == static_cast<std::size_t>(arity)
                     : argument_count >= static_cast<std::size_t>(-arity);
  }
};

constexpr CommandSpec mark_as_deleting(CommandSpec spec) {
  spec.only_deletes = true;
  return spec;
}

// Builds the rows of one family: `constexpr RowFactory make_row{kStringCategory};`.
struct RowFactory {
  std::uint32_t categories = 0;

  constexpr CommandSpec operator()(std::string_view name, int arity, std::uint32_t flags,
                                   KeySpec keys, CommandHandler handler,
                                   std::string_view syntax = {}) const {
    return {name, arity, flags, keys, categories, handler, nullptr, syntax};
  }
};

// Returns the indexes of the keys in `arguments`, which satisfy the arity of `spec`. An invalid
// "numkeys" contributes none; the handler reports it.
KeyIndexes get_key_indexes(const CommandSpec& spec, Arguments arguments);

// Returns whether the command may write the key at `position` in the result of get_key_indexes().
bool may_write_key(const CommandSpec& spec, std::size_t position);

// Returns whether the command has keys, and uses nothing else.
bool uses_only_declared_keys(const CommandSpec& spec, Arguments arguments);

// Returns whether the request may read keys that a pattern selects, as SORT does with GET or BY.
bool has_key_pattern(const CommandSpec& spec, Arguments arguments);

}  // namespace keelkv::commands
