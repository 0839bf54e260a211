#pragma once

#include <bitset>

#include "server/executor/shard_channel.h"

namespace keelkv::server {

class ClientConnection;
class EndpointStreams;

// Executes WAIT and WAITAOF for an endpoint's connection, on each shard that may have one of its
// writes. The reply has the lowest counts.
class ReplicaWaiter {
 public:
  static bool is_wait_command(const commands::CommandSpec& spec) {
    return spec.name == "wait" || spec.name == "waitaof";
  }

  void record_write(Slot slot) { written_groups_[slot / kSlotsPerGroup] = true; }
  // The connection may have written any slot through another endpoint.
  void record_unknown_writes() { written_groups_.set(); }
  // Delegates the current request. Precondition: the channel has no unanswered request.
  void start_wait(ClientConnection& client, const EndpointStreams& streams,
                  const ClientRequest& request);

 private:
  static constexpr std::size_t kSlotsPerGroup = 64;

  std::bitset<kSlotCount / kSlotsPerGroup> written_groups_;
};

}  // namespace keelkv::server
