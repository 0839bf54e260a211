// This file defines the channel of an endpoint's connection, which leads to every shard.
// endpoint_channel.cc takes and sends the requests, and endpoint_replies.cc ends them.
// endpoint_calls.cc does both for those with keys on several shards, and endpoint_read_batches.cc
// for consecutive reads. Performs no I/O.
// See docs/contributors/endpoints.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/fifo_buffer.h"
#include "server/connection/remote_channel.h"
#include "server/endpoint/endpoint_streams.h"
#include "server/endpoint/replica_waiter.h"
#include "server/endpoint/unstored_replies.h"
#include "server/endpoint/watch_call.h"
#include "server/executor/tracking_registry.h"

namespace keelkv::server {

namespace cross_shard {
struct TransactionRequest;
}

struct Completion;

// Sends a connection's requests in their order, each to the shard of its slot, and sends them again
// when their stream ends. It holds a reply that overtakes an earlier one.
class EndpointChannel final : public RemoteChannel, public ActiveChannelHook {
 public:
  // `failure` is null if the shard has executed the request. `reply` has the connection's protocol.
  using InternalCallback = std::function<void(const Failure* failure, std::string_view reply)>;

  EndpointChannel(EndpointStreams& streams, ClientConnection& client);
  ~EndpointChannel() override;

  // RemoteChannel
  bool must_wait(const ClientRequest& request) override;
  bool is_waiting_for_link() const override;
  bool accepts_request(const commands::CommandSpec& spec) override;
  // A request without keys executes on the shard of slot 0.
  Dispatch submit_request(const ClientRequest& request) override;
  void start_request(const ClientRequest& /*request*/, MonotonicTime& /*now*/) override {}
  bool only_forwards() const override { return true; }
  void prefetch_state() const override;
  void finish_turn() override;
  void flush(bool is_output_full) override;
  bool is_blocked() const override { return blocking_.is_blocked; }
  bool has_blocking_request() const override { return blocking_.exists; }
  bool is_abandoned() const override { return blocking_.is_abandoned; }
  void unblock(std::optional<Failure> failure) override;
  void free_empty_buffers() override;
  std::size_t get_buffered_bytes() const override;

  // --- For the connection ---

  // Returns whether one shard has all slots.
  bool has_single_shard() const { return streams_.has_single_shard(); }
  // Returns whether the command runs a script that has used undeclared keys of other shards.
  bool runs_spanning_script(const ClientRequest& request) const;
  // Returns the ID that the changes of this connection's writes have in a feed.
  std::uint64_t get_writer_id() const { return make_writer_id(get_origin().id, client_id_); }
  // The connection itself has refused its current request, or answered it from internal ones.
  void record_own_reply();
  // Returns whether the blocking command must not get MOVED. See kMaxRedirectedPopDelay.
  bool has_long_timed_pop() const;
  ReplicaWaiter& get_replica_waiter() { return replica_waiter_; }

  // --- For commands that cover the cluster ---

  // Sends the command in `bytes` to the shard of `slot`, as the connection's user and exactly once.
  // Such requests execute in any order. Their callbacks run in the order of the calls, at a later
  // wakeup of the connection, and may submit further ones. Until the last, the connection's
  // requests wait. Precondition: the channel has no other kind of unanswered request.
  void submit_internal_request(Slot slot, std::string_view bytes, bool may_write,
                               InternalCallback callback);
  bool has_unanswered_request() const { return !requests_.empty(); }
  // Returns whether a router has sent the connection's current request to another endpoint too.
  bool is_current_request_resent() const;
  bool awaits_router_acknowledgement() const {
    return routing_ && routing_->awaits_acknowledgement;
  }

  // --- For a router ---

