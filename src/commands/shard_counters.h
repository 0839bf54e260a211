// This file defines counters in a shard's metadata keyspace, through which commands without keys
// and slot moves learn of each other. docs/contributors/formats/slot-state.md describes the
// entries.
#pragma once

#include <cstdint>

#include "store/transaction.h"

namespace keelkv::commands {

// This is the longest time that a client may take to send one command to every primary.
inline constexpr std::chrono::milliseconds kMaxFanOutDuration{5000};
// The longest pause between two shards of a client that counts or lists the keys of every shard.
inline constexpr std::chrono::milliseconds kMaxKeyspaceReadGap{250};

enum class ShardEvent : std::uint8_t {
  kSlotChange,    // The shard gained or lost slots.
  kKeyFlush,      // This is FLUSHALL or FLUSHDB.
  kScriptFlush,   // This is SCRIPT FLUSH.
  kLibraryFlush,  // This is FUNCTION FLUSH.
  // This is a kSlotChange less than kMaxKeyspaceReadGap after a read of the other shard's keyspace.
  kSlotChangeDuringRead
};

struct ShardCounter {
  std::uint64_t count = 0;
  UnixMilliseconds last_time_ms = 0;
};

ShardCounter read_shard_counter(store::Transaction& transaction, ShardEvent event);
// `time_ms` replaces the time of the transaction.
void count_shard_event(store::Transaction& transaction, ShardEvent event,
                       std::optional<UnixMilliseconds> time_ms = std::nullopt);
void reset_shard_counter(store::Transaction& transaction, ShardEvent event);

// Returns whether a command that ran at `time_ms` may still be on its way to other shards.
inline bool is_within_fan_out(const store::Transaction& transaction, UnixMilliseconds time_ms) {
  return time_ms != 0 && transaction.get_now_ms() - time_ms < kMaxFanOutDuration.count();
}

// Throws a CommandError if the client may have counted or listed the keys of another shard before
// slots moved between that shard and this one, because its total would then be wrong.
void check_keyspace_read(store::Transaction& transaction);

}  // namespace keelkv::commands
