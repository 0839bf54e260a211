#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace keelkv::store {

enum class TransactionMode : std::uint8_t {
  // A primary's reads see uncommitted writes and depend on them. Lookups delete expired keys.
  kLatest,
  // On a primary, for a read-only command of a connection that has no reply waiting for a commit:
  // views show the last committed version. Any other read of an uncommitted write switches the
  // transaction to kLatest.
  kCommitted,
  // It is read-only. A deadline that has passed, but is not below the expiry watermark, makes it
  // wait.
  kReplica,
  // A transaction switches to this from kLatest when it observes a key with a shared lock. Each of
  // its writes then checks the locks.
  kGuarded,
};

// Tracks which versions a Transaction reads, and which uncommitted writes it has observed.
class DependencyTracker {
 public:
  bool is_read_only() const { return mode_ == TransactionMode::kReplica; }
  // Makes the reply wait for every write executed so far.
  void depend_on_all_writes() { add_dependency(previous_lsn_); }

 protected:
  void switch_to_latest() {
    if (mode_ != TransactionMode::kCommitted) return;
    mode_ = TransactionMode::kLatest;
    must_retry_ = has_read_old_version_;
  }

  // The transaction's own LSN is left to its end, because its writes may still be rolled back.
  void add_dependency(Lsn lsn) {
    if (lsn == 0 || lsn > previous_lsn_) return;
    switch_to_latest();
    dependency_lsn_ = std::max(dependency_lsn_, lsn);
  }

  Lsn dependency_lsn_ = 0;
  Lsn previous_lsn_ = 0;  // This was the newest uncommitted write when the transaction began.
  TransactionMode mode_ = TransactionMode::kLatest;
  bool has_read_old_version_ = false;
  bool must_retry_ = false;
};

}  // namespace keelkv::store
