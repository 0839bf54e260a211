#include "server/endpoint/channel_call.h"

#include "base/injection.h"
#include "server/endpoint/endpoint_streams.h"

namespace keelkv::server {

Failure deny_uncertainty(Failure failure, Slot slot) {
  return failure.outcome == Outcome::kUncertain ? make_unanswered_failure(slot)
                                                : std::move(failure);
}

void ChannelCall::cancel_requests() {
  pending_count_ = 0;
  next_step_ = nullptr;
  for (const InternalRequestSender::RequestId id : std::exchange(request_ids_, {}))
    context_.streams.get_sender().cancel_request(id);
}

void ChannelCall::withdraw_requests() {
  for (const InternalRequestSender::RequestId id : request_ids_)
    context_.streams.get_sender().withdraw_request(id);
}

ChannelCall::ReplyHandler ChannelCall::wrap_handler(ReplyHandler handle_reply) {
  ++pending_count_;
  return [this, handle_reply = std::move(handle_reply)](InternalReply& reply) mutable {
    if (reply.stamp_floor != 0) context_.handle_stamp_floor(reply.stamp_floor);
    handle_reply(reply);
    if (--pending_count_ > 0) return;
    request_ids_.clear();
    if (next_step_) std::exchange(next_step_, nullptr)();
  };
}

void ChannelCall::send_client_request(Slot slot, std::string bytes, std::uint16_t flags,
                                      ReplyHandler handle_reply) {
  send_request_as((flags & kIsInternalRead) != 0 ? context_.part_client_id : context_.client.id,
                  slot, std::move(bytes), flags, std::move(handle_reply));
}

void ChannelCall::send_request_as(shard::ClientId id, Slot slot, std::string bytes,
                                  std::uint16_t flags, ReplyHandler handle_reply) {
  InternalRequestSender::Client client = context_.client;
  client.id = id;
  client.flags |= flags;
  request_ids_.push_back(context_.streams.get_sender().send_client_request(
      client, slot, std::move(bytes), wrap_handler(std::move(handle_reply))));
}

void ChannelCall::send_worker_request(Slot slot, std::string bytes, ReplyHandler handle_reply) {
  request_ids_.push_back(context_.streams.get_sender().send_request(
      slot, std::move(bytes), wrap_handler(std::move(handle_reply))));
}

void ChannelCall::continue_with(Step step) {
  if (pending_count_ == 0) return step();
  next_step_ = std::move(step);
}

// One request for each shard would miss a receipt that has moved.
void ChannelCall::search_receipt(std::span<const Slot> slots, bool may_write, Step step) {
  if (!context_.is_router_resend || reach_injection_point("bug_skip_receipt_search")) return step();
  const auto result = std::make_shared<std::optional<InternalReply>>();
  const auto handle_reply = [=](Slot slot, InternalReply& reply) {
    if (reply.has_record && (!reply.failure || reply.failure->outcome != Outcome::kUncertain)) {
      *result = std::move(reply);
    } else if (reply.failure && !*result) {
      *result = {.failure =
                     may_write ? make_uncertainty() : deny_uncertainty(*reply.failure, slot)};
    }
  };
  for (const Slot slot : slots) {
    for (const shard::ClientId id :
         {context_.connection_id, make_call_client_id(context_.client.stamp)})
      send_request_as(id, slot, std::string(kEmptyRequest), kIsResend,
                      std::bind_front(handle_reply, slot));
  }
  continue_with([this, result, step = std::move(step)]() mutable {
    *result ? finish_with_reply(std::move(**result)) : step();
  });
}

}  // namespace keelkv::server
