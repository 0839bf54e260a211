// Messages between the primaries of a move's source and target. They may be lost, duplicated or
// delivered to a copy that is not the primary.
#pragma once

#include <optional>
#include <string_view>
#include <variant>

#include "commands/scripting/stored_code.h"
#include "commands/shard_counters.h"
#include "shard/slot_ownership.h"

namespace keelkv::shard {

// Describes how often the target has executed FLUSHALL and SCRIPT FLUSH.
struct FlushCounts {
  std::uint64_t key_flush_count = 0;
  std::uint64_t script_flush_count = 0;
};

struct FlushKind {
  commands::ShardEvent event;
  std::uint64_t FlushCounts::* count;
};

inline constexpr FlushKind kFlushKinds[] = {
    {commands::ShardEvent::kKeyFlush, &FlushCounts::key_flush_count},
    {commands::ShardEvent::kScriptFlush, &FlushCounts::script_flush_count}};

// Asks the target whether the source may freeze the slots.
struct FreezeRequest {
  // These are the flushes of the target after which the source has executed one of the same kind.
  FlushCounts repeated_flushes;
};

// `transfer.peer_shard` is the source. Chunk 0 starts the import.
struct ImportChunk {
  SlotTransfer transfer;
  std::uint64_t index = 0;
  std::string_view effects;
  // The source's committed scripts and functions: in chunk 0, and after they have changed.
  std::optional<commands::scripting::ExportedCode> code;
  std::optional<FreezeRequest> freeze_request;
};

// The source has committed its freeze. The target takes the slots if it has `chunk_count` chunks
// with `digest`, and otherwise refuses the attempt for good.
struct ImportFinish {
  SlotTransfer transfer;
  std::uint64_t chunk_count = 0;
  std::uint64_t digest = 0;
  FlushCounts repeated_flushes;
  // It is set if the code has changed since the last chunk that had it.
  std::optional<commands::scripting::ExportedCode> code;
  // The source may have hidden keys of the slots below this.
  UnixMilliseconds expiry_watermark = 0;
};

// Replaces ImportFinish while a client that has read the source's keyspace may be about to read the
// target's.
struct ImportFinishDuringRead {
  ImportFinish finish;
};

// Replaces both if the source has outcomes, which it can have only from cluster version 4 on.
struct ImportFinishWithOutcomes {
  ImportFinish finish;
  bool is_during_read = false;
  std::string_view outcomes;  // See OutcomeTable::encode_export().
};

// Replaces all three from cluster version 5 on.
struct ImportFinishWithCause {
  ImportFinishWithOutcomes request;
  Lsn source_lsn = 0;  // This is committed, and not below the freeze. It becomes a Cause.
};

enum class ImportOutcome : std::uint8_t {
  kReceived,     // The first `chunk_count` chunks are committed.
  kInterrupted,  // The target cannot continue this attempt. Says nothing about ownership.
  kOwned,        // The target has committed its ownership.
  kRefused,      // The target has committed that it will never own the slots through this attempt.
  // Replaces kOwned while a reader of the target may be about to read the source.
  kOwnedDuringRead,
};

struct ImportReply {
  MoveAttempt attempt;
  ImportOutcome outcome = ImportOutcome::kReceived;
  std::uint64_t chunk_count = 0;
  FlushCounts flushes;
  bool may_freeze = false;
};

using SlotMoveMessage = std::variant<ImportChunk, ImportFinish, ImportReply, ImportFinishDuringRead,
                                     ImportFinishWithOutcomes, ImportFinishWithCause>;

}  // namespace keelkv::shard
