#include "server/local_reads/relay_reader.h"

#include "base/codec.h"
#include "resp/request_parser.h"
#include "server/executor/port_executor.h"
#include "server/local_reads/local_reads.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kMaxPendingBytes = kMiB;

}  // namespace

void RelayReader::observe_item(const Item& item) {
  // The primary must get a read before the end of its client or its context.
  const auto is_affected = [&item](const PendingRead& read) {
    return item.value ==
           (item.type == ItemType::kClientEvent ? read.client_id : read.context_index);
  };
  if ((item.type == ItemType::kEndpointContext || item.type == ItemType::kClientEvent) &&
      std::ranges::any_of(reads_, is_affected)) {
    get_port().get_local_reads().get_statistics().unconfirmed_count += reads_.size();
    while (!reads_.empty()) finish_first_read(/*is_confirmed=*/false);
  }
  if (item.type == ItemType::kEndpointContext) record_context(item);
}

void RelayReader::record_context(const Item& item) {
  const auto index = static_cast<ContextIndex>(item.value);
  contexts_.erase(index);
  if (Result<RequestContext> context = decode<RequestContext>(item.payload))
    contexts_.emplace(index, *std::move(context));
}

void RelayReader::forward_announced_request(const Item& item, Slot slot) {
  forward_item_(item);
  get_port().get_local_reads().get_offer_guard().announce_request(index_, item.sequence, slot);
}

bool RelayReader::try_take_read(const Item& item, const RequestHeader& header) {
  const MonotonicTime now = get_port().read_clock();
  const ReadPromise* const promise = request_read(now);
  if (promise == nullptr) return false;
  const auto context = contexts_.find(header.context_index);
  arguments_.clear();
  const resp::ParseResult result =
      resp::RequestParser().parse(item.payload.substr(sizeof(header)), arguments_);
  const commands::CommandSpec* const spec =
      result.status == resp::ParseStatus::kComplete && !arguments_.empty()
          ? get_port().get_context().commands.resolve_command(arguments_)
          : nullptr;
  if (spec == nullptr || !is_repeatable_read(*spec) || header.slot >= kSlotCount ||
      context == contexts_.end() || pending_bytes_ > kMaxPendingBytes ||
      !link_.has_space(kMaxChunkBytes)) {
    ++get_port().get_local_reads().get_statistics().unsupported_count;
    return false;
  }
  const RequestContext& fields = context->second;
  std::string bytes(item.payload);
  const std::optional<Confirmation> confirmation = try_execute_read(
      {*spec, arguments_, header.slot, fields.user_name, fields.user_id, fields.is_resp3}, *promise,
      now, bytes);
  if (!confirmation) return false;
  pending_bytes_ += bytes.size();
  reads_.push_back({item.sequence, item.value, header.context_index, *confirmation,
                    item.payload.size(), std::move(bytes)});
  return true;
}

void RelayReader::finish_first_read(bool is_confirmed) {
  const PendingRead read = std::move(reads_.front());
  const std::string_view bytes = read.bytes;
  reads_.pop_front();
  pending_bytes_ -= bytes.size();
  if (!is_confirmed) {
    return forward_item_({ItemType::kEndpointRequest, 0, read.tag, read.client_id,
                          bytes.substr(0, read.request_bytes)});
  }
  link_.send_item(number_,
                  {ItemType::kLocalReply, 0, read.tag, 0, bytes.substr(read.request_bytes)});
  uncredited_cost_ += read.request_bytes - sizeof(RequestHeader) + kRequestOverheadBytes;
  if (uncredited_cost_ >= kRequestWindowBytes / 8)
    link_.send_item(number_, {ItemType::kRequestCredit, 0, 0, std::exchange(uncredited_cost_, 0)});
}

}  // namespace keelkv::server
