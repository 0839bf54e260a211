// This file defines the primary's side of one client of a gateway. It owns an executor without a
// socket, feeds it the forwarded requests, returns their replies and writes their receipts.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/forwarding/fifo_buffer.h"
#include "server/forwarding/protocol.h"
#include "server/subscription_registry.h"
#include "shard/receipt.h"
#include "shard/reply_gate.h"

namespace keelkv::server {

class ClientExecutor;
class PrimaryStream;
struct ScriptReads;

class ForwardedClient final : public shard::ReceiptSource, private shard::ReplyGate::Consumer {
 public:
  ForwardedClient(PrimaryStream& stream, SessionIndex index);
  ForwardedClient(const ForwardedClient&) = delete;
  ForwardedClient& operator=(const ForwardedClient&) = delete;
  ~ForwardedClient() override;

  // --- For the stream ---

  // Returns false if the item violates the protocol.
  bool handle_item(const Item& item);
  void wake();
  void apply_users();
  // The term has ended. Sends every reply whose outcome is known, whatever the link has queued.
  void send_final_replies();
  bool is_aborted() const { return is_aborted_; }

  // --- For the executor ---

  // Once this is true, nothing more of this client may enter the log.
  bool is_cancelled() const;
  PrimaryStream& get_stream() const { return stream_; }
  const MoveCheck& get_move_check() const { return move_check_; }
  // See ClientExecutor::is_leaving().
  bool is_leaving() const { return has_input_ended_ || is_cancelled(); }
  bool can_execute() const;
  // Returns true after consuming UNWATCH, MULTI or a command of a block. The gateway has checked
  // and answered those, and EXEC checks the permissions again.
  bool take_framing(const commands::CommandSpec& spec, commands::Arguments arguments);
  // Takes the published messages of the running request out of the port's outbox.
  void take_messages(const shard::Dependency& dependency);
  // The running request is a write that has failed.
  void record_failed_write() { failed_end_sequence_ = executing_sequence_ + 1; }
  // Returns whether the gateway would drop the messages of the running request.
  bool follows_failed_write() const {
    return acknowledged_end_sequence_ < failed_end_sequence_ ||
           sequences_behind_failed_write_.contains(executing_sequence_);
  }
  // The running request has made `reads` in the state of `lsn`.
  void send_script_reads(const ScriptReads& reads, Lsn lsn);
  // The running request has written its `reply`.
  void finish_request(const commands::CommandSpec* spec, std::string_view reply);
  // Sends the replies that may leave. Call it after each turn and each wakeup.
  void send_replies();
  // Disconnects the client.
  void abort();
  // See PrimaryStream::try_close_for_failover().
  bool try_close_for_failover();
  void free_empty_buffers() { unlogged_replies_.free_if_empty(); }
  std::size_t get_buffered_bytes() const { return backlog_bytes_ + unlogged_replies_.size(); }

  // shard::ReceiptSource
  void write_receipt(std::string_view reply, std::string& output) override;

 private:
  // This item waits for room on the link.
  struct QueuedItem {
    Item item;
    std::string payload;
    std::size_t sent_bytes = 0;
  };

  // shard::ReplyGate::Consumer
  void consume_reply(std::string_view reply, Lsn uncommitted_lsn, std::string* storage) override;
  void consume_ungated_replies(std::string_view replies) override;
  bool try_offer(Lsn lsn) override;

  bool apply_state(const Item& item);
  bool apply_details(const Item& item);
  // Returns the total of the shard's expired keys and fields, unless another thread has the shard.
  std::optional<std::uint64_t> find_expiry_count() const;
  std::size_t get_max_logged_reply_bytes() const;
  void drop_acknowledged_replies(SequenceNumber end_sequence);
  // `storage` is null, or ends with the item's payload and may be moved from.
  void send_item(const Item& item, std::string* storage = nullptr);
  void send_backlog(bool must_send_all);

  PrimaryStream& stream_;
  const SessionIndex index_;
  bool has_logged_request_ = false;
  bool is_aborted_ = false;
  bool has_input_ended_ = false;
  bool reports_expiry_ = false;
  std::optional<std::uint64_t> initial_expiry_count_;  // This is from the start of the request.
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
  std::string receipt_body_;
  std::list<QueuedItem> backlog_;
  std::size_t backlog_bytes_ = 0;
  std::map<SequenceNumber, std::vector<Message>> messages_;
  MoveCheck move_check_;
  std::string user_name_;
  std::uint64_t user_id_ = 0;
  std::unique_ptr<ClientExecutor> executor_;
};

}  // namespace keelkv::server
