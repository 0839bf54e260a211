// Decides which objects share a parity object, and rebuilds damaged ones. See
// docs/contributors/formats/backup-archive.md and journal/archive-parity.md.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "backup/archive.h"

namespace keelkv::backup {

// All calls block and are thread-safe.
class ArchiveParity {
 public:
  explicit ArchiveParity(ObjectStore& store) : store_(store) {}

  // See the methods of Archive with these names.
  void enable_repairs() { stores_rebuilt_objects_ = true; }
  std::uint64_t get_repair_count() const { return repair_count_; }
  Result<std::vector<LogObject>> list_log_objects(ShardId shard);
  Status maintain_parity(ShardId shard, const ShardArchive& state,
                         std::span<const LogObject> log_objects);
  Status delete_objects_before(ShardId shard, Lsn lsn);

  // Reads the object `name` of `shard`, and rebuilds it if it is damaged. `stored_bytes` may be
  // null.
  Result<Object> read_object(ShardId shard, const std::string& name,
                             std::string* stored_bytes = nullptr);

  // Stores the object, and adds it to the parity of its predecessors.
  Status write_log_object(ShardId shard, const LogObject& object, std::string_view bytes);

  // Returns the stored bytes of a snapshot's object. The index object has no `object_index`.
  using SnapshotObjectSource = std::function<Result<std::string>(
      const std::string& name, std::optional<std::size_t> object_index)>;
  // Writes all parity objects of `snapshot`, and calls `source` on several threads.
  Status write_snapshot_parity(ShardId shard, const ArchivedSnapshot& snapshot,
                               const SnapshotObjectSource& source);

 private:
  struct ShardState {
    // This excludes a deletion while parity is added to older objects.
    std::mutex maintenance_mutex;
    std::mutex append_mutex;
    std::string open_parity_name;  // The next log object may join this group.
  };

  ShardState& get_state(ShardId shard);
  Result<std::vector<std::string>> list_candidates(ShardId shard, const std::string& name);
  Result<std::string> rebuild_object(ShardId shard, const std::string& name, const Error& damage);
  Status write_snapshot_group(ShardId shard, const ArchivedSnapshot& snapshot,
                              std::size_t group_index, const SnapshotObjectSource& source);
  // Writes one group with the first of `objects` and its intact successors, which it removes from
  // `objects`. Returns the number of bytes read.
  Result<std::size_t> write_log_group(ShardId shard, std::span<const LogObject>& objects);
  Status add_log_parity(ShardId shard, const ShardArchive& state,
                        std::span<const LogObject> objects, std::span<const std::string> names);
  Status add_snapshot_parity(ShardId shard, const ShardArchive& state,
                             std::span<const std::string> names);

  ObjectStore& store_;
  std::atomic<bool> stores_rebuilt_objects_ = false;
  std::atomic<std::uint64_t> repair_count_ = 0;
  std::mutex states_mutex_;
  std::map<ShardId, ShardState> states_;
};

}  // namespace keelkv::backup
