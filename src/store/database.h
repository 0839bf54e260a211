#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/result.h"
#include "base/slot.h"
#include "base/types.h"
#include "store/key_lookup.h"
#include "store/key_name.h"
#include "store/task_runner.h"
#include "store/transaction.h"

namespace keelkv::store {

class KeyCompressor;
class KeyLocks;

// Receives changes of clients' keys synchronously, so it must not call the Database. Changes are
// reported before they commit, and also when they are replayed. Undoing a change reports nothing.
class KeyObserver {
 public:
  virtual ~KeyObserver() = default;

  // May be called several times for one command.
  virtual void on_key_changed(std::string_view name) = 0;
  // This is called after delete_all_keys() or delete_slots().
  virtual void on_all_keys_changed() = 0;
  // This is called only on a primary, after on_key_changed().
  virtual void on_key_created(std::string_view /*name*/) {}
  virtual void on_key_expired(std::string_view name) = 0;
  virtual void on_hash_fields_expired(std::string_view name, bool is_key_deleted) = 0;
};

// Includes uncommitted writes, so a reply built from it needs Transaction::depend_on_all_writes().
struct DatabaseStatistics {
  std::uint64_t key_count = 0;
  std::uint64_t key_with_deadline_count = 0;
  // These are hashes in which at least one field has a deadline.
  std::uint64_t key_with_field_deadline_count = 0;
  std::uint64_t token_count = 0;
  std::uint64_t token_bytes = 0;
  std::uint64_t expired_key_count = 0;
  std::uint64_t expired_field_count = 0;
  std::uint64_t pending_free_count = 0;
  // The compressed keys take `compressed_bytes`, and their values have `compressed_logical_bytes`.
  std::uint64_t compressed_key_count = 0;
  std::uint64_t compressed_bytes = 0;
  std::uint64_t compressed_logical_bytes = 0;
  std::uint64_t saved_bytes = 0;  // They would take this much more memory without compression.
  std::uint64_t decompression_count = 0;
  // Increases whenever a transaction counts or scans the keys.
  std::uint64_t keyspace_read_count = 0;
};

// Represents the data of one shard copy. Performs no I/O and reads no clock. Not thread-safe, but
// it can be built on one thread and then used on another. Only one transaction is open at a time,
// and the methods that change state require that none is.
class Database {
 public:
  Database();
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  // Frees everything synchronously: destroy a large database on a background thread.
  ~Database();

  // `observer` may be null, which is faster.
  void set_observer(KeyObserver* observer);
  // Without a runner, run_background_step() does all background work itself.
  void set_task_runner(TaskRunner runner);
  // Removes the observer and the task runner, and aborts snapshots and exports. Call it before
  // passing the database to another thread.
  void detach_listeners();

  // The reference is the same for every transaction. End it with Transaction::finish().
  Transaction& begin(const TransactionOptions& options) {
    transaction_.reset(options);
    return transaction_;
  }

  // Drops the undo records of the transactions up to `lsn`.
  void mark_committed(Lsn lsn);
  // Undoes the transactions above `lsn`, none of which was marked as committed.
  void roll_back_to(Lsn lsn);

  // Applies the effects of committed transactions, in order. Precondition: no uncommitted write.
  // After an error the state is undefined and the copy must be rebuilt.
  Status apply_record(std::string_view effects);
  // This is faster, because it prefetches the keys. With `slow_records`, it stops inside a record
  // once that, or the large values since reset_replay_work(), have taken a few milliseconds. It
  // appends the rest of the record and all later records there. Nothing may read the database until
  // those have been applied too.
  Status apply_records(std::span<const std::string_view> records,
                       std::vector<std::string>* slow_records = nullptr);
  void reset_replay_work() { transaction_.replay_work_ = 0; }

  // Applies one section of a SnapshotWriter. The sections of a partition must be loaded in order.
  Status load_snapshot_section(std::string_view effects);
  // Moves all data of `other` here. Fails if a slot has keys in both, which the partitions of a
  // valid snapshot never have.
  Status merge_from(Database& other);
  // Call this after all sections and merges. Fails if the snapshot lacks a dictionary.
  Status finish_loading();

  KeyCompressor& get_compressor();
  // See KeyExpander::is_backlog_full().
  bool is_expansion_backlog_full(bool is_pipelined);

  // Starts loading the table cells, entries and sorted-set leaves that are about to be accessed. It
  // is best with 8 to 32 lookups.
  void prefetch(std::span<const KeyLookup> lookups) const;

  // Returns whether KeyExpirer::expire_keys() might delete something.
  bool may_have_expired_keys(UnixMilliseconds now_ms) const;
  // Returns the value of kExpiryWatermarkName, which may be uncommitted, or 0.
  UnixMilliseconds get_expiry_watermark() const;

  // Scans, key counts, delete_all_keys() and expire_keys() ignore the other slots, which are being
  // imported or are frozen for a move. All slots are served at first.
  void set_served_slots(const SlotSet& slots);

  // A transaction that observes one of `keys` ends with WaitReason::kLock, and they do not expire.
  void set_locked_keys(std::vector<KeyName> keys);
  KeyLocks& get_key_locks();
  // Sets the memory of an unfinished background write, which get_memory_bytes() includes.
  void set_fork_bytes(std::size_t fork_bytes);

  // A step frees deleted values and merges layered ones, for at most about 100 microseconds.
  bool has_background_work() const;
  void run_background_step();
  // Call this after a task has ended or a Fork was destroyed, which may allow more background work.
  void resume_merging();
  // Closes idle value cursors. Call it regularly.
  void tick(MonotonicTime now);

  // Includes old versions that are kept for undo or are waiting to be freed. It takes constant
  // time.
  std::size_t get_memory_bytes() const;
  DatabaseStatistics get_statistics() const;

  // A checksum of all keys, values and deadlines, including uncommitted writes and the hidden
  // keyspaces. It is independent of insertion order, encodings and hash seed. It takes constant
  // time.
  std::uint64_t get_digest() const;
  // Covers the keys and tokens of `slots`.
  std::uint64_t get_digest(const SlotSet& slots) const;
  // These also cover the order of each list.
  std::uint64_t get_ordered_digest() const;
  std::uint64_t get_ordered_digest(const SlotSet& slots) const;
  // Returns the ordered digest without the uncommitted transactions.
  std::optional<std::uint64_t> find_committed_digest() const;
  std::uint64_t get_metadata_digest() const;

  // The snapshot code in this directory uses this.
  DatabaseState& get_state() { return *state_; }

 private:
  friend class Fork;

  std::unique_ptr<DatabaseState> state_;
  Transaction transaction_;
};

}  // namespace keelkv::store
