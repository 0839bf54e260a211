// How the EndpointChannel of a standalone connection executes consecutive reads of different shards
// as one read-only transaction, instead of one after another. See
// docs/contributors/transactions.md.
#include "base/injection.h"
#include "server/connection/client_connection.h"
#include "server/cross_shard/transaction_call.h"
#include "server/endpoint/endpoint_channel.h"

namespace keelkv::server {
namespace {

// A batch takes two rounds. Without one, each run of requests for the same shard takes one.
constexpr std::size_t kMinShardRunCount = 3;
constexpr std::size_t kMinBatchLimit = 8;
constexpr std::size_t kMaxBatchBytes = 256 * kKiB;

}  // namespace

// A router's resend may have a stored reply, which only an ordinary request finds.
bool EndpointChannel::may_batch_read(const ClientRequest& request) const {
  return has_total_order_ && streams_.has_version_5() && is_repeatable_read(*request.spec) &&
         !request.has_several_slots && request.bytes.size() <= kMaxChunkBytes && !is_watching() &&
         !is_current_request_resent();
}

bool EndpointChannel::try_start_read_batch() {
  finished_batch_.reset();
  std::size_t count = 0;
  std::size_t byte_count = 0;
  std::size_t shard_run_count = 0;
  for (const ShardStream* stream = nullptr;
       count < std::min<std::size_t>(requests_.size(), batch_limit_) &&
       byte_count < kMaxBatchBytes && requests_[count].is_batchable &&
       requests_[count].attempt == 0 && requests_[count].state == State::kUnsent;
       ++count) {
    const ShardStream* const previous =
        std::exchange(stream, &streams_.get_stream(requests_[count].slot));
    shard_run_count += stream != previous ? 1 : 0;
    byte_count += requests_[count].byte_count;
  }
  if (shard_run_count < kMinShardRunCount) return false;
  cross_shard::TransactionRequest transaction = cross_shard::parse_transaction_request(
      client_.get_command_table(), {request_bytes_.data(), byte_count});
  transaction.is_block = transaction.is_read_batch = true;
  requests_[0].is_exclusive = true;
  ChannelCall::Context context = make_call_context(0, /*uses_watches=*/false);
  context.finish = [this, count](const InternalReply& reply) { finish_read_batch(count, reply); };
  start_call(
      0, std::make_unique<cross_shard::TransactionCall>(std::move(context), std::move(transaction)),
      byte_count);
  return true;
}

void EndpointChannel::finish_read_batch(std::size_t count, const InternalReply& reply) {
  Details details = std::move(details_.extract(first_sequence_).mapped());
  finished_batch_ = std::move(details.call);
  call_bytes_ -= details.call_bytes;
  requests_[0].has_details = requests_[0].is_exclusive = false;
  requests_[0].state = State::kUnsent;
  wake();
  if (reply.failure) {
    // A hot key, a large value or a failed shard then affects fewer reads, and finally only its
    // own.
    reach_injection_point("endpoint_read_batch_failed");
    batch_limit_ = std::max(count / 4, kMinBatchLimit);
    for (std::size_t index = 0; index < count && count <= kMinBatchLimit; ++index)
      requests_[index].is_batchable = false;
    return;
  }
  batch_limit_ = std::min<std::size_t>(2 * batch_limit_, kMaxBatchCount);
  std::string_view replies = std::string_view(reply.bytes).substr(reply.bytes.find('\n') + 1);
  for (std::size_t index = 0; index < count; ++index) {
    if (routing_)
      routing_->unstored_replies.add_reply({requests_[0].stamp}, streams_.get_route_change_count());
    answer_batched_read(cross_shard::take_first_reply(replies));
  }
}

}  // namespace keelkv::server
