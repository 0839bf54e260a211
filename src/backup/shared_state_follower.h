#pragma once

#include "backup/catalog.h"
#include "control/cluster_map.h"

namespace keelkv::backup {

// Derives a catalog's history of users and settings from the system log.
class SharedStateFollower {
 public:
  // The reader has skipped the entries up to `lsn`, and continues from `map`.
  void add_snapshot(const control::ClusterMap& map, Lsn lsn);
  Status add_entry(const log::EntryView& entry);

  // Moves what was added into `history`. The reader has reached `map` at `lsn`. The entries that
  // `history` lacks were acknowledged within `window`. `round_time` precedes the reader's query.
  // `late_entries` is the result of collect_late_entries() for them.
  void update_history(const control::ClusterMap& map, Lsn lsn, TimeRange window,
                      UnixMilliseconds round_time, std::span<const log::LateEntries> late_entries,
                      SharedStateHistory& history);

 private:
  struct Snapshot {
    Lsn lsn = 0;
    UsersAndSettings state;
  };

  struct Entry {
    Lsn lsn = 0;
    UnixMilliseconds timestamp = 0;
    bool is_time_disputed = false;
    std::vector<control::SharedEntry> changes;
  };

  std::optional<Snapshot> snapshot_;
  std::vector<Entry> entries_;
  Epoch epoch_ = 0;  // This is the epoch of the last entry, or 0 if none follows the snapshot.
};

}  // namespace keelkv::backup
