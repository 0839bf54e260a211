// The journal's records: an encoded Mutation, followed by a body where noted.
#pragma once

#include <variant>

#include "log/storage/manifest.h"

namespace keelkv::log {

// The body is the entry.
struct AppendEntry {
  Lsn commit_hint = 0;
};

// Creates the log if it does not exist. The body is the state.
struct WriteState {};

struct TruncateEntries {
  Lsn last_lsn = 0;
};

struct TrimEntries {
  Position start;
};

struct ResetEntries {
  Position start;
};

struct ReplaceSnapshot {
  SnapshotDescriptor snapshot;
};

struct RemoveLog {};

// Applies to the node, not to a log.
struct ClearDamage {};

// Appends the entries of a file that is already durable.
struct AppendSegment {
  SegmentDescriptor segment;
  std::vector<EpochStart> epoch_starts;
};

// Persists a commit LSN that no later append has carried.
struct RaiseCommitHint {
  Lsn commit_hint = 0;
};

// Removes the log, and keeps its data after `common_lsn` under `id`.
struct QuarantineLog {
  QuarantineId id = 0;
  Lsn common_lsn = 0;
};

struct RemoveQuarantinedLog {
  QuarantineId id = 0;
};

// Appends the entry that is already durable at `file_offset` of the log's segment `file_id`.
struct AppendStoredEntry {
  Lsn commit_hint = 0;
  std::uint64_t file_id = 0;
  std::uint64_t file_offset = 0;
};

struct Mutation {
  ShardId shard = 0;
  std::variant<AppendEntry, WriteState, TruncateEntries, TrimEntries, ResetEntries, ReplaceSnapshot,
               RemoveLog, ClearDamage, AppendSegment, RaiseCommitHint, QuarantineLog,
               RemoveQuarantinedLog, AppendStoredEntry>
      change;
};

}  // namespace keelkv::log
