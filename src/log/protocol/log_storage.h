// Describes what the log protocol needs from a log node's disk. All calls are made on one thread.
// A mutation changes memory at once, never blocks or fails, and raises the write sequence. It is
// durable once the synced sequence has reached that value. A crash keeps a prefix of all mutations.
// The exception is that a log's last appends may get their sequence numbers later: see
// StoredLog::get_sequenced_lsn().
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/space_level.h"
#include "log/protocol/entry.h"
#include "log/protocol/epoch_history.h"
#include "log/protocol/membership.h"

namespace keelkv::log {

// Represents one shard's log: the entries in (get_start().lsn, get_end().lsn], and the acceptor's
// state. All LSN arguments except that of get_epoch_at are at entry boundaries.
class StoredLog {
 public:
  using ReadCallback = std::function<void(Result<std::string> entries)>;

  virtual ~StoredLog() = default;

  // Returns the position before the first stored entry. Trimming raises it, at most to the commit
  // hint.
  virtual Position get_start() const = 0;
  // Returns the position of the last record, or get_start() if no entry is stored.
  virtual Position get_end() const = 0;
  // Precondition: get_start().lsn <= `lsn` <= get_end().lsn.
  virtual Epoch get_epoch_at(Lsn lsn) const = 0;
  // Returns the position of the newest verified snapshot on this node, or {0, 0}. It can be ahead
  // of get_end().
  virtual Position get_snapshot_position() const = 0;
  // Returns false if there is no snapshot, or if a read has found it corrupt.
  virtual bool has_intact_snapshot() const = 0;
  virtual std::uint64_t get_size_bytes() const = 0;
  virtual std::string_view get_state() const = 0;
  virtual Lsn get_commit_hint() const = 0;
  // Includes recent epochs whose entries have been trimmed.
  virtual EpochHistory get_epoch_history() const = 0;
  // Returns the last LSN that the write sequence covers. It is below the end while a large entry is
  // being written. Any mutation of this log other than append() raises it to the end.
  virtual Lsn get_sequenced_lsn() const = 0;

  // Returns the last stored position that is known to be committed.
  Position get_commit_position() const {
    const Lsn lsn = std::clamp(get_commit_hint(), get_start().lsn, get_end().lsn);
    return {get_epoch_at(lsn), lsn};
  }

  virtual void write_state(std::string_view state) = 0;
  // Precondition: `entry` is verified and starts at get_end().lsn + 1.
  virtual void append(const EntryView& entry) = 0;
  // Precondition: get_commit_hint() <= `lsn` < get_end().lsn.
  virtual void truncate_after(Lsn lsn) = 0;
  // Discards all entries, and continues the log at `start`, the position of a stored snapshot.
  virtual void reset(Position start) = 0;
  // Records that entries up to `lsn` are committed. It is persisted with the next append or tick.
  virtual void set_commit_hint(Lsn lsn) = 0;

  // Both return consecutive encoded entries from `first_lsn`, none beyond `last_lsn`: at least one
  // entry, and no further one once `max_bytes` is reached. They may return fewer.
  // Precondition: get_start().lsn < `first_lsn` <= `last_lsn` <= get_end().lsn.
  //
  // The view is empty if the first entry is not in memory. It is valid until the next storage call.
  virtual std::string_view read_cached(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes) = 0;
  // Calls `callback` exactly once, later, on the same thread, unless the storage is destroyed.
  virtual void read(Lsn first_lsn, Lsn last_lsn, std::size_t max_bytes, ReadCallback callback) = 0;
};

class LogStorage {
 public:
  virtual ~LogStorage() = default;

  // The result is the same as before the restart if the disk is proven current, and new otherwise.
  virtual Incarnation get_incarnation() const = 0;
  // Returns true if the disk is known to have lost synced data. Persists until clear_damaged().
  virtual bool is_damaged() const = 0;
  virtual void clear_damaged() = 0;
  // Continues as a new incarnation, because the current one has lost synced data. A reverted
  // process repeats its random numbers, so `entropy` has to come from another machine.
  virtual void replace_incarnation(std::uint64_t entropy) = 0;

  // Returns the ID of the cluster that the logs belong to. It is empty until a data node has sent
  // it.
  virtual const std::string& get_cluster_id() const = 0;
  // Returns true if release 0.3 or earlier wrote the logs, and no ID has been bound since.
  virtual bool predates_cluster_ids() const = 0;
  // Returns true if the stored cluster version implies that every log node has its cluster's ID.
  virtual bool is_cluster_id_required() const = 0;

  // No lease that this or an earlier run of the node has granted, and that may still be in use, is
  // longer than this.
  virtual Duration get_max_lease_duration() const = 0;

  virtual std::vector<ShardId> list_logs() const = 0;
  // Returns nullptr if the log does not exist. The pointer is valid until delete_log.
  virtual StoredLog* find_log(ShardId shard_id) = 0;
  // Creates an empty log together with its `state`. Precondition: it does not exist.
  virtual StoredLog& create_log(ShardId shard_id, std::string_view state) = 0;
  // Deletes the log's entries, state and snapshots.
  virtual void delete_log(ShardId shard_id) = 0;
  // Works like delete_log, but keeps all data after `common_lsn` until an operator discards it.
  virtual void quarantine_log(ShardId shard_id, Lsn common_lsn) = 0;

  // Returns false while the journal is full or the space is critical. It is advisory: an election
  // ignores it for the previous primary's uncommitted entries and the epoch record.
  virtual bool can_append(std::size_t byte_count) const = 0;
  // Returns false only while the journal is full.
  virtual bool can_append_despite_low_space() const = 0;
  virtual SpaceLevel get_space_level() const = 0;

  virtual std::uint64_t get_write_sequence() const = 0;
  virtual std::uint64_t get_synced_sequence() const = 0;
};

}  // namespace keelkv::log
