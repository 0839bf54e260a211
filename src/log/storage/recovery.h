// This file implements startup of the log storage: crash recovery, and the decision whether the
// disk is current.
#pragma once

#include <memory>

#include "log/storage/journal_file.h"
#include "log/storage/restart_proof.h"
#include "log/storage/storage_state.h"
#include "log/storage/writeback_worker.h"

namespace keelkv::log {

enum class StartKind {
  kFirst,     // No manifest and no proof: a new node, or an empty disk after a reboot.
  kProven,    // The disk holds everything that the node has acknowledged.
  kUnproven,  // No loss is known, and none can be excluded: the machine was rebooted.
  kDamaged,   // The disk has lost synced data.
};

std::string_view get_start_kind_name(StartKind kind);

struct RecoveredStorage {
  StartKind start_kind = StartKind::kFirst;
  std::unique_ptr<StorageState> state;
  std::shared_ptr<JournalFile> journal_file;
  JournalLayout journal_layout;
  // The journal is empty, unless the disk had no room for the first checkpoint. The frames between
  // these offsets then hold the records after `checkpointed_sequence`.
  std::uint64_t journal_begin_offset = 0;
  std::uint64_t journal_end_offset = 0;
  std::uint64_t checkpointed_sequence = 0;
  std::uint64_t sequence = 0;
  std::shared_ptr<WritebackWorker> worker;
  WritebackOutcome first_checkpoint;
};

// Loads the manifest, replays the journal, writes a checkpoint and updates `proof`. Blocks. Fails
// if the directory belongs to another owner, has another format version, or cannot be written. On a
// full disk, the checkpoint is left to the WritebackScheduler.
Result<RecoveredStorage> recover_storage(FileSystem& file_system, RestartProof& proof,
                                         const StorageOptions& options);

}  // namespace keelkv::log
