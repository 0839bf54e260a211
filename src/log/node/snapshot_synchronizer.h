#pragma once

#include <map>
#include <memory>

#include "io/thread_pool.h"
#include "log/node/snapshot_receiver.h"
#include "log/snapshot/bulk_client.h"

namespace keelkv::log {

// Keeps each log's snapshot as new as its other members' snapshots, and trims a log once another
// site is seen to hold a snapshot too. This completes an upload that missed this node or was
// interrupted, and replaces a damaged snapshot. It also copies the archives' holds of those
// members.
class SnapshotSynchronizer {
 public:
  explicit SnapshotSynchronizer(NodeResources& resources);

  // Polls the other members on the calling thread, and never returns.
  void run();

  // Copies the snapshot of `peer` for a log that ends before the peer's trim point. Thread-safe,
  // and does not block.
  void request_install(ShardId shard, const io::PeerAddress& peer);

 private:
  using ExtentMap = std::map<ShardId, LogExtent>;

  void synchronize_logs();
  void synchronize_log(const LogExtent& log, const io::PeerAddress& peer,
                       const LogExtent& peer_log);
  ExtentMap query_extents(const io::PeerAddress& peer);
  void copy_archive_holds();
  void start_copy(ShardId shard, const io::PeerAddress& peer, SnapshotOrigin origin);
  Status copy_snapshot(ShardId shard, const io::PeerAddress& peer, SnapshotOrigin origin);

  NodeResources& resources_;
  std::map<io::PeerAddress, std::unique_ptr<BulkClient>> clients_;
  std::uint64_t round_count_ = 0;
  ConcurrentSet<ShardId> copying_shards_;
  io::ThreadPool copy_threads_;
};

}  // namespace keelkv::log
