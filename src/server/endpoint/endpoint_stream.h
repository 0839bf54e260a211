// The endpoint's end of one endpoint stream. Performs no I/O. Not thread-safe.
// See docs/contributors/endpoints.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>
#include <vector>

#include "server/endpoint/stream_protocol.h"
#include "server/executor/failure.h"
#include "server/executor/script_reads.h"
#include "server/forwarding/link.h"
#include "server/subscription_registry.h"

namespace keelkv::server {

struct StreamReply {
  RequestTag tag = 0;
  std::string_view bytes;  // These follow the parts, if there were any.
  // This is the LSN of the request's record if `has_record`, and it may otherwise be 0. It is
  // durable in two sites.
  Lsn lsn = 0;
  bool has_record = false;
  // Without this, the outcome is kExecuted or kRejected. `bytes` has its text in any case.
  Failure* failure = nullptr;
  std::vector<Message>* messages = nullptr;  // The request has published these.
  bool is_local = false;  // The relay's copy may have answered it, unseen by the primary.
};

// Sends requests to one copy of a shard, which relays them to the primary. The link batches the
// items of all its streams into one frame. It keeps no request, and cannot be reopened.
//
// One client's requests execute and are answered in order. Replies of different clients may
// overtake each other. A primary that cannot serve ends the stream instead of refusing requests.
class EndpointStream final : private Link::Receiver {
 public:
  // No method of the stream calls the listener. The listener may call the stream, and may destroy
  // it only in handle_stream_end().
  class Listener {
   public:
    virtual ~Listener() = default;

    // The relay has reached the primary. Nothing but a probe may be sent before this.
    virtual void handle_stream_open() = 0;
    // The outcome of each unanswered request is unknown, and the parts of its reply are void.
    virtual void handle_stream_end(const std::optional<Redirection>& redirection) = 0;
    // Follows a has_space() that returned false.
    virtual void handle_stream_space() = 0;
    // Returns false if the client's buffers are full. The primary then soon executes nothing for
    // it, until resume_client().
    virtual bool handle_reply(const StreamReply& reply) = 0;
    // `following_bytes` of the reply have yet to arrive.
    virtual void handle_reply_part(RequestTag tag, std::string_view part,
                                   std::uint64_t following_bytes, bool has_record) = 0;
    // Returns the size up to which the reply of a write needs no reservation.
    virtual std::uint64_t get_unreserved_reply_bytes() const { return kReplyWindowBytes; }
    // Returns the outcome of ClientEvent::kReplyMemoryAnswer, or nothing for an unknown request.
    virtual std::optional<Outcome> reserve_reply(RequestTag /*tag*/,
                                                 const ReplyMemoryRequest& /*request*/) {
      return Outcome::kExecuted;
    }
    // Unless `resolved_request` is empty, a resend must use these RESP bytes.
    virtual void handle_progress(RequestTag tag, Progress progress,
                                 std::string_view resolved_request) = 0;
    // These two follow the `session_flags` of the context, and precede the reply.
    virtual void handle_script_reads(RequestTag /*tag*/, const ScriptReads& /*reads*/,
                                     Lsn /*lsn*/) {}
    virtual void handle_expiry(RequestTag /*tag*/) {}
    // Precedes the refusal of a request whose stamp is not above `floor`.
    virtual void handle_stamp_floor(RequestTag /*tag*/, shard::Stamp /*floor*/) {}
  };

  // `link` comes from WorkerLinks::find_link(), and `listener` must outlive the stream.
  EndpointStream(Link& link, ShardId shard_id, Listener& listener);
  // Ends the stream, which cancels its unexecuted requests.
  ~EndpointStream() override;

  bool is_open() const { return is_open_; }
  // Asks the relay for an item. A relay is silent while get_received_count() stays the same.
  void send_probe() { send_item({.type = ItemType::kRelayProbe}); }
  std::uint64_t get_received_count() const { return received_count_; }

  // These two tell why the stream has ended. The second is empty unless the relay has lost the
  // primary on that node.
  bool has_lost_link() const { return has_lost_link_; }
  const std::string& get_lost_primary() const { return lost_primary_; }