  // Makes `origin` name the requests, in place of the worker. `client_id` identifies the connection
  // within it. Precondition: no request has been submitted. `source` outlives the channel.
  void set_origin(std::shared_ptr<Origin> origin, shard::ClientId client_id, RequestSource& source);
  // The router has waited this long for the next reply. Its timeout must not come first.
  void set_used_timeout(Duration duration) {
    routing_->used_timeout = std::clamp<Duration>(duration, 0s, 1h);
  }
  // The request `stamp` has been the router's oldest since `time`, from which its deadline counts.
  void set_waiting_start_time(shard::Stamp stamp, MonotonicTime time) {
    routing_->resumed_stamp = stamp;
    routing_->resumed_start_time = time;
  }
  // See ShardStream::suspect_node().
  void suspect_node(const std::string& node_name) const { streams_.suspect_node(node_name); }
  bool is_routed() const { return routing_ != nullptr; }
  // The origin has the replies of this connection's requests up to `stamp`.
  void acknowledge_replies(shard::Stamp stamp);
  // Returns the stamp of the oldest submitted request whose reply is not in the connection's
  // output. That output has the replies of all earlier requests, also of the connection's own.
  std::optional<shard::Stamp> find_first_unanswered_stamp() const;
  // Returns whether the oldest request is blocked, or has recently been reported as running.
  bool has_exempt_request() const;
  // Returns the slot of the WATCH that is in effect.
  std::optional<Slot> find_watched_slot() const;
  // The client has sent WATCH for `slot` to another endpoint. Its next EXEC gets the reply that the
  // shard has stored, or else a conflict.
  void restore_lost_watch(Slot slot);

  // --- For the streams ---

  void wake();
  void handle_stream_space();
  // These five are as in EndpointStream::Listener. `tag` may belong to an earlier channel.
  bool handle_reply(ShardStream& stream, const StreamReply& reply);
  void handle_reply_part(const ShardStream& stream, RequestTag tag, std::string_view part,
                         std::uint64_t following_bytes, bool has_record);
  void handle_progress(const ShardStream& stream, RequestTag tag, Progress progress,
                       std::string_view resolved_request);
  void handle_script_reads(const ShardStream& stream, RequestTag tag, const ScriptReads& reads);
  void handle_stamp_floor(shard::Stamp floor);
  void handle_stream_end(const ShardStream& stream, LostNode lost_node);
  // Returns null unless `stream` has the request. The reservation ends when the reply arrives.
  std::unique_ptr<MemoryReservation>* find_reply_memory(const ShardStream& stream, RequestTag tag);
  // Adds the streams that have a request whose slot has moved to another.
  void list_outdated_streams(std::set<ShardStream*>& streams) const;
  bool only_waits_for_key() const { return blocking_.is_blocked_on_stream; }
  // Applies the timeout, and sends the replies that have waited for later ones.
  void handle_tick();
  // Adds the unanswered requests to `pending_stamps` if the oldest has arrived before `time`, and
  // otherwise lowers `end_stamp` to it. Precondition: has_unanswered_request().
  void report_pending_stamps(Duration time, shard::Stamp& end_stamp,
                             std::vector<shard::Stamp>& pending_stamps) const;

 private:
  enum class State : std::uint8_t {
    kUnsent,
    kSent,      // At least its first part is on `stream`.
    kReturned,  // See Progress::kReturned. It gets a call once it is the oldest.
    kInCall,    // Details::call sends other requests in its place.
    kAnswered,  // Its reply waits for those of earlier requests.
  };

  struct Request {
    std::uint64_t offset = 0;  // Only the differences between requests have a meaning.
    std::size_t byte_count = 0;
    shard::Stamp stamp = 0;
    Duration arrival_time{};
    ShardStream* stream = nullptr;  // This is set only in the state kSent.
    std::uint64_t attempt = 0;      // This is from its last send.
    // These locate its reply in `held_replies_`.
    std::uint32_t reply_offset = 0;
    std::uint32_t reply_bytes = 0;
    Slot slot = 0;
    std::uint16_t flags = 0;  // These are RequestFlags.
    LostNode lost_node = 0;   // This node has stopped while it had the request.
    State state = State::kUnsent;
    bool may_write : 1 = false;
    bool is_exclusive : 1 = false;  // No request of the client precedes or follows it unanswered.
    bool is_internal : 1 = false;
    bool is_watch : 1 = false;
    bool is_during_watch : 1 = false;  // An earlier WATCH is in effect, for any slot.
    bool is_router_resend : 1 = false;
    bool has_tracked_script : 1 = false;
    bool has_script_keys : 1 = false;  // The active stream has reported them.
    bool awaits_acknowledgement : 1 = false;
    bool ends_batch : 1 = false;  // It was the last request of a turn.
    bool has_details : 1 = false;
    bool has_unlogged_messages : 1 = false;  // A router's request has published without a record.
    bool is_batchable : 1 = false;  // It is a read that waits for the replies of other shards.
  };

