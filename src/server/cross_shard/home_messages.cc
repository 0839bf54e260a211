#include "server/cross_shard/home_messages.h"

#include "server/cross_shard/internal_message.h"

namespace keelkv::server::cross_shard {
namespace {

// Removes the first token from `reply`, and returns it.
resp::ReplyToken take_token(std::string_view& reply) {
  resp::ReplyToken token;
  reply.remove_prefix(resp::parse_reply_token(reply, token).byte_count);
  return token;
}

// Precondition: has_execute_result(reply).
std::string_view take_encoded_result(std::string_view& reply) {
  take_token(reply);
  return take_token(reply).text;
}

}  // namespace

std::string encode_execute_request(const ExecuteRequest& request,
                                   std::span<const std::string_view> words) {
  return encode_internal_request(request.is_read_only ? "EXECUTE-READ" : "EXECUTE", request, words);
}

std::string encode_resolve_request(const ResolveRequest& request) {
  return encode_internal_request("RESOLVE", request);
}

std::string encode_forget_request(const ForgetRequest& request) {
  return encode_internal_request("FORGET", request);
}

std::string encode_execute_result(const ExecuteResult& result) {
  std::string bytes;
  resp::ReplyWriter writer(bytes, resp::Protocol::kResp3);
  writer.write_push_header(1);
  write_internal_reply(writer, result);
  return bytes;
}

std::string_view remove_execute_result(std::string_view reply) {
  if (has_execute_result(reply)) take_encoded_result(reply);
  return reply;
}

Result<ExecuteReply> decode_execute_reply(std::string_view reply) {
  if (!has_execute_result(reply)) return ExecuteReply{.client_reply = reply};
  Result<ExecuteResult> result = ProtobufCodec<ExecuteResult>::decode(take_encoded_result(reply));
  if (!result) return std::unexpected(result.error());
  return ExecuteReply{*std::move(result), reply};
}

bool is_null_reply(std::string_view reply) {
  return !reply.empty() && take_token(reply).type == resp::ReplyType::kNull;
}

Result<Decision> decode_resolve_reply(std::string_view reply) {
  return decode_internal_reply<Decision>(reply);
}

}  // namespace keelkv::server::cross_shard
