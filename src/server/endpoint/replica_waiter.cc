#include "server/endpoint/replica_waiter.h"

#include "resp/reply_parser.h"
#include "server/connection/client_connection.h"
#include "server/endpoint/endpoint_channel.h"

namespace keelkv::server {
namespace {

// Writes that this many replicas have applied need no further wait.
constexpr std::int64_t kReplicaCount = 2;

// Represents the worst reply so far.
struct WaitResult {
  std::size_t pending_count = 0;
  std::int64_t replica_count = INT64_MAX;
  std::string reply = {};
};

// The count is the last element of the reply of WAITAOF. Returns -1 for an error.
std::int64_t parse_replica_count(std::string_view reply) {
  resp::ReplyToken token;
  const std::size_t byte_count = resp::parse_reply_token(reply, token).byte_count;
  if (byte_count > 0 && byte_count < reply.size())
    return parse_replica_count(reply.substr(byte_count));
  return token.type == resp::ReplyType::kInteger ? token.integer : -1;
}

}  // namespace

void ReplicaWaiter::start_wait(ClientConnection& client, const EndpointStreams& streams,
                               const ClientRequest& request) {
  std::map<const ShardStream*, Slot> slots;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (written_groups_[slot / kSlotsPerGroup] &&
        (slot % kSlotsPerGroup == 0 ||
         &streams.get_stream(slot) != &streams.get_stream(slot - 1))) {
      slots.try_emplace(&streams.get_stream(slot), slot);
    }
  }
  if (slots.empty()) slots.emplace();
  const auto result = std::make_shared<WaitResult>(slots.size());
  const auto handle_reply = [this, &client, result](const Failure*, std::string_view reply) {
    if (const std::int64_t count = parse_replica_count(reply); count < result->replica_count) {
      result->replica_count = count;
      result->reply = reply;
    }
    if (--result->pending_count > 0) return;
    if (result->replica_count >= kReplicaCount) written_groups_.reset();
    client.finish_delegated_request([&] { client.get_reply().write_raw(result->reply); });
  };
  client.delegate_request();
  for (const auto& [stream, slot] : slots) {
    client.find_endpoint_channel()->submit_internal_request(slot, request.bytes,
                                                            /*may_write=*/false, handle_reply);
  }
}

}  // namespace keelkv::server
