// This file defines the watches of an endpoint's connection on several shards. Performs no I/O.
// See docs/contributors/transactions.md.
#pragma once

#include <map>

#include "server/endpoint/channel_call.h"
#include "server/executor/owned_arguments.h"

namespace keelkv::server {

// Lists the streams on which a client has watches. A shard forgets them when its stream ends.
class WatchedStreams {
 public:
  // The counts are those of `stream` when it got the watch.
  void add_stream(ShardStream& stream, std::uint64_t attempt, std::uint64_t slot_loss_count);
  void record_loss() { is_lost_ = true; }
  // Returns whether a watch may have missed a change.
  bool is_lost() const;
  // Returns the streams that still have the watches.
  std::vector<ShardStream*> list_active_streams() const;
  bool has_active_stream(ShardStream& stream) const;

 private:
  struct Counts {
    std::uint64_t attempt = 0;
    std::uint64_t slot_loss_count = 0;
  };

  std::map<ShardStream*, Counts> counts_;
  bool is_lost_ = false;
};

// Executes WATCH with one request for each slot, which the owner of that slot admits.
class WatchCall final : public ChannelCall {
 public:
  // `streams` outlives the call.
  WatchCall(Context context, commands::Arguments arguments, WatchedStreams& streams)
      : ChannelCall(std::move(context)), arguments_(arguments), streams_(streams) {}

  void start() override;

 private:
  const OwnedArguments arguments_;
  WatchedStreams& streams_;
  InternalReply reply_{.bytes = "+OK\r\n"};
};

}  // namespace keelkv::server
