// This file defines how a worker sends requests that no connection has in its order of replies: the
// messages of transactions across shards. Performs no I/O. Not thread-safe. See
// docs/contributors/transactions.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/memory_budget.h"
#include "server/endpoint/shard_stream.h"

namespace keelkv::server {

struct InternalReply {
  std::string bytes;
  // It is absent if the shard has executed or rejected the request. A
  // timeout is Outcome::kUncertain if the request has been sent, and kUnavailable if not.
  std::optional<Failure> failure;
  bool has_record = false;
  bool is_resend = false;
  ShardStream* stream = nullptr;  // Its active stream has answered, if any has.
  std::vector<Message> messages;  // The request has published these.
  std::optional<ScriptReads> script_reads;
  // It covers `bytes` if they have arrived in parts and the request may execute twice, or if the
  // primary has asked for it.
  std::unique_ptr<MemoryReservation> memory;
  shard::Stamp stamp_floor = 0;  // See EndpointStream::Listener::handle_stamp_floor().
};

// Returns the failure of a request that has changed nothing, and whose reply finds no memory.
Failure make_reply_memory_failure();

// Sends each request to the shard of its slot, and again on a new stream after a failover or a slot
// move, until it has a reply or has made no progress for the request timeout. Replies arrive in any
// order.
class InternalRequestSender {
 public:
  using RequestId = std::uint64_t;
  // It never runs inside a method that takes a request. It may send and cancel requests.
  using Callback = std::move_only_function<void(InternalReply&)>;

  // Names the client's request for which an internal one is sent.
  struct Client {
    ContextIndex context_index = 0;
    shard::ClientId id = 0;
    shard::Stamp stamp = 0;
    std::uint16_t flags = 0;                // These are RequestFlags.
    MemoryBudget* memory_budget = nullptr;  // A reply that exceeds it is a failure.
    bool is_blocking_pop = false;  // A request that may have taken an element has no timeout.
  };

  // The tags of the sender have this in place of a channel's index.
  static constexpr ChannelIndex kIndex = 1U << 30;

  explicit InternalRequestSender(EndpointStreams& streams) : streams_(streams) {}

  // Sends the RESP command in `bytes` without a user, and never behind another request that waits.
  // It has no receipt and is never shed, so it must be idempotent. `callback` may be empty.
  RequestId send_request(Slot slot, std::string bytes, Callback callback);
  // Works like that with the user, the protocol and the watches of `client`. Without
  // kIsInternalRead, the request executes exactly once. Precondition: the client keeps its context
  // and leaves its stamp unacknowledged until the callback or cancel_request(), and no receipt need
  // carry an earlier reply of it.
  RequestId send_client_request(const Client& client, Slot slot, std::string bytes,
                                Callback callback);
  // Drops the callback, unless it has run. The request may still execute. If a stream has it, that
  // ends its client's watches.
  void cancel_request(RequestId id);
  // Each further send of the request only looks for its receipt, and otherwise has no record.
  void withdraw_request(RequestId id);
  std::size_t get_request_count() const { return requests_.size(); }

  // --- For the streams ---

  // These five are as in EndpointStream::Listener. `tag` may belong to a channel that has ended.
  void handle_reply(ShardStream& stream, const StreamReply& reply);
  void handle_reply_part(RequestTag tag, std::string_view part, std::uint64_t following_bytes,
                         bool has_record);
  void handle_progress(RequestTag tag, Progress progress);
  void handle_script_reads(RequestTag tag, const ScriptReads& reads);
  void handle_stamp_floor(RequestTag tag, shard::Stamp floor);
  // See EndpointChannel::find_reply_memory().
  std::unique_ptr<MemoryReservation>* find_reply_memory(RequestTag tag);
  void handle_stream_space();
  void handle_stream_end(const ShardStream& stream, LostNode lost_node);
  // Adds the streams that have a request whose slot has moved to another.
  void list_outdated_streams(std::set<ShardStream*>& streams) const;
  // Sends the requests that have waited, and ends those that have failed.
  void update_requests();
  void apply_timeouts();

 private:
  struct Request {
    Client client;
    Slot slot = 0;
    std::string bytes;
    Callback callback;
    Duration progress_time{};
    ShardStream* stream = nullptr;  // At least its first part is on this stream.
    std::size_t sent_bytes = 0;
    std::uint64_t attempt = 0;  // This is from its last send.
    LostNode lost_node = 0;     // This node has stopped while it had the request.
    bool is_discarding_reply = false;
    bool is_blocked = false;  // It waits for a key on `stream`, without a timeout.
    bool is_withdrawn = false;
    InternalReply reply = {};  // It has a failure only once the request has ended.
  };

  Request* find_sent_request(RequestTag tag);
  static bool may_have_popped(const Request& request);
  // Sends as much of the request as its stream takes.
  void send_parts(RequestId id, Request& request);
  static bool try_reserve_memory(Request& request, std::size_t part_bytes,
                                 std::uint64_t following_bytes, bool has_record);
  void fail_request(RequestId id, Request& request);
  void abandon_request(const Request& request);
  void finish_request(RequestId id);

  EndpointStreams& streams_;
  std::map<RequestId, Request> requests_;
  RequestId last_id_ = 0;
  std::optional<ContextIndex> worker_context_index_;
  // No request is sent on these streams before the next pass over the waiting ones.
  std::set<const ShardStream*> full_streams_;
  bool needs_pass_ = false;
  std::vector<RequestId> failed_ids_;
};

}  // namespace keelkv::server
