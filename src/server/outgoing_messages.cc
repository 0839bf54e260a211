#include "server/outgoing_messages.h"

namespace keelkv::server {
namespace {

// During a resharding, the gateways of other shards may serve a channel too; see
// SlotLocator::serves_channels().
bool has_subscribers_only_on(ShardId shard_id, const Message& message,
                             const control::Topology& topology) {
  if (message.scope != MessageScope::kShard || !topology.growing_shards.empty()) return false;
  const Slot slot = get_key_slot(message.channel);
  const control::ShardRoute* const owner = topology.find_slot_owner(slot);
  return owner != nullptr && owner->id == shard_id && !topology.moving_slots[slot];
}

}  // namespace

void OutgoingMessages::add_message(Message message, std::optional<ShardId> source_shard_id,
                                   const control::Topology& topology) {
  size_bytes_ += message.channel.size() + message.payload.size();
  if (source_shard_id && !cluster_message_sources_.contains(*source_shard_id) &&
      has_subscribers_only_on(*source_shard_id, message, topology)) {
    return shard_messages_[*source_shard_id].push_back(std::move(message));
  }
  if (source_shard_id) cluster_message_sources_.insert(*source_shard_id);
  cluster_messages_.push_back(std::move(message));
}

std::vector<OutgoingMessages::Batch> OutgoingMessages::take_batches() {
  std::vector<Batch> batches;
  batches.reserve(shard_messages_.size() + 1);
  for (auto& [id, messages] : shard_messages_) batches.push_back({id, std::move(messages)});
  if (!cluster_messages_.empty()) batches.push_back({std::nullopt, std::move(cluster_messages_)});
  *this = {};
  return batches;
}

std::string encode_broadcast(const std::vector<Message>& messages, ClusterVersion version) {
  std::string payload = encode(messages);
  if (version < ClusterVersion::k4) return payload;
  ByteWriter writer(payload);
  encode_value(writer, messages.front().id.value);
  for (const Message& message : messages) encode_value(writer, message.publisher.value);
  return payload;
}

Result<std::vector<Message>> decode_broadcast(std::string_view payload) {
  ByteReader reader(payload);
  std::vector<Message> messages;
  decode_value(reader, messages);
  MessageId id;
  if (!reader.is_at_end()) {
    decode_value(reader, id);
    for (Message& message : messages) decode_value(reader, message.publisher.value);
  }
  if (reader.has_failed() || !reader.is_at_end())
    return make_error(ErrorCode::kCorruption, "malformed messages of {} bytes", payload.size());
  for (Message& message : messages) message.id.value = id;
  return messages;
}

}  // namespace keelkv::server
