// This file defines the session in which a primary executes the requests of endpoints.
// Performs no I/O. Not thread-safe. See docs/contributors/endpoints.md.
#pragma once

#include <vector>

#include "base/fifo_buffer.h"
#include "server/endpoint/relayed_stream.h"
#include "server/forwarding/primary_session.h"

namespace keelkv::server {

// This stands in the input for an event or a large request, so that it gets its turn.
inline constexpr std::string_view kPlaceholderRequest = "*1\r\n$7\r\nUNWATCH\r\n";

// It is either one of the two shared sessions of an EndpointExecutor, or one client's own. A shared
// one takes the user and protocol of each request in turn. It undoes an attempt that does not
// finish at once, and passes that request and the client's later ones to the client's own session.
class EndpointSession final : public PrimarySession {
 public:
  explicit EndpointSession(EndpointExecutor& executor);
  ~EndpointSession() override;

  // --- For the executor and its streams ---

  // The caller fills in the result, which is valid until the next call.
  RelayedRequest& add_request(std::string_view bytes) {
    receive_requests(bytes);
    return requests_.get_tail().emplace_back();
  }
  void set_client(RelayedClient* client) { client_ = client; }
  bool is_on_path(const RelayedPath& path) const { return client_->path == &path; }
  void apply_users();
  // The term has ended. Passes on every reply whose outcome is known.
  void send_final_replies();
  bool has_current_request() const { return finished_count_ < requests_.size(); }
  bool awaits_acknowledgement() const { return awaits_acknowledgement_; }
  // `event` is the last entry of the shared session. If it closes a client, this applies it ahead
  // of the requests that wait, so that nothing executes for that client meanwhile.
  void anticipate_closing(const RelayedRequest& event);
  // Sends Progress::kRunning if that applies.
  void report_running_request();

  // Session
  bool is_endpoint_session() const override { return true; }
  std::optional<Slot> find_independent_slot() const override;
  bool may_run_slow_request() const override { return client_ != nullptr; }
  bool is_closing() const override {
    return client_ != nullptr && (has_input_ended_ || is_cancelled());
  }
  bool try_reroute_request(shard::Admission admission) override;
  bool must_postpone_large_reply() const override;
  std::size_t count_receipt_bytes(std::string_view reply) const override;
  ReplySpace check_reply_space(const ReplySize& size) override;
  ReplySpace check_remote_space(std::size_t reply_bytes) override;
  std::size_t count_undelivered_bytes() const override {
    return client_ == nullptr ? 0 : get_output().get_held_bytes();
  }
  bool follows_failed_write() const override;
  void claim_messages(const shard::Dependency& dependency) override;
  void report_script_reads(const ScriptReads& reads) override;
  std::shared_ptr<const void> find_write_permit() const override;
  void finish_request(std::size_t reply_begin) override;
  void handle_wakeup() override;
  bool can_execute() const override;
  bool execute_request(ClientRequest& request, MonotonicTime& now) override;
  void reject_input() override { get_stream().close(); }
  void finish_turn(bool is_input_exhausted) override;
  void free_empty_buffers() override;

  ListHook assignment_hook;

 private:
  // Session
  bool prepare_shedding(const commands::CommandSpec& spec, commands::Arguments arguments) override;
  MoveCheck make_move_check() const override { return {}; }
  // No limit ends the shared session. The windows of its streams bound its buffers.
  bool is_aborted() const override { return client_ == nullptr || is_cancelled(); }
  bool waits_for_client() const override;
  void disconnect_at_limit() override;
  bool has_reserved_input() const override { return has_reserved_input_; }

  // shard::ReplyGate::Owner
  void write_failed_reply(const shard::FailedReply& reply, std::string& output) override;

  // shard::ReceiptSource
  void write_receipt(std::string_view reply, std::string& output) override;
  void write_receipt_without_reply(std::string_view reply, std::string& output) override;
  void append_receipt(std::string_view reply, std::string& output, shard::ReplyStorage storage);

  // shard::ReplyGate::Consumer
  void consume_reply(std::string_view reply, Lsn uncommitted_lsn, std::string* storage) override;
  void consume_ungated_replies(std::string_view replies) override;

  RelayedRequest& get_current_request() { return requests_[finished_count_]; }
  const RelayedRequest& get_current_request() const { return requests_[finished_count_]; }
  // Once this is true, this session of one client starts nothing.
  bool is_cancelled() const;

  // --- Only for a shared session ---

  // Returns true if it has consumed the current request, which must not execute here.
  bool try_divert_request(const ClientRequest& request);
  // Returns true if the read session has taken the current request.
  bool try_pass_single_read(ClientRequest& request, MonotonicTime& now);
  bool must_wait_in_shared_session() const;
  void divert_request(const ClientRequest& request);
  // Returns the last request of `request`'s client whose reply is in the gate, or null.
  RelayedRequest* find_last_held_request(const RelayedRequest& request);
  void apply_event(RelayedClient& client, const RelayedRequest& request);

  // --- Only for an own session ---

  // Applies ClientEvent::kEndOfInput or kClose, which may be repeated.
  void apply_closing(const RelayedRequest& event);

  // --- For both kinds ---

  void apply_context(const RelayedContext& context);
  Dispatch dispatch_request(ClientRequest& request);
  [[gnu::noinline]] Dispatch submit_worker_request(const ClientRequest& request);
  [[gnu::cold]] Dispatch apply_decision(const shard::Decision& decision);
  [[gnu::cold]] std::optional<Dispatch> check_unusual_request(ClientRequest& request);
  Dispatch write_stored_reply(const shard::Decision& decision);
  // See Progress::kReturned. The request must then be postponed.
  void return_request();
  void end_stream(shard::Admission admission);
  // Ends a waiting attempt, so that the session can continue with another request.
  void undo_wait();
  // Ends the current request without a reply.
  void skip_request();
  [[gnu::cold]] void record_failure(RelayedRequest& request, Failure failure);

  // Returns the request whose reply is the next in the gate.
  RelayedRequest& get_oldest_answered_request();
  // Sends the replies that may leave. Call it after each turn and each wakeup.
  void send_replies();
  void send_progress(Progress progress, std::string_view resolved_request = {});
  // Ends each turn and each wakeup.
  void update_state();

  EndpointExecutor& executor_;
  RelayedClient* client_ = nullptr;  // It is null in the shared session and in the pool.
  // The first `released_count_` have left, and the others before `finished_count_` have executed.
  FifoBuffer<std::vector<RelayedRequest>> requests_;
  std::size_t released_count_ = 0;
  std::size_t finished_count_ = 0;
  boost::intrusive_ptr<const RelayedContext> context_;  // The session has its user and protocol.
  bool has_passed_read_ = false;                        // This describes the current turn.
  // These four describe the current request.
  bool has_stored_outcome_ = false;   // The outcome table has decided it.
  bool is_request_returned_ = false;  // A shared session must skip its current request.
  bool has_reserved_input_ = false;
  bool is_overdue_ = false;
  bool awaits_acknowledgement_ = false;
  std::optional<Progress> reported_progress_;
  // These describe the session's client.
  bool follows_shared_reply_ = false;  // The shared session still holds an earlier reply.
  bool has_input_ended_ = false;
  bool is_closed_ = false;
};

}  // namespace keelkv::server