  struct Ordering {
    bool is_exclusive = false;
    bool has_several_slots = false;
    bool is_batchable = false;
    bool is_wide = false;  // It may use slots that its keys do not name, as a script can.
  };

  // Holds what few requests need.
  struct Details {
    std::string reply = {};  // Unless this is empty, it replaces the one in `held_replies_`.
    std::size_t announced_bytes = 0;  // This much of `reply` has yet to arrive.
    bool is_discarding_reply = false;
    std::unique_ptr<MemoryReservation> reply_memory = {};
    std::optional<Failure> failure = {};
    std::vector<Message> messages = {};
    InternalCallback callback = {};
    std::unique_ptr<ChannelCall> call = {};
    std::size_t call_bytes = 0;
    std::vector<Slot> ordered_slots = {};
    ShardStream* returning_stream = nullptr;  // It has yet to get ClientEvent::kClose.
  };

  // Describes a blocking command, which is the only unanswered request.
  struct Blocking {
    bool exists = false;
    bool is_timed_pop = false;
    bool has_unresolved_id = false;  // It is an XREAD whose `$` no primary has resolved.
    bool may_skip_entries = false;   // A failure has delayed that resolution.
    bool has_waited_in_router = false;
    bool is_probe = false;    // See deduct_elapsed_time().
    bool is_blocked = false;  // This stays set when the stream ends.
    bool is_blocked_on_stream = false;
    bool is_abandoned = false;
    bool only_seeks_receipt = false;  // Its client is leaving, so its bytes have been replaced.
    bool has_sent_end_of_input = false;
    bool is_unblocked = false;  // CLIENT UNBLOCK applies to each resend too.
  };

  // Describes the last WATCH that has been sent, until its stream has dropped it.
  struct SentWatch {
    ShardStream* stream = nullptr;
    std::uint64_t attempt = 0;
    SequenceNumber sequence = 0;
    bool is_valid = false;              // That stream has executed every WATCH that is in effect.
    std::uint64_t slot_loss_count = 0;  // This is that of `stream` at the first of them.
  };

  struct Routing {
    std::shared_ptr<Origin> origin;
    RequestSource& source;
    shard::Stamp acknowledged_stamp = 0;
    shard::Stamp answered_stamp = 0;  // This is from the last reply in the output.
    Duration used_timeout{};
    shard::Stamp resumed_stamp = 0;  // See set_waiting_start_time().
    MonotonicTime resumed_start_time = {};
    bool awaits_acknowledgement = false;
    UnstoredReplies unstored_replies = {};
  };

  static constexpr std::size_t kMaxBatchCount = 1024;
  static constexpr SequenceNumber kNoSequence = UINT64_MAX;
  static constexpr RequestTag kSequenceMask = (RequestTag{1} << EndpointStreams::kSequenceBits) - 1;

  SequenceNumber get_next_sequence() const { return first_sequence_ + requests_.size(); }
  RequestTag make_tag(SequenceNumber sequence) const {
    return (RequestTag{index_} << EndpointStreams::kSequenceBits) | (sequence & kSequenceMask);
  }
  ClientKey get_client_key() const { return {context_index_, client_id_}; }
  std::string_view get_request_bytes(const Request& request) const {
    return {request_bytes_.data() + (request.offset - requests_[0].offset), request.byte_count};
  }
  // See shard::RequestIdentity::client_end_stamp.
  shard::Stamp get_client_end_stamp(const Request& request) const {
    return routing_ ? std::min(routing_->acknowledged_stamp + 1, request.stamp)
                    : requests_[0].stamp;
  }
  Origin& get_origin() const { return routing_ ? *routing_->origin : *streams_.get_origin(); }

  // --- endpoint_channel.cc ---

