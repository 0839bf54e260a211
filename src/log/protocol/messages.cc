#include "log/protocol/messages.h"

#include "base/codec.h"

namespace keelkv::log {

bool can_vote_for(const AcceptorState& state, Incarnation incarnation, const Member& successor) {
  return confirms_predecessor(state.membership, successor) && !state.is_damaged &&
         successor.predecessor->incarnation == incarnation &&
         state.voting_incarnation == incarnation &&
         state.voting_generation == successor.predecessor->generation;
}

Message::Message() = default;

std::optional<MessageHeader> decode_message_header(std::string_view bytes) {
  ByteReader reader(bytes);
  MessageHeader header;
  decode_value(reader, header);
  return reader.has_failed() ? std::nullopt : std::optional(header);
}

std::optional<Message> decode_message(std::string_view bytes) {
  ByteReader reader(bytes);
  std::optional<Message> message(std::in_place);
  decode_value(reader, message->shard_id);
  decode_value(reader, message->body);
  message->payload = reader.get_remaining();
  if (reader.has_failed()) message.reset();
  return message;
}

void MessageSender::send(ConnectionId connection, ShardId shard_id, const MessageBody& body,
                         std::string_view payload) {
  head_.clear();
  ByteWriter writer(head_);
  encode_value(writer, shard_id);
  encode_value(writer, body);
  environment_.send(connection, head_, payload);
}

}  // namespace keelkv::log
