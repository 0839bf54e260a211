// Decides when a log node starts a sync. An append that no commit is waiting for shares the next
// sync that something else needs. Performs no I/O. See journal/append-pacing.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace keelkv::log {

// The sequence arguments are those of LogStorage.
class SyncScheduler {
 public:
  // Lets the mutations in (`previous_sequence`, `write_sequence`] wait until `deadline`. All other
  // mutations are due at once.
  void defer_mutations(std::uint64_t previous_sequence, std::uint64_t write_sequence,
                       MonotonicTime deadline) {
    if (previous_sequence > deferred_sequence_) due_sequence_ = previous_sequence;
    deferred_sequence_ = write_sequence;
    deadline_ = std::min(deadline_, deadline);
  }

  // Returns true if the storage has to be flushed, which also ends the wait of deferred mutations.
  bool update_due_sequence(std::uint64_t write_sequence, std::uint64_t synced_sequence,
                           MonotonicTime now) {
    if (write_sequence > std::max(deferred_sequence_, due_sequence_) ||
        due_sequence_ > synced_sequence || now >= deadline_) {
      due_sequence_ = write_sequence;
      deadline_ = MonotonicTime::max();
    }
    return deadline_ == MonotonicTime::max();
  }

  // Returns when the deferred mutations are due, or MonotonicTime::max() if there are none.
  MonotonicTime get_deadline() const { return deadline_; }

 private:
  std::uint64_t due_sequence_ = 0;
  std::uint64_t deferred_sequence_ = 0;
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace keelkv::log
