#pragma once

#include "log/node/node_resources.h"
#include "log/node/segment_repairer.h"

namespace keelkv::log {

// Reads all segments and snapshots again and again, slowly and past the page cache, and reports the
// damaged ones for repair.
class Scrubber {
 public:
  Scrubber(NodeResources& resources, SegmentRepairer& repairer);

  // Scrubs on the calling thread, and never returns.
  void run();

 private:
  void scrub_segments(ShardId shard);
  Status verify_segment(ShardId shard, const SegmentDescriptor& segment, Lsn last_lsn);
  void scrub_snapshot(ShardId shard);
  Status verify_snapshot(ShardId shard, const SnapshotDescriptor& snapshot);

  NodeResources& resources_;
  SegmentRepairer& repairer_;
  std::unique_ptr<FileSystem> file_system_;
};

}  // namespace keelkv::log
