#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "store/key.h"

namespace keelkv::store {

class UndoLog;

// Remembers the hashes of a primary's latest committed changes, so that a read without locks can be
// validated. It records nothing, and has no memory, unless such reads are in use.
class RecentChanges {
 public:
  bool is_active() const { return !changes_.empty(); }

  // A read has seen the database at `lsn`, which is its latest record.
  void record_read(Lsn lsn);
  // Call this while is_active(), before the records up to `lsn` leave `undo_log`.
  void record_commit(const UndoLog& undo_log, Lsn lsn);
  // Makes the validation of every earlier read fail.
  void reset() { *this = RecentChanges(); }
  // Stops recording after many calls without a read.
  void tick();

  // Returns false only if no record above `lsn`, committed or not, has changed one of `keys`.
  bool may_have_changed(const UndoLog& undo_log, std::span<const KeyLocation> keys, Lsn lsn) const;

 private:
  struct Change {
    std::uint64_t hash = 0;
    Lsn lsn = 0;
  };

  std::vector<Change> changes_;  // This is a ring.
  std::uint64_t change_count_ = 0;
  Lsn complete_lsn_ = 0;  // The ring has every committed change above this.
  int idle_tick_count_ = 0;
};

}  // namespace keelkv::store
