#pragma once

#include <string>
#include <vector>

#include "shard/divergence_monitor.h"
#include "shard/fork_coordinator.h"
#include "shard/receipt.h"

namespace keelkv::shard {

// Passes each record of a committed entry to the part of the shard copy that it concerns.
class EntryReplayer {
 public:
  EntryReplayer(ForkCoordinator& forks, DivergenceMonitor& divergence, OutcomeKeeper& outcomes)
      : forks_(forks), divergence_(divergence), outcomes_(outcomes) {}

  // The listener may be null.
  void set_receipt_listener(ReceiptListener* listener) { receipt_listener_ = listener; }
  ReceiptListener* find_receipt_listener() const { return receipt_listener_; }

  // `entries` follow the record at `applied_lsn`, and are about to be applied.
  void prefetch_entries(store::Database& database, std::string_view entries, Lsn applied_lsn);
  // Applies the records of `entry` from `first_lsn` on. With `may_offload`, it stops in a slow
  // record as Database::apply_records() does. Returns the LSN of the first record that is neither
  // applied nor in `slow_records`.
  Result<Lsn> apply_records(store::Database& database, const log::EntryView& entry, Lsn first_lsn,
                            bool may_offload, std::vector<std::string>& slow_records);
  // Compares `database` with the digest prefix of the last change. apply_records() does that
  // itself, unless it leaves `slow_records`.
  Status check_last_change(const store::Database& database);
  // The copy continues from a snapshot at `lsn`.
  void restart_from(Lsn lsn) { prefetched_lsn_ = lsn; }

 private:
  ForkCoordinator& forks_;
  DivergenceMonitor& divergence_;
  OutcomeKeeper& outcomes_;
  ReceiptListener* receipt_listener_ = nullptr;
  Lsn prefetched_lsn_ = 0;
  std::size_t remaining_entry_bytes_ = 0;
  std::vector<std::string_view> record_batch_;
  std::string unchecked_prefix_;
  log::Position unchecked_position_;
};

}  // namespace keelkv::shard
