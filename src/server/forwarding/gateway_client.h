// This file defines the ShardChannel of a site port's client, which leads to the shard's primary on
// any node. It keeps each request until it is answered, and resends it on a new stream unless the
// log has its outcome.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/fifo_buffer.h"
#include "server/connection/remote_channel.h"
#include "server/forwarding/gateway.h"
#include "server/forwarding/protocol.h"
#include "server/forwarding/unresolved_read.h"
#include "server/subscription_registry.h"
#include "shard/receipt.h"

namespace keelkv::server {

class ClientTracker;
class GatewayReader;
struct Completion;

class GatewayClient final : public RemoteChannel {
 public:
  GatewayClient(Gateway& gateway, ClientConnection& client);
  ~GatewayClient() override;

  // RemoteChannel
  bool must_wait(const ClientRequest& request) override;
  bool is_waiting_for_link() const override {
    const std::size_t max_count = gateway_.get_max_request_count();
    return link_wait_sequence_ == get_next_sequence() ||
           (max_count < kMaxForwardedRequestCount && requests_.size() >= max_count);
  }
  bool accepts_request(const commands::CommandSpec& spec) override;
  Dispatch submit_request(const ClientRequest& request) override;
  // Executes the request at once if the primary is this copy and nothing waits there.
  void start_request(const ClientRequest& request, MonotonicTime& now) override {
    if (gateway_.has_local_stream()) execute_locally(request, now);
  }
  bool only_forwards() const override;
  void prefetch_state() const override;
  void finish_turn() override;
  void flush(bool is_output_full) override;
  bool is_blocked() const override {
    return blocked_sequence_ == first_sequence_ || is_abandoned();
  }
  bool has_blocking_request() const override;
  bool is_abandoned() const override { return withheld_sequence_ == first_sequence_; }
  void unblock(std::optional<Failure> failure) override;
  // Also acknowledges the last replies, which the primary keeps until then.
  void free_empty_buffers() override;
  std::size_t get_buffered_bytes() const override;

  // --- For the dispatch of a request ---

  // Makes the primary apply `check` to the next request. Returns false if that must wait, because
  // the unanswered requests have another.
  bool try_set_move_check(const MoveCheck& check);
  // Makes the primary answer the current read, which this copy cannot answer at once.
  void forbid_local_read() { is_local_read_forbidden_ = true; }

  // --- For the gateway ---

  void wake();
  bool has_unanswered_request() const { return !requests_.empty(); }
  // Returns null unless this client has sent the request `sequence`, and tracks keys.
  ClientTracker* find_tracker(SequenceNumber sequence) const;
  // Returns whether the primary may have an unanswered request.
  bool has_sent_request() const { return first_sequence_ < first_unsent_sequence_; }
  // Returns whether the oldest request is an XREAD whose `$` no primary has resolved.
  bool has_unresolved_read() const { return unresolved_reads_.contains(first_sequence_); }
  // Returns whether a failure has delayed such a request, which is older than the stream's fence.
  bool has_interrupted_read() const;
  // Returns false if the item violates the protocol.
  bool handle_item(const Item& item);
  void release_durable_replies();
  // `reader` is behind the session index of a receipt's body.
  void handle_receipt(ByteReader& reader, const shard::ReceiptListener::Context& context);
  void handle_log_gap();
  // Precedes handle_stream_end() if the primary on `node` has stopped without closing the stream.
  void handle_primary_loss(const std::string& node);
  void handle_stream_end();
  // The log has shown that none of the remaining requests was applied, and none will be.
  void handle_stream_start();
  // Answers every request, with an error unless the log has its reply.
  void fail_requests();

 private:
  struct ForwardedRequest {
    std::uint64_t offset = 0;  // Only the differences between requests have a meaning.
    std::size_t byte_count = 0;
    // These two describe a reply that has arrived but may not leave yet.
    std::size_t reply_bytes = 0;
    Lsn reply_lsn = 0;
    Slot slot = 0;  // This is set only if `may_block` is.
    bool may_write = false;
    bool may_block = false;
    bool is_timed_pop = false;
    bool is_probe = false;  // The bytes are those of make_probe_if_overdue().
    bool is_repeatable_read = false;
    bool follows_watch = false;
    bool follows_failed_write = false;
    bool has_record = false;
    bool has_tracked_script = false;
  };

  // The requests before `end_sequence` may have crashed the primary on `node`.
  struct PrimaryLoss {
    std::string node;
    SequenceNumber end_sequence = 0;
    // The requests before this one may have crashed another node too.
    SequenceNumber repeated_end_sequence = 0;
  };

