// Frames the Protobuf messages of transactions across shards as RESP requests and replies.
#pragma once

#include <span>
#include <string>

#include "base/protobuf.h"
#include "commands/command_context.h"
#include "commands/command_error.h"
#include "resp/reply_parser.h"

namespace keelkv::server::cross_shard {

inline constexpr std::size_t kHeaderIndex = 2;

// The row of such a request has these flags, which keep every client from sending it.
inline constexpr std::uint32_t kInternalFlags =
    commands::kNoAuth | commands::kNoScript | commands::kNoMulti | commands::kNoFork;

// Returns KEELKV `name` `header` `words`.
template <HasSchema Header>
std::string encode_internal_request(std::string_view name, const Header& header,
                                    std::span<const std::string_view> words = {}) {
  std::string request;
  resp::ReplyWriter writer(request);
  writer.write_array_header(kHeaderIndex + 1 + words.size());
  writer.write_bulk_string("KEELKV");
  writer.write_bulk_string(name);
  writer.write_bulk_string(ProtobufCodec<Header>::encode(header));
  for (const std::string_view word : words) writer.write_bulk_string(word);
  return request;
}

// Throws CommandError if the header is malformed.
template <HasSchema Header>
Header parse_internal_header(const commands::CommandContext& context) {
  Result<Header> header = ProtobufCodec<Header>::decode(context.arguments[kHeaderIndex]);
  if (!header) commands::throw_error("ERR {}", header.error().message);
  return *std::move(header);
}

template <HasSchema Message>
void write_internal_reply(resp::ReplyWriter& reply, const Message& message) {
  reply.write_bulk_string(ProtobufCodec<Message>::encode(message));
}

// For an error reply, returns an error with its text.
template <HasSchema Message>
Result<Message> decode_internal_reply(std::string_view reply) {
  resp::ReplyToken token;
  std::ignore = resp::parse_reply_token(reply, token);
  if (token.type == resp::ReplyType::kError)
    return make_error(ErrorCode::kInvalidArgument, "{}", token.text);
  if (!reply.starts_with('$'))
    return make_error(ErrorCode::kCorruption, "ERR a shard has sent a malformed reply");
  return ProtobufCodec<Message>::decode(token.text);
}

}  // namespace keelkv::server::cross_shard