  Dispatch submit_block();
  Dispatch submit_batchable_read(const ClientRequest& request);
  // Lets the relay answer `request`, which is a single read, if the connection can profit.
  void allow_local_read(Request& request, std::string_view bytes) const;
  // See Ordering::is_wide. A total order needs no such mark.
  bool is_wide(const commands::CommandSpec& spec, commands::Arguments arguments) const;
  // Returns whether the endpoint's order lets a request join the unanswered ones.
  bool may_join_requests(Slot slot) const;
  // The first returns null if the request must wait in the input. Otherwise the caller of either
  // appends to `request_bytes_`, and calls finish_submission().
  Request* try_add_client_request(Slot slot, std::uint32_t command_flags, Ordering ordering);
  Request* try_add_call_request(Slot slot, std::uint32_t command_flags, bool is_exclusive);
  Request& add_request(Slot slot, bool may_write);
  void finish_submission(Request& request);
  // Returns true after failing the newest request, whose preparation has used up its timeout.
  bool try_fail_prepared_request(const Request& request);
  void update_context();
  void send_requests();
  // Returns whether an earlier request is on another stream than that at `index` would use.
  bool follows_other_stream(std::size_t index) const;
  // These five return false if the request, or a part of it, must wait.
  bool try_send_request(Request& request, SequenceNumber sequence);
  bool try_send_remaining_parts();
  bool wait_for_stream(ShardStream& stream, SequenceNumber sequence);
  bool prepare_unusual_request(Request& request, SequenceNumber sequence, ShardStream& stream);
  bool prepare_blocking_request(const Request& request);
  std::size_t send_part(const Request& request, SequenceNumber sequence, std::string_view bytes);
  // Does nothing unless a stream is active.
  void send_event(ShardStream& stream, ClientEvent event);
  void continue_first_request();
  void return_credit();
  void request_acknowledgement();
  // Returns true after asking for it, if the router has yet to acknowledge a reply without a record
  // that precedes `stamp`. It precedes each effect that has no receipt to carry such replies.
  bool await_unstored_replies(shard::Stamp stamp);
  // Returns whether the command changes something that other clients see, and has no receipt.
  bool has_effect_without_receipt(const commands::CommandSpec& spec) const;
  UnstoredReplies::Entry describe_reply(const Request& request, std::uint64_t attempt) const;
  bool is_watching() const;
  void prepare_watch(Request& request, SequenceNumber sequence, ShardStream& stream);
  void drop_sent_watch();
  // Returns for how long `request` has waited before it reached this endpoint.
  Duration measure_router_wait(const Request& request) const;
  void replace_blocking_request(std::string_view bytes);
  void abandon_blocking_request();
  void continue_blocking_request();
  void send_unblock();

  // --- endpoint_calls.cc ---

  // Returns whether the current request needs a call if it has keys of several slots.
  bool needs_call_for_slots() const;
  // Ends the current request, which would need a call, before ClusterVersion::k5.
  Dispatch refuse_call(std::uint32_t command_flags);
  Dispatch submit_command_call(const ClientRequest& request);
  Dispatch submit_blocking_call(const ClientRequest& request);
  Dispatch submit_block_call(Slot slot);
  Dispatch submit_watch_call(const ClientRequest& request);
  // Returns null if the request must wait in the input.
  Request* try_add_call(Slot slot, std::uint32_t command_flags, std::vector<Slot> ordered_slots);
  // Returns the slots, in ascending order, whose requests must neither precede nor follow the call
  // unanswered. An empty result stands for all requests.
  std::vector<Slot> list_ordered_slots(const cross_shard::TransactionRequest& transaction) const;
  bool may_add_call(std::span<const Slot> ordered_slots) const;
  bool may_join_calls(Slot slot) const;
  ChannelCall::Context make_call_context(std::size_t index, bool uses_watches);
  void start_call(std::size_t index, std::unique_ptr<ChannelCall> call, std::size_t request_bytes);
  void start_transaction(std::size_t index, cross_shard::TransactionRequest transaction,
                         std::function<bool()> has_lost_watch = nullptr);
  void start_blocking_call(const commands::CommandSpec& spec, commands::Arguments arguments,
                           std::size_t request_bytes, Duration elapsed_time = {});
  void handle_returned_request(std::size_t index);
  void continue_returned_request();
  void continue_returned_blocking_command(const cross_shard::TransactionRequest& transaction);
  void tick_calls();
  void finish_call(std::size_t index, InternalReply& reply);
  // From the first call on, `watched_streams_` replaces `sent_watch_`.
  WatchedStreams& get_watched_streams();
  void record_watched_keys(const ClientRequest& request, bool has_several_slots);
  void drop_watched_streams();

  // --- endpoint_read_batches.cc ---

  bool may_batch_read(const ClientRequest& request) const;
  // Precondition: the oldest request is unsent.
  bool try_start_read_batch();
  void finish_read_batch(std::size_t count, const InternalReply& reply);

