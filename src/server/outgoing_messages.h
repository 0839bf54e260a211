// Collects the Pub/Sub messages that a worker sends at the end of its iteration, grouped by the
// nodes that need them. See journal/shard-message-routing.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/topology.h"
#include "server/subscription_registry.h"

namespace keelkv::server {

class OutgoingMessages {
 public:
  struct Batch {
    std::optional<ShardId> shard_id;  // Only its copies need the batch. Otherwise all nodes do.
    std::vector<Message> messages;
  };

  // `source_shard_id` is the shard of the publisher's port.
  void add_message(Message message, std::optional<ShardId> source_shard_id,
                   const control::Topology& topology);
  std::size_t get_size_bytes() const { return size_bytes_; }

  // Sending the batches in their order preserves that of each port's messages.
  std::vector<Batch> take_batches();

 private:
  std::map<ShardId, std::vector<Message>> shard_messages_;
  std::vector<Message> cluster_messages_;
  std::set<ShardId> cluster_message_sources_;
  std::size_t size_bytes_ = 0;
};

// From cluster version 4 on, the ID that all of `messages` share follows them, and then each
// publisher.
std::string encode_broadcast(const std::vector<Message>& messages, ClusterVersion version);
Result<std::vector<Message>> decode_broadcast(std::string_view payload);

}  // namespace keelkv::server
