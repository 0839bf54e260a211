#pragma once

#include <optional>

#include "log/node/node_resources.h"
#include "log/storage/snapshot_file.h"

namespace keelkv::log {

enum class SnapshotOrigin {
  kUpload,   // A data node sends the snapshot.
  kCopy,     // A peer sends it, and the log must contain its position.
  kInstall,  // A peer sends it to a log that cannot catch up without it.
};

// Writes an incoming snapshot, verifies it and hands it to its log.
// Deletes the file if it is destroyed before that. All calls block.
class SnapshotReceiver {
 public:
  SnapshotReceiver(NodeResources& resources, ShardId shard, SnapshotOrigin origin);
  SnapshotReceiver(const SnapshotReceiver&) = delete;
  SnapshotReceiver& operator=(const SnapshotReceiver&) = delete;
  ~SnapshotReceiver();

  Status add_section(std::uint64_t tag, std::uint64_t checksum, std::string_view bytes);

  // Succeeds once the log durably holds this snapshot or a newer one.
  Status store(const SnapshotDescription& description);

  // See IncomingSnapshots::is_superseded().
  bool is_superseded(MonotonicTime now) const {
    return resources_.incoming_snapshots.is_superseded(file_id_, now);
  }

 private:
  Status create_writer();
  Status verify_file(const SnapshotDescriptor& descriptor);

  NodeResources& resources_;
  const ShardId shard_;
  const SnapshotOrigin origin_;
  FileSystem& file_system_;
  const std::uint64_t file_id_;
  std::optional<SnapshotFileWriter> writer_;
  bool is_adopted_ = false;
};

}  // namespace keelkv::log
