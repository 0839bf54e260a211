#pragma once

#include <vector>

#include "base/result.h"
#include "store/lock_conflict.h"
#include "store/transaction.h"

namespace keelkv::store {

// Writes and releases the lock records of transactions across shards, inside a transaction.
class PartLocks {
 public:
  explicit PartLocks(Transaction& transaction) : transaction_(transaction) {}

  // The results lack their effects and events.
  std::vector<LockRecord> list_locks();
  // The result may be null. It is valid until the lock ends.
  const LockRecord* find_lock(const AttemptId& attempt, Slot slot);

  // Makes the reply wait for every earlier write, and returns the last uncommitted one, or 0.
  Lsn depend_on_last_write() {
    transaction_.depend_on_all_writes();
    return transaction_.previous_lsn_;
  }

  // Makes the transaction wait if a lock excludes this access.
  void wait_for_key(const KeyLocation& location, bool is_write);
  // Makes the transaction wait for another request, which has a prior claim to the key.
  void wait_for_claim(const KeyLocation& location, bool is_write);
  // Makes the transaction wait until the database has no lock.
  void wait_for_all_locks();
  // Returns null unless the transaction waits for a lock.
  LockConflict* find_conflict();
  // Undoes the transaction, which then waits for nothing.
  void cancel_wait();

  // Sets `record.lsn`, and stores the record. Precondition: none of its keys needs a wait.
  void add_lock(LockRecord& record);
  // Deletes the lock, applies its effects and then `further_effects`, and returns its events. It
  // expires nothing first. Precondition: the lock exists. After an error, roll back.
  Result<std::vector<KeyspaceEvent>> commit_lock(const AttemptId& attempt, Slot slot,
                                                 std::string_view further_effects);
  // Deletes the lock, if it exists.
  void abort_lock(const AttemptId& attempt, Slot slot);
  // Aborts each lock that has a key or its address in `slots`.
  void abort_locks_in(const SlotSet& slots);

 private:
  Transaction& transaction_;
  DatabaseState& state_ = transaction_.state_;
};

}  // namespace keelkv::store
