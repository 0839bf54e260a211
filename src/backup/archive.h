// This file defines the layout of a backup archive on an object store. See
// docs/contributors/formats/backup-archive.md.
#pragma once

#include <limits>
#include <memory>
#include <span>
#include <stop_token>

#include "backup/catalog.h"
#include "backup/object_envelope.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::backup {

class ArchiveParity;

struct LogObject {
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  // No entry was acknowledged before window.earliest, and all were committed by window.latest. This
  // holds whatever their timestamps are. An object of format version 1 has no window.
  std::optional<TimeRange> window;

  // A window is inverted if a wrong clock has set one of its ends, and then says nothing.
  bool has_valid_window() const { return window && window->earliest <= window->latest; }
  TimeRange get_window(const Catalog& catalog) const {
    if (window && !has_valid_window()) return {0, std::numeric_limits<UnixMilliseconds>::max() / 2};
    return window.value_or(TimeRange{0, catalog.version1_end_time});
  }
  bool operator==(const LogObject&) const = default;
};

// The objects that hold a range of entries, in order, and the entries that no object holds.
struct LogCoverage {
  std::vector<LogObject> objects;
  std::vector<LostEntries> lost_entries;
};

// Covers the entries in (base_lsn, last_lsn]. `objects` is sorted by first_lsn.
LogCoverage find_coverage(std::span<const LogObject> objects, Lsn base_lsn, Lsn last_lsn);

std::string get_object_name(ShardId shard, const LogObject& object);
std::vector<std::string> list_object_names(ShardId shard, const ArchivedSnapshot& snapshot);

// All calls block and are thread-safe. A missing or damaged object is rebuilt from its parity. If
// that is impossible, the error satisfies is_damage().
class Archive {
 public:
  explicit Archive(std::unique_ptr<ObjectStore> store);

  // Only the archive's writer may call this. From then on, a rebuilt object is stored again.
  void enable_repairs();
  std::uint64_t get_repair_count() const;

  Status reload_credentials() { return store_->reload_credentials(); }

  // Fails with kNotFound if the archive is empty. Converts a catalog of format version 1.
  Result<Catalog> read_catalog();
  Status write_catalog(const Catalog& catalog);

  Result<bool> has_shard_objects();

  // Objects can overlap after an interrupted round. Includes missing ones that can be rebuilt.
  Result<std::vector<LogObject>> list_log_objects(ShardId shard);
  Result<std::string> read_entries(ShardId shard, const LogObject& object);
  Status write_entries(ShardId shard, const LogObject& object, std::string_view entries);

  // The caller sets restorable_since and archive_time of the result. `visit_section` gets each
  // section, on several threads.
  Result<ArchivedSnapshot> write_snapshot(
      ShardId shard, log::SnapshotDownload& source, const std::stop_token& stop_token,
      const std::function<void(std::string_view)>& visit_section = {});

  // The archive must outlive the result.
  Result<std::unique_ptr<log::SnapshotDownload>> open_snapshot(ShardId shard,
                                                               const ArchivedSnapshot& snapshot);

  // Returns the sorted names of the objects of all snapshots of `shard`.
  Result<std::vector<std::string>> list_snapshot_objects(ShardId shard);

  // Reads the object, verifies its checksum, and returns the size of its payload.
  Result<std::size_t> verify_object(ShardId shard, const std::string& name);

  // Verifies a sample of the shard's parity objects, and writes some of those that are missing, as
  // for the objects of an earlier release. `log_objects` is the result of list_log_objects().
  Status maintain_parity(ShardId shard, const ShardArchive& state,
                         std::span<const LogObject> log_objects);

  // Deletes the entries at or below `lsn`, and the snapshots below it.
  Status delete_objects_before(ShardId shard, Lsn lsn);

 private:
  std::unique_ptr<ObjectStore> store_;
  std::shared_ptr<ArchiveParity> parity_;
};

}  // namespace keelkv::backup
