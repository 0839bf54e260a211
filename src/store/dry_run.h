#pragma once

#include <string>
#include <vector>

#include "store/key_name.h"
#include "store/transaction.h"

namespace keelkv::store {

class KeyObserver;

// Undoes the writes that a transaction makes while this exists, and hides them from the database's
// KeyObserver. What they have read still counts for the dependencies and waits of the transaction.
//
// Open the keys first, so that the deletion of expired ones is no part of the dry run.
class DryRun {
 public:
  struct Writes {
    std::string effects;
    std::vector<KeyName> changed_keys;  // These are sorted and distinct, and include hidden keys.
    SizeChange size_change;
  };

  // `observer` learns of the writes instead, unless it is null.
  explicit DryRun(Transaction& transaction, KeyObserver* observer = nullptr);
  DryRun(const DryRun&) = delete;
  DryRun& operator=(const DryRun&) = delete;
  // Invalidates every Key.
  ~DryRun();

  // Returns what has been written since `savepoint`, or since the start.
  Writes get_writes(const Transaction::Savepoint& savepoint) const;
  Writes get_writes() const { return get_writes(start_); }
  // Returns a savepoint after which the effects can be decoded without the earlier ones.
  Transaction::Savepoint begin_section();

 private:
  Transaction& transaction_;
  KeyObserver* const observer_;
  const bool was_measuring_size_;
  const Transaction::Savepoint start_;
};

}  // namespace keelkv::store
