#include "server/endpoint/replica_waiter.h"

#include "resp/reply_parser.h"
#include "server/connection/client_connection.h"
#include "server/endpoint/endpoint_channel.h"

namespace keelkv::server {
namespace {

// Writes that this many replicas have applied need no further wait.
constexpr std::int64_t kReplicaCount = 2;

// The count is the last element of the reply of WAITAOF. Returns -1 for an error.
std::int64_t parse_replica_count(std::string_view reply) {
  resp::ReplyToken token;
  const std::size_t byte_count = resp::parse_reply_token(reply, token).byte_count;
  if (byte_count > 0 && byte_count < reply.size())
    return parse_replica_count(reply.substr(byte_count));
  return token.type == resp::ReplyType::kInteger ? token.integer : -1;
}

// Executes one WAIT in rounds, each with a request for every shard that has uncovered slots. The
// handlers of those requests own it.
class WaitRun : public std::enable_shared_from_this<WaitRun> {
 public:
  // `finish` gets the reply with the lowest count, and that count.
  WaitRun(ClientConnection& client, const EndpointStreams& streams, std::string_view request,
          std::function<void(std::string_view, std::int64_t)> finish)
      : client_(client), streams_(streams), request_(request), finish_(std::move(finish)) {}

  // Precondition: `slots` is not empty.
  void start_round(const std::vector<Slot>& slots) {
    std::map<const ShardStream*, std::vector<Slot>> slots_by_stream;
    for (const Slot slot : slots) slots_by_stream[&streams_.get_stream(slot)].push_back(slot);
    route_change_count_ = streams_.get_route_change_count();
    request_count_ = slots_by_stream.size();
    reply_count_ = 0;
    for (const auto& [stream, shard_slots] : slots_by_stream) {
      client_.find_endpoint_channel()->submit_internal_request(
          shard_slots.front(), request_, /*may_write=*/false,
          std::bind_front(&WaitRun::handle_reply, shared_from_this(), stream, shard_slots));
    }
  }

 private:
  // A request follows its slot to another shard. A reply that has waited for an earlier one may be
  // so old that this slot has also moved back.
  bool may_have_other_sender(const ShardStream* stream, Slot slot) const {
    return &streams_.get_stream(slot) != stream ||
           (reply_count_ > 0 && streams_.get_route_change_count() > route_change_count_ + 1);
  }

  void handle_reply(const ShardStream* stream, const std::vector<Slot>& slots,
                    const Failure* /*failure*/, std::string_view reply) {
    if (const std::int64_t count = parse_replica_count(reply); count < replica_count_) {
      replica_count_ = count;
      reply_ = reply;
    }
    if (may_have_other_sender(stream, slots.front()))
      uncovered_slots_.insert(uncovered_slots_.end(), slots.begin(), slots.end());
    if (++reply_count_ < request_count_) return;
    if (uncovered_slots_.empty() || replica_count_ <= 0) return finish_(reply_, replica_count_);
    start_round(std::exchange(uncovered_slots_, {}));
  }

  ClientConnection& client_;
  const EndpointStreams& streams_;
  const std::string request_;
  const std::function<void(std::string_view, std::int64_t)> finish_;
  std::int64_t replica_count_ = INT64_MAX;
  std::string reply_;

  // These describe the current round.
  std::uint64_t route_change_count_ = 0;
  std::size_t request_count_ = 0;
  std::size_t reply_count_ = 0;
  std::vector<Slot> uncovered_slots_;
};

}  // namespace

void ReplicaWaiter::start_wait(ClientConnection& client, const EndpointStreams& streams,
                               const ClientRequest& request) {
  std::vector<Slot> slots;
  for (std::size_t group = 0; group < written_groups_.size(); ++group) {
    for (std::size_t index = 0; written_groups_[group] && index < kSlotsPerGroup; ++index)
      slots.push_back(static_cast<Slot>((group * kSlotsPerGroup) + index));
  }
  if (slots.empty()) slots.push_back(0);
  const auto finish = [this, &client](std::string_view reply, std::int64_t replica_count) {
    if (replica_count >= kReplicaCount) written_groups_.reset();
    client.finish_delegated_request([&] { client.get_reply().write_raw(reply); });
  };
  const auto run = std::make_shared<WaitRun>(client, streams, request.bytes, finish);
  client.delegate_request();
  run->start_round(slots);
}

}  // namespace keelkv::server
