#pragma once

#include <memory>
#include <optional>

#include "base/slot.h"
#include "store/database.h"
#include "store/snapshot/section_builder.h"
#include "store/snapshot/snapshot_digests.h"

namespace keelkv::store {

struct SnapshotOptions {
  // If set, only the keys and tokens of these slots, and no metadata.
  std::optional<SlotSet> slots;
  std::size_t partition_count = 1;
  // A section ends with the effect that reaches this size.
  std::size_t section_bytes = 256 * kKiB;
  // A value that takes more memory is copied in steps.
  std::size_t max_immediate_value_bytes = 64 * kKiB;
  // A step ends after this much work, in bytes written. The default takes about 100 microseconds.
  std::size_t step_cost_bytes = 192 * kKiB;
};

// Serializes a Database as it was at the writer's construction (the cut), in short steps between
// transactions and without fork. A key that is about to change before the scan has reached it is
// written first. See journal/snapshots.md.
//
// The cut includes uncommitted writes. The snapshot is aborted if one of them is undone, if tables
// that the scan has not passed are cleared, or if the database is destroyed.
class SnapshotWriter {
 public:
  SnapshotWriter(Database& database, const SnapshotOptions& options);
  ~SnapshotWriter();

  // Does the work of SnapshotOptions::step_cost_bytes. No transaction may be open.
  void run_step();

  // Writes produce sections too, so the caller should take them even while it does not step.
  std::optional<SnapshotSection> take_section();
  std::size_t get_pending_bytes() const;

  // All sections have been produced, though not necessarily taken.
  bool is_complete() const;
  // Can still become true after is_complete().
  bool is_aborted() const;

  // Returns the digest of the state at the cut.
  SnapshotDigests get_digests() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace keelkv::store
