#include "server/endpoint/endpoint_stream.h"

#include "base/codec.h"

namespace keelkv::server {

EndpointStream::EndpointStream(Link& link, ShardId shard_id, Listener& listener)
    : link_(&link), listener_(listener), number_(link.open_endpoint_stream(shard_id, *this)) {}

EndpointStream::~EndpointStream() {
  if (link_ != nullptr) link_->close_stream(number_);
}

void EndpointStream::send_context(ContextIndex index, const RequestContext& context) {
  send_item({.type = ItemType::kEndpointContext, .value = index, .payload = encode(context)});
}

void EndpointStream::send_event(ClientKey client, ClientEvent event) {
  send_event(client.client_id, 0, {.context_index = client.context_index, .event = event});
}

void EndpointStream::report_departure(ClientKey client) {
  send_event(client.client_id, kIsClientGone,
             {.context_index = client.context_index, .event = ClientEvent::kEndOfInput});
}

void EndpointStream::unblock_request(ClientKey client, RequestTag tag,
                                     const std::optional<Failure>& failure) {
  ClientEventDetails details{.context_index = client.context_index, .event = ClientEvent::kUnblock};
  if (failure) {
    details.outcome = std::to_underlying(failure->outcome);
    details.error = failure->error;
  }
  send_event(client.client_id, tag, details);
}

void EndpointStream::acknowledge_replies(ClientKey client, shard::Stamp client_end_stamp) {
  send_event(client.client_id, client_end_stamp,
             {.context_index = client.context_index, .event = ClientEvent::kAcknowledge});
}

void EndpointStream::send_event(shard::ClientId client_id, std::uint64_t value,
                                const ClientEventDetails& details) {
  send_item({ItemType::kClientEvent, 0, value, client_id, encode(details)});
}

void EndpointStream::acknowledge_origin(ContextIndex index,
                                        const shard::Acknowledgement& acknowledgement) {
  link_->send_deferrable_item(
      number_, {ItemType::kOriginAcknowledgement, 0, 0, index, encode(acknowledgement)});
}

void EndpointStream::resume_client(shard::OriginId origin_id, shard::ClientId client_id) {
  if (const auto entry = withheld_bytes_.extract({origin_id, client_id})) {
    const ReplyCredit credit{origin_id, client_id, entry.mapped()};
    send_item({.type = ItemType::kReplyCredit, .payload = get_object_bytes(credit)});
  }
}

bool EndpointStream::handle_item(const Item& item) {
  ++received_count_;
  if (item.type != ItemType::kEndpointReply) [[unlikely]] {
    return handle_other_item(item);
  }
  deliver_reply(item, item.payload);
  return true;
}

// Returns the result of the listener.
inline bool EndpointStream::deliver_reply(const Item& item, std::string_view bytes) {
  StreamReply reply{item.sequence, bytes, decode_reply_lsn(item.value), (item.value & 1) != 0};
  if (!failure_ && messages_.empty()) [[likely]] {
    return listener_.handle_reply(reply);
  }
  std::optional<Failure> failure = std::exchange(failure_, {});
  std::vector<Message> messages = std::exchange(messages_, {});
  if (failure) reply.failure = &*failure;
  if (!messages.empty()) reply.messages = &messages;
  return listener_.handle_reply(reply);
}

bool EndpointStream::handle_other_item(const Item& item) {
  switch (item.type) {
    case ItemType::kEndpointStreamOpened:
      if (std::exchange(is_open_, true)) return false;
      listener_.handle_stream_open();
      return true;
    case ItemType::kLocalReply:
      // `failure_` and `messages_` belong to a reply that the relay still holds.
      listener_.handle_reply({.tag = item.sequence, .bytes = item.payload, .is_local = true});
      return true;
    case ItemType::kRelayProbe:
      return true;
    case ItemType::kCloseStream:
      lost_primary_ = item.payload;
      end_stream(std::nullopt);
      return true;
    case ItemType::kStampFloor:
      listener_.handle_stamp_floor(item.sequence, item.value);
      return true;
    case ItemType::kStreamEnd: {
      const auto redirection = decode<std::optional<Redirection>>(item.payload);
      if (redirection) end_stream(*redirection);
      return redirection.has_value();
    }
    case ItemType::kRequestCredit:
      if (item.value > sent_cost_ - credited_cost_) return false;
      credited_cost_ += item.value;
      if (std::exchange(needs_credit_, false)) listener_.handle_stream_space();
      return true;
    case ItemType::kLargeReply:
      return handle_large_reply(item);
    case ItemType::kEndpointFailure:
      return handle_failure(item);
    case ItemType::kEndpointMessages: {
      Result<std::vector<Message>> messages = decode<std::vector<Message>>(item.payload);
      if (messages) messages_.swap(*messages);
      return messages.has_value();
    }
    case ItemType::kProgress:
      if (item.value == std::to_underlying(Progress::kNeedsReplyMemory))
        return handle_memory_request(item);
      if (item.value > std::to_underlying(Progress::kReturned)) return false;
      listener_.handle_progress(item.sequence, static_cast<Progress>(item.value), item.payload);
      return true;
    case ItemType::kEndpointScriptReads: {
      const Result<ScriptReads> reads = decode<ScriptReads>(item.payload);
      if (reads) listener_.handle_script_reads(item.sequence, *reads, item.value);
      return reads.has_value();
    }
    case ItemType::kEndpointExpiry:
      listener_.handle_expiry(item.sequence);
      return true;
    default:
      return false;
  }
}

bool EndpointStream::handle_large_reply(const Item& item) {
  if (item.payload.size() < sizeof(LargeReplyHeader)) return false;
  const auto header = load_unaligned<LargeReplyHeader>(item.payload.data());
  const std::string_view bytes = item.payload.substr(sizeof(header));
  ReplyCredit credit{header.origin_id, header.client_id, bytes.size()};
  if (header.following_bytes > 0) {
    listener_.handle_reply_part(item.sequence, bytes, header.following_bytes,
                                (item.value & 1) != 0);
  }
  // The parts of a reply get their credit at its end, when the client has seen its size.
  const std::pair key(header.origin_id, header.client_id);
  if (header.following_bytes > 0 || !deliver_reply(item, bytes)) {
    withheld_bytes_[key] += std::exchange(credit.byte_count, 0);
  } else if (const auto entry = withheld_bytes_.extract(key)) {
    credit.byte_count += entry.mapped();
  }
  send_item({ItemType::kReplyCredit, 0, listener_.get_unreserved_reply_bytes(), bytes.size(),
             get_object_bytes(credit)});
  return true;
}

bool EndpointStream::handle_memory_request(const Item& item) {
  const Result<ReplyMemoryRequest> request = decode<ReplyMemoryRequest>(item.payload);
  if (!request) return false;
  // The client may have left, and released its context.
  if (const std::optional<Outcome> outcome = listener_.reserve_reply(item.sequence, *request)) {
    send_event(request->client.client_id, item.sequence,
               {.context_index = request->client.context_index,
                .event = ClientEvent::kReplyMemoryAnswer,
                .outcome = std::to_underlying(*outcome)});
  }
  return true;
}

bool EndpointStream::handle_failure(const Item& item) {
  Result<FailureDetails> details = decode<FailureDetails>(item.payload);
  if (!details || details->outcome > std::to_underlying(Outcome::kUncertain)) return false;
  failure_ = Failure{.outcome = static_cast<Outcome>(details->outcome),
                     .error = std::move(details->error),
                     .slot = details->slot,
                     .discards_block = details->discards_block};
  if (details->failed_writer) send_event(*details->failed_writer, ClientEvent::kFailureReceived);
  return true;
}

void EndpointStream::end_stream(const std::optional<Redirection>& redirection) {
  if (link_ != nullptr) std::exchange(link_, nullptr)->close_stream(number_);
  is_open_ = false;
  listener_.handle_stream_end(redirection);
}

void EndpointStream::handle_link_close() {
  link_ = nullptr;
  has_lost_link_ = true;
  end_stream(std::nullopt);
}

}  // namespace keelkv::server
