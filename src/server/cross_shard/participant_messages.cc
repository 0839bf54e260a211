#include "server/cross_shard/participant_messages.h"

#include "base/work_monitor.h"
#include "server/cross_shard/internal_message.h"

namespace keelkv::server::cross_shard {

std::string encode_prepare_request(const PrepareRequest& request,
                                   std::span<const std::string_view> words) {
  return encode_internal_request("PREPARE", request, words);
}

std::string encode_release_request(const ReleaseRequest& request) {
  return encode_internal_request("RELEASE", request);
}

bool is_release_request(std::string_view first_part) {
  return first_part.starts_with("*3\r\n$6\r\nKEELKV\r\n$7\r\nRELEASE\r\n");
}

std::string encode_read_request(const ReadRequest& request,
                                std::span<const std::string_view> words) {
  return encode_internal_request("READ", request, words);
}

std::string encode_validate_request(const ValidateRequest& request) {
  return encode_internal_request("VALIDATE", request);
}

void write_part_reply(resp::ReplyWriter& reply, PartResult& result) {
  constexpr std::size_t kMaxEmbeddedReplyBytes = 256 * kKiB;
  // The limit is that of a client's reply, and the exports have their own.
  constexpr std::size_t kOverheadBytesPerExport = 64;
  std::size_t limit = reply.set_position_limit(SIZE_MAX);
  for (const ExportedKey& key : result.exported_keys)
    limit += std::min(SIZE_MAX - limit,
                      key.name.size() + key.get_value_bytes() + kOverheadBytesPerExport);
  reply.set_position_limit(limit);
  if (result.replies.size() <= kMaxEmbeddedReplyBytes) return write_internal_reply(reply, result);
  announce_allocation(result.replies.size());
  const std::string replies = std::move(result.replies);
  result.replies.clear();
  write_internal_reply(reply, result);
  reply.write_raw(replies);
}

Result<PartResult> decode_part_reply(std::string reply) {
  Result<PartResult> result = decode_internal_reply<PartResult>(reply);
  resp::ReplyToken token;
  const std::size_t header_bytes = resp::parse_reply_token(reply, token).byte_count;
  if (result && header_bytes < reply.size())
    result->replies = std::move(reply.erase(0, header_bytes));
  return result;
}

Result<ReleaseResult> decode_release_reply(std::string_view reply) {
  return decode_internal_reply<ReleaseResult>(reply);
}

}  // namespace keelkv::server::cross_shard
