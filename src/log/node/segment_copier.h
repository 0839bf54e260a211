#pragma once

#include "io/thread_pool.h"
#include "log/node/node_resources.h"

namespace keelkv::log {

// Implements LogServiceOptions::start_segment_copy over the peers' bulk service.
class SegmentCopier {
 public:
  explicit SegmentCopier(NodeResources& resources);

  // Does not block.
  void start_copy(ShardId shard, const io::PeerAddress& peer);

 private:
  NodeResources& resources_;
  io::ThreadPool threads_;
};

}  // namespace keelkv::log
