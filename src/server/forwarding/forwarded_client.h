// This file defines the primary's side of one client of a gateway. It passes the forwarded requests
// to its executor, returns their replies and writes their receipts.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fifo_buffer.h"
#include "server/forwarding/primary_session.h"
#include "server/forwarding/protocol.h"

namespace keelkv::server {

class ForwardedClient final : public PrimarySession {
 public:
  ForwardedClient(PrimaryStream& stream, SessionIndex index);

  // --- For the stream ---

  // Returns false if the item violates the protocol.
  bool handle_item(const Item& item);
  void apply_users();
  // The term has ended. Sends every reply whose outcome is known, whatever the link has queued.
  void send_final_replies();
  bool is_aborted() const override { return is_aborted_; }

  // --- For the client's connection, if that is on the same port ---

  // Returns whether no earlier request is waiting, and the next may execute.
  bool is_ready() const { return get_input_bytes() == 0 && !is_waiting() && can_execute(); }
  // The client has the replies before `end_sequence`. See ItemType::kRequests.
  void acknowledge_replies(SequenceNumber end_sequence, std::uint64_t credited_bytes) {
    credited_reply_bytes_ = credited_bytes;
    if (std::exchange(acknowledged_end_sequence_, end_sequence) != end_sequence &&
        !unlogged_replies_.empty()) {
      drop_acknowledged_replies(end_sequence);
    }
  }
  // Call this before the first execute_checked_request() of a turn.
  void begin_local_turn() {
    get_output().get_gate().record_arrival(get_port_executor().get_read_round());
  }
  // Executes a request that the connection has parsed and checked. `queue` is null, or has the
  // commands of an EXEC. The caller ends its turn with handle_wakeup(). Precondition: is_ready().
  void execute_checked_request(const ClientRequest& request, std::shared_ptr<CommandQueue> queue,
                               MonotonicTime& now);

  // Session
  bool is_closing() const override { return has_input_ended_ || is_cancelled(); }
  bool try_reroute_request(shard::Admission admission) override;
  ReplySpace check_reply_space(const ReplySize& size) override { return check_node_space(size); }
  ReplySpace check_remote_space(std::size_t reply_bytes) override;
  std::size_t count_undelivered_bytes() const override {
    return get_output().get_held_bytes() + backlog_bytes_;
  }
  bool follows_failed_write() const override {
    return acknowledged_end_sequence_ < failed_end_sequence_ ||
           sequences_behind_failed_write_.contains(executing_sequence_);
  }
  void claim_messages(const shard::Dependency& dependency) override;
  void report_script_reads(const ScriptReads& reads) override;
  std::shared_ptr<const void> find_write_permit() const override;
  void finish_request(std::size_t reply_begin) override;
  void handle_wakeup() override;
  bool can_execute() const override;
  bool execute_request(ClientRequest& request, MonotonicTime& now) override;
  void reject_input() override { abort(); }
  void finish_turn(bool is_input_exhausted) override;
  void free_empty_buffers() override;

 private:
  // This item waits for room on the link.
  struct QueuedItem {
    Item item;
    std::string payload;
    std::size_t sent_bytes = 0;
  };

  // Session
  MoveCheck make_move_check() const override { return move_check_; }
  bool waits_for_client() const override;
  void disconnect_at_limit() override { abort(); }

  // shard::ReplyGate::Owner
  void write_failed_reply(const shard::FailedReply& reply, std::string& output) override;

  // shard::ReceiptSource
  void write_receipt(std::string_view reply, std::string& output) override;

  // shard::ReplyGate::Consumer
  void consume_reply(std::string_view reply, Lsn uncommitted_lsn, std::string* storage) override;
  void consume_ungated_replies(std::string_view replies) override;

  // Once this is true, nothing more of this client may enter the log.
  bool is_cancelled() const;
  bool has_credit() const;
  // Disconnects the client.
  void abort();
  bool apply_state(const Item& item);
  bool apply_details(const Item& item);
  void handle_unblock(const Item& item);
  Dispatch dispatch_request(ClientRequest& request);
  Dispatch submit_request(const ClientRequest& request);
  void handle_requests(std::string_view bytes);
  void prepare_tracking();
  // Returns true after consuming UNWATCH, MULTI or a command of a block.
  bool take_framing(const ClientRequest& request);
  void record_failure(const Failure& failure);
  // Returns whether a receipt must have `reply` in the form of encode_logged_error().
  bool needs_logged_outcome(std::string_view reply) const;
  void keep_unlogged_reply(SequenceNumber sequence, std::string_view reply, const Failure* failure);
  // Sends the replies that may leave. Call it after each turn and each wakeup.
  void send_replies();
  void account_buffers();
  std::size_t get_max_logged_reply_bytes() const;
  void drop_acknowledged_replies(SequenceNumber end_sequence);
  // `storage` is null, or ends with the item's payload and may be moved from.
  void send_item(const Item& item, std::string* storage = nullptr);
  void send_backlog(bool must_send_all);

  const SessionIndex index_;
  bool has_logged_request_ = false;
  bool is_aborted_ = false;
  bool has_input_ended_ = false;
  bool reports_expiry_ = false;
  bool reports_failures_ = false;
  SequenceNumber executing_sequence_ = 0;
  SequenceNumber next_reply_sequence_ = 0;
  SequenceNumber blocked_sequence_ = 0;
  // The gateway has answered the requests before the first. The second follows the last failed
  // write.
  SequenceNumber acknowledged_end_sequence_ = 0;
  SequenceNumber failed_end_sequence_ = 0;
  std::set<SequenceNumber> sequences_behind_failed_write_;  // See ItemType::kFollowsFailedWrite.
  std::uint64_t total_reply_bytes_ = 0;
  std::uint64_t credited_reply_bytes_ = 0;
  // This has the sequence number and the reply of each unacknowledged request since the last
  // receipt. The next receipt carries the first `carried_bytes_`, which end with the last reply
  // that the gateway cannot repeat. A read that it repeated before that one could show a later
  // state.
  FifoBuffer<std::string> unlogged_replies_;
  std::size_t carried_bytes_ = 0;
  std::list<QueuedItem> backlog_;
  std::size_t backlog_bytes_ = 0;
  std::map<SequenceNumber, std::vector<Message>> messages_;
  std::map<SequenceNumber, Failure> failures_;  // These describe replies that have yet to leave.
  MoveCheck move_check_;
  std::string user_name_;
  std::uint64_t user_id_ = 0;
};

}  // namespace keelkv::server