  // --- endpoint_replies.cc ---

  // Returns the index in `requests_` of the request that `stream` has with `tag`, if any.
  std::optional<std::size_t> find_sent_request(const ShardStream& stream, RequestTag tag) const;
  Details& get_details(std::size_t index);
  bool handle_unusual_reply(ShardStream& stream, std::size_t index, const StreamReply& reply);
  void handle_blocking(Progress progress, std::string_view resolved_request);
  // The primary has dropped the request at `index` and the client's later ones.
  void handle_aborted_request(std::size_t index);
  void add_script_reads(std::size_t index, const ScriptReads& reads);
  // Its stream will not answer the request, which is sent again.
  void interrupt_request(std::size_t index);
  void store_failure(std::size_t index, Failure failure);
  void hold_reply(Request& request, std::string_view reply);
  void compact_held_replies();
  void release_held_replies(bool may_run_callbacks);
  void answer_first_request(std::string_view reply);
  void answer_batched_read(std::string_view reply);
  void answer_unusual_request(Completion completion);
  void remove_first_request();
  // Returns whether only the shard can tell whether `request`, a blocking pop, has taken an
  // element.
  bool may_have_popped(const Request& request) const;
  // Gives the request an error without a reply from its shard. Precondition: it is unsent.
  void fail_request(std::size_t index);
  void abandon_request(const Request& request);

  EndpointStreams& streams_;
  FifoBuffer<std::vector<Request>> requests_;
  FifoBuffer<std::string> request_bytes_;
  SequenceNumber first_sequence_ = 0;             // This is the sequence number of requests_[0].
  SequenceNumber unsent_sequence_ = kNoSequence;  // No earlier request is unsent or partly sent.
  SequenceNumber pipelined_sequence_ = 0;         // It follows the last pipelined request, or is 0.
  shard::ClientId client_id_ = 0;
  std::uint64_t context_version_ = 0;  // It is 0 until the first request.
  shard::Stamp wide_stamp_ = 0;        // This is from the last request with Ordering::is_wide.
  Duration progress_time_{};           // This is the last sign of life of the oldest request.
  ContextIndex context_index_ = 0;
  ChannelIndex index_ = 0;
  const bool has_total_order_;
  bool is_context_current_ = false;
  bool is_output_full_ = false;
  bool has_delayed_output_ = false;  // The connection has not been woken for a reply.
  bool has_watch_of_several_slots_ = false;
  bool has_reported_departure_ = false;
  std::optional<Slot> watched_slot_;  // It is outdated if the connection has no watches.
  Blocking blocking_;
  std::unique_ptr<Routing> routing_;

  ReplicaWaiter replica_waiter_;
  std::string held_replies_;
  std::size_t held_reply_bytes_ = 0;   // This much of `held_replies_` is still needed.
  std::size_t large_reply_bytes_ = 0;  // The replies in `details_` have or will have this size.
  SequenceNumber partial_sequence_ = kNoSequence;  // Only `partial_bytes_` of it have been sent.
  std::size_t partial_bytes_ = 0;
  const ShardStream* awaited_stream_ = nullptr;
  // An internal request that has prepared the current one has timed out on this stream at this
  // time.
  std::pair<const ShardStream*, Duration> expired_preparation_;
  SentWatch sent_watch_;
  std::unique_ptr<WatchedStreams> watched_streams_;
  std::size_t call_bytes_ = 0;
  std::size_t unrecorded_watch_bytes_ = 0;
  std::vector<ShardStream*> withholding_streams_;  // See EndpointStream::resume_client().
  std::map<SequenceNumber, Details> details_;
  // An ordinary request uses no member from here on.
  std::unique_ptr<Failure> unblock_failure_;
  std::size_t call_limit_ = 4;  // This many calls may run at a time.
  std::size_t batch_limit_ = kMaxBatchCount;
  std::unique_ptr<ChannelCall> finished_batch_;  // Its own callback cannot destroy it.
  absl::flat_hash_set<Slot> call_slots_;  // These are the `ordered_slots` of the unfinished calls.
  // The connection's WatchSet lacks these keys of a large WATCH.
  std::vector<std::string> unrecorded_watched_keys_;
};

}  // namespace keelkv::server
