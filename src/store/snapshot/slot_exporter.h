#pragma once

#include <memory>
#include <string>

#include "base/slot.h"
#include "store/database.h"

namespace keelkv::store {

// Streams the keys and tokens of some slots from a primary: a snapshot of them, and then the
// effects of every transaction that has changed them since. Passing all chunks, in order, to
// Transaction::apply_effects() of a database in which those slots are empty reproduces their
// current state, uncommitted writes included.
class SlotExporter {
 public:
  SlotExporter(Database& database, const SlotSet& slots);
  ~SlotExporter();

  // Works for about 100 microseconds. No transaction may be open.
  void run_step();
  bool is_scan_complete() const;

  // Returns the size of the chunks that can be taken now. Writes during the scan count only after
  // it.
  std::size_t get_pending_bytes() const;
  // The size of the writes since the export began that have not been taken.
  std::size_t get_backlog_bytes() const;
  // Returns up to about 16 KiB plus one key name and one element, or an empty string.
  std::string take_chunk();

  // The export must start again: the slots were cleared during the scan, a finished transaction was
  // undone, or the database was destroyed.
  bool is_invalid() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace keelkv::store
