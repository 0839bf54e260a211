#pragma once

#include <optional>

#include "log/node/node_resources.h"
#include "log/storage/snapshot_file.h"

namespace keelkv::log {

// Writes an incoming snapshot at the node's snapshot rate, verifies it and hands it to its log.
// Deletes the file if it is destroyed before that. All calls block.
class SnapshotReceiver {
 public:
  SnapshotReceiver(NodeResources& resources, ShardId shard);
  SnapshotReceiver(const SnapshotReceiver&) = delete;
  SnapshotReceiver& operator=(const SnapshotReceiver&) = delete;
  ~SnapshotReceiver();

  Status add_section(std::uint64_t tag, std::uint64_t checksum, std::string_view bytes);

  // Succeeds once the log durably holds this snapshot or a newer one. For `must_be_in_log`, see
  // LogCatalog::store_snapshot.
  Status store(const SnapshotDescription& description, bool must_be_in_log);

 private:
  Status create_writer();
  Status verify_file(const SnapshotDescriptor& descriptor);

  NodeResources& resources_;
  const ShardId shard_;
  const std::uint64_t file_id_;
  std::optional<SnapshotFileWriter> writer_;
  bool is_adopted_ = false;
};

}  // namespace keelkv::log
