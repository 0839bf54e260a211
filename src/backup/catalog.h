// Describes what an archive contains, and the times that follow from it. See
// docs/contributors/formats/backup-archive.md.  A restore to time T has every write that was
// acknowledged before T, and none that was sent at or after T. Times in the catalog come from the
// median of the log nodes' clocks, unless noted.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/shared_state_history.h"
#include "base/result.h"
#include "base/slot.h"
#include "log/protocol/entry.h"
#include "log/protocol/late_entries.h"

namespace keelkv::backup {

struct ArchivedSnapshot {
  Lsn lsn = 0;
  UnixMilliseconds timestamp = 0;    // This is the snapshot's own timestamp, which may be wrong.
  std::uint64_t index_checksum = 0;  // Two snapshots at one LSN differ in their bytes.
  std::uint64_t object_count = 0;    // The index is not counted.
  UnixMilliseconds restorable_since = 0;
  UnixMilliseconds archive_time = 0;  // The snapshot is known to be older than this time.
};

// The entries in (base_lsn, end.lsn] are all archived.
struct LogSpan {
  Lsn base_lsn = 0;
  log::Position end;
  // Every write that was acknowledged before this time is at or below end.lsn.
  UnixMilliseconds complete_until = 0;
};

struct LostEntries {
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  UnixMilliseconds not_before = 0;  // None of them was acknowledged before this time.
};

// Represents the objects that the latest verification of a shard found missing or corrupt.
struct ShardDamage {
  std::vector<LostEntries> entries;
  std::set<Lsn> snapshot_lsns;

  bool is_empty() const { return entries.empty() && snapshot_lsns.empty(); }
  // Forgets the objects that retention has deleted. See ShardArchive::pruned_lsn.
  void erase_expired(Lsn pruned_lsn);
};

// Both ends are inclusive.
struct TimeRange {
  UnixMilliseconds earliest = 0;
  UnixMilliseconds latest = 0;

  bool contains(UnixMilliseconds time) const { return earliest <= time && time <= latest; }
  auto operator<=>(const TimeRange&) const = default;
};

struct ShardArchive {
  // They are ordered oldest first. Trimmed entries lie between two spans.
  std::vector<LogSpan> spans;
  std::vector<ArchivedSnapshot> snapshots;  // They are ordered oldest first.
  std::vector<SlotRange> initial_slots;
  // The shard owned no slot up to creation_time, and none from removal_time on.
  UnixMilliseconds creation_time = 0;
  std::optional<UnixMilliseconds> removal_time;
  Lsn pruned_lsn = 0;  // The entries up to this LSN and the snapshots below it have expired.
  ShardDamage damage;
  // A live migration is loading these slots at the end of the archived log.
  std::vector<SlotRange> loading_slots;
  // It was loading a slot at these times. The last period has no end while there are such slots.
  std::vector<TimeRange> load_periods;
  // Since this time, only a member that is absent or does not vote can have the next entries.
  std::optional<UnixMilliseconds> holder_wait_start = {};
  // Two members have received each other entry soon after its timestamp. Releases before 0.5 write
  // no such list.
  bool lists_late_entries = false;
  std::vector<log::LateEntries> late_entries = {};
  // A primary of release 0.4, which marks no takeover, may have written the log up to this LSN.
  Lsn last_unmarked_lsn = 0;
  bool has_observed_upgrade = false;  // A round has set that LSN after the finalization.

  bool exists_at(UnixMilliseconds time) const {
    return time > creation_time && (!removal_time || time < *removal_time);
  }
};

struct Catalog {
  static constexpr bool kHasSchema = true;

  std::string cluster_id;
  std::uint64_t writer_id = 0;         // It identifies the process that wrote the catalog.
  UnixMilliseconds creation_time = 0;  // This is the cluster's, or 0 if it is unknown.
  UnixMilliseconds expired_before = 0;
  // `shards` has every shard that existed before this time.
  UnixMilliseconds complete_until = 0;
  // No log object of format version 1 has an entry that was written after this time.
  UnixMilliseconds version1_end_time = 0;
  std::map<ShardId, ShardArchive> shards;
  SharedStateHistory shared_state;  // It is empty if release 0.4 has written the catalog.
  // This is the number of the catalog's copy, or 0 if it has none. Archive maintains it.
  std::uint64_t copy_number = 0;
  // It is random, and identifies the log::ArchiveHold. Releases before 0.5 write 0.
  std::uint64_t archive_id = 0;
  bool has_had_hold = false;           // A backup has requested the log::ArchiveHold.
  bool has_cluster_version_5 = false;  // The logs may have records of that version.
};

// A state from which a replay can start, and how far intact entries continue it.
struct ReplayBase {
  std::optional<ArchivedSnapshot> snapshot;  // Without one, the base is the empty shard.
  Lsn last_lsn = 0;
  TimeRange times;  // May be empty.

  Lsn get_lsn() const { return snapshot ? snapshot->lsn : Lsn(); }
};

// Returns the intact bases, oldest first.
std::vector<ReplayBase> list_replay_bases(const ShardArchive& shard);

// Returns the times to which the whole cluster can be restored, oldest first. A gap lies between
// two consecutive ranges. They include the load periods, which a restore detects by itself.
std::vector<TimeRange> list_restorable_ranges(const Catalog& catalog);
// Returns those times without the load periods.
std::vector<TimeRange> list_ranges_without_loads(const Catalog& catalog);

// Removes from `catalog` what only times before `cutoff` need.
void expire_before(Catalog& catalog, UnixMilliseconds cutoff);

enum class DamageScope : std::uint8_t {
  kAll,
  kAfterNewestSnapshot,  // This covers only damage that prevents a restore of the present.
};

// Fails with kCorruption if a shard has damage, and describes it.
Status check_no_damage(const Catalog& catalog, DamageScope scope = DamageScope::kAll);

}  // namespace keelkv::backup