  SequenceNumber get_next_sequence() const { return first_sequence_ + requests_.size(); }
  bool may_read_locally(const commands::CommandSpec& spec);
  // Returns whether other sessions have filled the link. The next request, of `byte_count`, then
  // waits outside this client, where it can still be refused.
  bool must_wait_for_link(std::size_t byte_count) {
    if (!gateway_.has_space_waiters()) [[likely]] {
      return false;
    }
    link_wait_sequence_ = get_next_sequence();
    return !gateway_.has_space(index_, byte_count);
  }
  Dispatch submit_block();
  // Lets this copy answer the only unanswered request, if it has a promise of the primary.
  void try_start_promised_read(const ClientRequest& request);
  void finish_promised_read(std::optional<std::string_view> reply);
  void execute_locally(const ClientRequest& request, MonotonicTime& now);
  // Returns null after writing the refusal. Otherwise the caller appends to `request_bytes_`.
  ForwardedRequest* add_request(std::uint32_t flags, const std::optional<Slot>& slot,
                                bool is_block);
  // Makes the primary refuse the request if it publishes. If the primary has executed it already,
  // its messages are dropped here.
  [[gnu::cold]] void forbid_messages(SequenceNumber sequence);
  // Calls forbid_messages() for each unanswered request.
  [[gnu::cold]] void forbid_all_messages();
  void append_request_bytes(ForwardedRequest& request, std::string_view bytes);
  void send_state();
  void send_requests(std::size_t byte_count);
  std::size_t get_sendable_bytes() const;
  void withhold_blocking_request();
  void redirect_blocked_request();
  void report_end_of_input();
  // The first request whose reply has not arrived gets none.
  void close_connection();
  bool handle_script_reads(const Item& item);
  void send_unblock();
  void handle_blocking(const Item& item);
  void resolve_interrupted_read();
  void keep_blocking_deadline();
  // Returns the reply that replaces `reply` to the oldest request, a timed pop, or an empty one.
  std::string make_late_pop_reply(std::string_view reply, bool is_retried) const;
  void replace_request(SequenceNumber sequence, std::string_view bytes);
  void handle_reply(const Item& item);
  // Returns false if `following_bytes` violates the protocol.
  bool handle_reply_part(std::string_view part, std::uint64_t following_bytes);
  // Makes `failure` the outcome of the request `sequence`, unless it is empty.
  void store_failure(SequenceNumber sequence, std::optional<Failure> failure);
  // See Completion::storage.
  void answer_first_request(std::string_view reply, std::string* storage = nullptr);
  // Adds the failure, the messages and the late reply of a pop to `completion`, and passes it on.
  bool complete_unusual_request(Completion completion);
  void answer_logged_requests(SequenceNumber end_sequence, SequenceNumber uncertain_end_sequence);
  void repeat_reads(SequenceNumber end_sequence, const shard::ReceiptListener::Context& context);
  void store_recovered_reply(SequenceNumber sequence, std::string_view reply);
  Failure make_lost_contact_failure() const;

  Gateway& gateway_;
  SessionIndex index_ = 0;
  bool is_known_to_primary_ = false;
  bool must_send_state_ = true;
  bool is_primary_watching_ = false;
  bool is_local_read_forbidden_ = false;
  bool has_sent_end_of_input_ = false;
  bool has_executed_locally_ = false;  // This describes the current turn.
  // If this is set, the reply whose parts are arriving does not fit into the memory.
  bool is_closed_ = false;  // close_connection() has given up the session on this stream.
  bool is_discarding_reply_ = false;
  // This is the state in which the unanswered requests were authorized, or null if it is outdated.
  std::unique_ptr<SessionState> state_;
  MoveCheck move_check_;
  // While it has a pending read, no request is sent. It is null without local reads.
  std::unique_ptr<GatewayReader> reader_;
  // This has the commands of the last request until start_request(), unless they need their bytes.
  std::shared_ptr<CommandQueue> local_block_;

  FifoBuffer<std::vector<ForwardedRequest>> requests_;
  FifoBuffer<std::string> request_bytes_;
  std::size_t sent_request_bytes_ = 0;
  SequenceNumber first_sequence_ = 0;  // This is the sequence number of requests_[0].
  SequenceNumber first_unsent_sequence_ = 0;
  SequenceNumber blocked_sequence_ = 0;
  SequenceNumber last_blocking_sequence_ = 0;  // This is the newest request with `may_block`.
  SequenceNumber withheld_sequence_ = 0;       // Unless this is 0, no request is sent from it on.
  // These two are from the last unblock(), and apply to each resend of that request too.
  SequenceNumber unblocked_sequence_ = 0;
  std::optional<Failure> unblock_failure_;
  int resend_count_ = 0;  // This counts the resends since the oldest request made progress.

  // These count the reply bytes of the current stream.
  std::uint64_t total_reply_bytes_ = 0;
  std::uint64_t credited_reply_bytes_ = 0;
  std::uint64_t reported_reply_bytes_ = 0;
  // The buffer has that many complete replies, and then the parts of the next.
  std::size_t received_reply_count_ = 0;
  std::size_t partial_reply_bytes_ = 0;
  std::size_t announced_reply_bytes_ = 0;  // This much of that reply has yet to arrive.
  FifoBuffer<std::string> received_bytes_;

  // No request before the first may be resent, because a later one is in the log. Those before the
  // second may be in a part of the log that this copy has skipped.
  SequenceNumber logged_end_sequence_ = 0;
  SequenceNumber skipped_end_sequence_ = 0;
  SequenceNumber link_wait_sequence_ = 0;
  // The requests before this one were sent before a write was known to have failed on the primary,
  // and publish nothing.
  SequenceNumber failed_end_sequence_ = 0;
  // These replies come from the log, and are used only if the stream does not deliver them.
  std::map<SequenceNumber, std::string> recovered_replies_;
  std::size_t recovered_bytes_ = 0;
  std::map<SequenceNumber, std::vector<Message>> messages_;
  std::map<SequenceNumber, Failure> failures_;  // These describe replies that have yet to leave.
  std::map<SequenceNumber, UnresolvedRead> unresolved_reads_;
  PrimaryLoss last_loss_;
  // The requests before this one belong to earlier clients with the same index.
  SequenceNumber initial_sequence_ = 0;
};

}  // namespace keelkv::server