  // --- These require is_open() ---

  // Defines `index` for the later requests. It may replace an earlier definition.
  void send_context(ContextIndex index, const RequestContext& context);
  // An origin can expire on the shard once no context names it. Precondition: its clients are
  // closed.
  void release_context(ContextIndex index) {
    send_item({.type = ItemType::kEndpointContext, .value = index});
  }
  // Returns whether a request of `byte_count`, or its next part, may be sent now.
  bool has_space(std::size_t byte_count) {
    byte_count = std::min(byte_count, kMaxChunkBytes);
    // Large requests leave a part of the window to small ones.
    if (sent_cost_ - credited_cost_ + (4 * byte_count) >= kRequestWindowBytes) [[unlikely]] {
      needs_credit_ = true;
      return false;
    }
    return link_->has_space(byte_count);
  }
  // Sends the first kMaxChunkBytes of `bytes`, and returns how many it has sent. Pass the rest with
  // the same arguments before the client's next request or event other than kClose.
  // Precondition: has_space().
  std::size_t send_request(RequestTag tag, shard::ClientId client_id, RequestHeader header,
                           std::string_view bytes) {
    const std::string_view part = bytes.substr(0, kMaxChunkBytes);
    header.following_bytes = bytes.size() - part.size();
    sent_cost_ += part.size() + kRequestOverheadBytes;
    link_->send_item(number_, {ItemType::kEndpointRequest, 0, tag, client_id, part},
                     get_object_bytes(header));
    return part.size();
  }
  // Asks the primary to end the stream after the replies of the requests that it has executed.
  void request_drain() { send_item({.type = ItemType::kDrainStream}); }
  // `event` is kUnwatch, kEndOfInput or kClose.
  void send_event(ClientKey client, ClientEvent event);
  // Sends ClientEvent::kEndOfInput with kIsClientGone.
  void report_departure(ClientKey client);
  // Ends the request `tag` if it is blocked, with `failure` or else as if it had timed out.
  void unblock_request(ClientKey client, RequestTag tag, const std::optional<Failure>& failure);
  // Answers Progress::kAwaitsAcknowledgement. See RequestHeader::client_end_stamp.
  void acknowledge_replies(ClientKey client, shard::Stamp client_end_stamp);
  // Lets the shard delete receipts of the context's origin. It waits briefly for another item.
  void acknowledge_origin(ContextIndex index, const shard::Acknowledgement& acknowledgement);
  // Returns the credit that Listener::handle_reply() has withheld, if any. Call it at the latest
  // when the client waits for nothing but a reply of this stream.
  void resume_client(shard::OriginId origin_id, shard::ClientId client_id);
  // Drops that credit after ClientEvent::kClose.
  void forget_client(shard::OriginId origin_id, shard::ClientId client_id) {
    withheld_bytes_.erase({origin_id, client_id});
  }

 private:
  // Link::Receiver
  bool handle_item(const Item& item) override;
  void handle_link_space() override { listener_.handle_stream_space(); }
  void handle_link_close() override;

  void send_item(const Item& item) {
    if (link_ != nullptr) link_->send_item(number_, item);
  }
  void send_event(shard::ClientId client_id, std::uint64_t value,
                  const ClientEventDetails& details);
  bool handle_other_item(const Item& item);
  bool deliver_reply(const Item& item, std::string_view bytes);
  bool handle_large_reply(const Item& item);
  bool handle_failure(const Item& item);
  bool handle_memory_request(const Item& item);
  void end_stream(const std::optional<Redirection>& redirection);

  Link* link_;
  Listener& listener_;
  const StreamNumber number_;
  bool is_open_ = false;
  bool needs_credit_ = false;
  bool has_lost_link_ = false;
  std::string lost_primary_;
  std::uint64_t sent_cost_ = 0;
  std::uint64_t credited_cost_ = 0;
  std::uint64_t received_count_ = 0;
  // These two describe the next reply that ends.
  std::optional<Failure> failure_;
  std::vector<Message> messages_;
  absl::flat_hash_map<std::pair<shard::OriginId, shard::ClientId>, std::uint64_t> withheld_bytes_;
};

}  // namespace keelkv::server
