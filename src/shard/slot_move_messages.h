// Messages between the primaries of a move's source and target. They may be lost, duplicated or
// delivered to a copy that is not the primary.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <variant>

#include "shard/slot_ownership.h"

namespace keelkv::shard {

// Scripts and functions, by metadata name. The target adds those that it lacks.
using MetadataEntries = std::map<std::string, std::string>;

// `transfer.peer_shard` is the source. Chunk 0 starts the import.
struct ImportChunk {
  SlotTransfer transfer;
  std::uint64_t index = 0;
  std::string_view effects;
};

// The source has committed its freeze. The target takes the slots if it has `chunk_count` chunks
// with `digest`, and otherwise refuses the attempt for good.
struct ImportFinish {
  SlotTransfer transfer;
  std::uint64_t chunk_count = 0;
  std::uint64_t digest = 0;
  MetadataEntries metadata;
};

enum class ImportOutcome : std::uint8_t {
  kReceived,     // The first `chunk_count` chunks are committed.
  kInterrupted,  // The target cannot continue this attempt. Says nothing about ownership.
  kOwned,        // Committed.
  kRefused,      // Committed: the target will never own the slots through this attempt.
};

struct ImportReply {
  MoveAttempt attempt;
  ImportOutcome outcome = ImportOutcome::kReceived;
  std::uint64_t chunk_count = 0;
};

using SlotMoveMessage = std::variant<ImportChunk, ImportFinish, ImportReply>;

}  // namespace keelkv::shard
