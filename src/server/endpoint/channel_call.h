// This file defines a client's request that an endpoint answers from several internal ones.
// Performs no I/O. Not thread-safe. See docs/contributors/transactions.md.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "resp/reply_writer.h"
#include "server/endpoint/internal_request_sender.h"

namespace keelkv::server {

class PortExecutor;

// Returns an ID that no connection has. A shard executes one client's requests in order, so
// concurrent calls need their own.
constexpr shard::ClientId make_call_client_id(shard::Stamp stamp) {
  return (shard::ClientId{1} << 63) | stamp;
}

// Works in rounds, each of which sends requests and ends with their last reply. Its channel keeps
// the position of its reply, and destroys it after that or with the connection.
class ChannelCall {
 public:
  struct Context {
    EndpointStreams& streams;
    PortExecutor& port;
    InternalRequestSender::Client client;
    // This replaces the client's ID in requests without a receipt, so that they need not follow its
    // other requests.
    shard::ClientId part_client_id = 0;
    shard::ClientId connection_id = 0;
    resp::Protocol protocol = resp::Protocol::kResp2;
    bool is_router_resend = false;
    std::function<void(shard::Stamp)> handle_stamp_floor;
    // Takes the client's reply. It does not destroy the call.
    std::function<void(InternalReply&)> finish;
  };

  explicit ChannelCall(Context context) : context_(std::move(context)) {}
  ChannelCall(const ChannelCall&) = delete;
  ChannelCall& operator=(const ChannelCall&) = delete;
  virtual ~ChannelCall() { cancel_requests(); }

  virtual void start() = 0;
  // The channel calls this at each tick until the call has finished.
  virtual void handle_tick() {}
  // See RemoteChannel::unblock().
  virtual void unblock(const std::optional<Failure>& /*failure*/) {}

 protected:
  using ReplyHandler = InternalRequestSender::Callback;
  using Step = std::move_only_function<void()>;

  // These two add a request to the round. `flags` are further RequestFlags.
  void send_client_request(Slot slot, std::string bytes, std::uint16_t flags,
                           ReplyHandler handle_reply);
  void send_worker_request(Slot slot, std::string bytes, ReplyHandler handle_reply);
  // See InternalRequestSender::cancel_request(). No step follows.
  void cancel_requests();
  // See InternalRequestSender::withdraw_request().
  void withdraw_requests();
  // Runs `step` once all requests have their replies, which may be at once.
  void continue_with(Step step);
  // Runs `step` unless the request is a router's resend and one of `slots` has its receipt, or
  // cannot tell. No earlier endpoint can execute it on those slots afterwards.
  void search_receipt(std::span<const Slot> slots, bool may_write, Step step);

  // Precondition of both: no request is unanswered.
  void finish_with_reply(InternalReply reply) const { context_.finish(reply); }
  void finish_with_failure(Failure failure) const {
    finish_with_reply({.failure = std::move(failure)});
  }

  const Context context_;

 private:
  void send_request_as(shard::ClientId id, Slot slot, std::string bytes, std::uint16_t flags,
                       ReplyHandler handle_reply);
  ReplyHandler wrap_handler(ReplyHandler handle_reply);

  std::vector<InternalRequestSender::RequestId> request_ids_;
  std::size_t pending_count_ = 0;
  Step next_step_;
};

// Returns the failure of a request that writes nothing, in place of `failure`.
Failure deny_uncertainty(Failure failure, Slot slot);

}  // namespace keelkv::server
