// An archive's hold keeps the entries that its backup has yet to read, also while no backup runs.
// Log nodes store the holds from cluster version 4 on, and copy them from each other. See
// journal/durable-trim-holds.md.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/types.h"

namespace keelkv::log {

// A backup renews its hold every second, and counts as stopped after this time.
inline constexpr Duration kBackupIdleTimeout = 10s;

struct ArchiveHold {
  static constexpr bool kHasSchema = true;

  std::uint64_t archive_id = 0;
  // It rises when a backup continues a retired archive.
  std::uint64_t generation = 0;
  // The record stays, so that a node that has missed the retirement cannot undo it.
  bool is_retired = false;
  std::string location;  // It only helps an operator to recognize the archive.
  // See HoldTrimming. A status has only those that the node has trimmed beyond.
  std::map<ShardId, Lsn> archived_lsns;
  // This is the time since the sender has last heard from the backup, or first of the hold.
  std::uint64_t idle_ms = 0;

  // Of two records of one archive, the one with the higher version decides.
  std::pair<std::uint64_t, bool> get_version() const { return {generation, is_retired}; }
  bool is_backup_running() const { return 1ms * idle_ms < kBackupIdleTimeout; }
  bool operator==(const ArchiveHold&) const = default;
};

// Combines the records of several nodes, and returns the holds that are not retired.
inline std::vector<ArchiveHold> find_active_holds(std::vector<ArchiveHold> records) {
  std::ranges::sort(records, [](const ArchiveHold& left, const ArchiveHold& right) {
    return std::tuple(left.archive_id, right.get_version(), left.idle_ms) <
           std::tuple(right.archive_id, left.get_version(), right.idle_ms);
  });
  records.erase(std::ranges::unique(records, {}, &ArchiveHold::archive_id).begin(), records.end());
  std::erase_if(records, [](const ArchiveHold& hold) { return hold.is_retired; });
  return records;
}

}  // namespace keelkv::log
