// This file defines the session of a client that is connected to this node. It lives on the worker
// that owns its port. client_connection.cc has its input, output, flow control and closing, and
// request_dispatch.cc the path of one request.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <string>

#include "io/stream.h"
#include "server/connection/client_tracker.h"
#include "server/connection/client_transport.h"
#include "server/connection/fan_out_guard.h"
#include "server/connection/pending_requests.h"
#include "server/connection/publish_guard.h"
#include "server/connection/remote_channel.h"
#include "server/connection/resend_guard.h"
#include "server/overflow_admission.h"
#include "server/session.h"

namespace keelkv::server {

class EndpointChannel;
class EndpointStreams;
class GatewayClient;

class RoutedSession;

// Checks each request once, executes it if it concerns the connection, and otherwise submits it to
// a ShardChannel. It sends the replies in the order of the requests.
class ClientConnection final : public Session, public Subscriber, private io::StreamHandler {
 public:
  using TransportFactory = absl::FunctionRef<std::unique_ptr<ClientTransport>(io::StreamHandler&)>;

  // Above this, the connection executes nothing, so that the socket's buffer is not copied as it
  // grows. It is waived while the input is at its limit.
  static constexpr std::size_t kMaxSocketQueuedBytes = 512 * kKiB;
  // A client that is stalled by its output, and neither reads nor sends for this long, is
  // disconnected.
  static constexpr Duration kOutputStallTimeout = 10s;
  // A subscriber with more unsent bytes is disconnected.
  static constexpr std::size_t kMaxSubscriberBytes = 32 * kMiB;
  // This replaces kMaxWaitingInputBytes while output is stalled, because many clients send a whole
  // pipeline before they read, and while the client is blocked.
  static constexpr std::size_t kMaxStalledInputBytes = 512 * kMiB;

  ClientConnection(PortExecutor& port, std::uint64_t id, TransportFactory make_transport);
  ~ClientConnection() override;

  // --- For the port ---

  // Makes the port's gateway send this client's data commands to the primary.
  void use_gateway();
  // Makes `streams` carry this client's data commands to every shard.
  void use_endpoint_channel(EndpointStreams& streams);
  // Call this for a new connection beyond max_clients.
  void require_operator(io::EventLoop& loop);
  // Follows a change of the users. Returns false if the connection must close, because its user
  // was deleted or may no longer have its subscriptions.
  bool apply_users();
  // Follows a change of the user or of the port's settings.
  void refresh_input_limits();
  // Returns the time since the last request, or since the first call that saw the latest bytes in
  // either direction.
  Duration measure_idle_time(MonotonicTime now);
  // Precondition: the port has a successor, and is_blocked_on_primary().
  void redirect_blocked_request();
  FanOutGuard& get_fan_out_guard() { return fan_out_guard_; }
  ClientTransport& get_transport() const { return *transport_; }
  // Returns null unless the client uses a router.
  RoutedSession* find_routed_session() const { return routed_session_; }

  // Closes once it has executed the requests that arrive next. A client that waits for each reply
  // then gets the end of the stream before it can send another request.
  void close_after_next_reply() { advance_phase(Phase::kAwaitingFinalInput); }
  // Answers the complete requests received so far, then closes.
  void close_after_input();
  // Executes nothing further, sends the pending replies, then closes.
  void close_after_replies();
  // Works like close_after_replies(), with `error` as the last reply.
  void close_with_error(std::string_view error);
  // Discards the pending replies. The connection is destroyed after the running callback.
  void abort();
  // Works like abort(), unless a blocking command is on the primary. Only its reply can tell
  // whether that has taken an element, so the connection then closes after its replies.
  void close_or_abort();

  // --- For command handlers ---

  ClientLibrary get_library() const { return get_client_library(get_info().library_name); }
  bool is_monitor() const { return get_port_executor().get_recorder().has_monitor(get_id()); }
  // Returns one line of CLIENT LIST, without its line ending.
  std::string describe(std::uint64_t client_id, MonotonicTime now) const;
  // Returns to the state of a new connection.
  void reset();
  // Adds a message that this client has published to the port's outbox.
  void add_message(Message message);
  // Adds output that no request has asked for, or disconnects a client that has too much of it.
  void push_output(absl::FunctionRef<void()> write_output);
  // See ShardExecutor::unblock(). Precondition: is_blocked() or is_blocked_on_primary().
  void unblock(std::optional<Failure> failure);

  // The tracker is null unless the client has enabled CLIENT TRACKING.
  ClientTracker* find_tracker() const { return tracker_.get(); }
  void set_tracker(std::unique_ptr<ClientTracker> tracker);

  // --- For the channel to the primary ---

  bool uses_gateway() const { return gateway_client_ != nullptr; }
  // The result is null unless this is a connection of an endpoint.
  EndpointChannel* find_endpoint_channel() const { return endpoint_channel_; }
  PendingRequests& get_pending_requests() { return pending_requests_; }
  const PendingRequests& get_pending_requests() const { return pending_requests_; }
  bool has_forwarded_blocking_request() const {
    return channel_ && channel_->has_blocking_request();
  }
  bool has_forwarded_request() const override { return !pending_requests_.is_empty(); }
  // Returns whether the client has probably given up its requests. See kMinDepartureDelay.
  bool is_client_gone() const { return is_client_gone_; }
  // Returns by how much a timed pop may be overdue and still take an element, if that has a limit.
  std::optional<Duration> find_late_pop_margin() const;
  bool is_blocked_on_primary() const { return channel_ && channel_->is_blocked(); }
  // See PublishGuard::record_failure().
  [[gnu::cold]] bool record_write_failure(const Failure& failure);

  // Session
  ClientConnection* find_connection() override { return this; }
  bool is_closing() const override {
    return phase_ >= Phase::kInputEnded || peer_state_ != PeerState::kConnected;
  }
  Failure make_unconfirmed_users_failure(std::optional<Slot> slot) const override;
  bool try_reroute_request(shard::Admission admission) override;
  bool follows_failed_write() const override {
    return publish_guard_.has_failure() && publish_guard_.covers_request(get_request_offset());
  }
  Failure make_publisher_failure() const override {
    return publish_guard_.make_publisher_failure(get_library());
  }
  void report_script_reads(const ScriptReads& reads) override;
  void handle_repeated_blocking() override;
  std::size_t count_undelivered_bytes() const override { return get_unsent_bytes(); }
  void finish_request(std::size_t reply_begin) override;
  void handle_wakeup() override;
  bool copies_requests() const override { return channel_ != nullptr; }
  bool only_forwards() const override { return channel_ && channel_->only_forwards(); }
  bool waits_for_other_clients() const override;
  bool can_execute() const override {
    return phase_ < Phase::kClosing && !has_pending_request() && !is_output_full() &&
           !has_abandoned_pop();
  }
  void prefetch_buffers(std::size_t request_count) const override;
  bool execute_request(ClientRequest& request, MonotonicTime& now) override;
  void reject_input() override;
  void finish_turn(bool is_input_exhausted) override;
  void free_empty_buffers() override;

  // Subscriber
  void receive_message(const Message& message, const std::string* pattern) override;

 private:
  friend class ConnectionMover;
  friend class RoutedSession;
  friend class SessionRecorder;

  // A connection only advances in this order.
  enum class Phase : std::uint8_t {
    kOpen,
    kAwaitingFinalInput,  // The requests that arrive next are the last.
    kFinalTurn,           // It closes once its input is empty.
    kInputEnded,          // It closes once its input has no complete request.
    kClosing,             // It executes nothing, and closes after its replies.
    kAborted,
  };
  enum class PeerState : std::uint8_t {
    kConnected,
    kEndOfInputPending,  // The end of the input lies behind bytes that have not been read.
    kDisconnected,       // The received requests still execute, without replies.
  };

  // Session
  void handle_user_change() override { refresh_input_limits(); }
  bool prepare_shedding(const commands::CommandSpec& spec, commands::Arguments arguments) override;
  MoveCheck make_move_check() const override { return fan_out_guard_.make_move_check(); }
  bool is_monitored() const override;
  bool is_aborted() const override { return phase_ == Phase::kAborted; }
  bool waits_for_client() const override;
  BufferAccount::Progress measure_progress() const override {
    return {transport_->get_total_sent_bytes(), get_input().get_size()};
  }
  void refuse_input(std::size_t byte_count) override;
  void disconnect_at_limit() override;
  bool defers_disconnection() const override {
    return phase_ >= Phase::kClosing && holds_removed_data();
  }

  // shard::ReplyGate::Owner
  void write_failed_reply(const shard::FailedReply& reply, std::string& output) override;
  void handle_muted_write_failure() override { record_write_failure(make_uncertainty()); }

  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override;
  void handle_close(const Error& error) override;
  bool handle_end_of_input() override;
  void handle_pending_end_of_input() override;
  void handle_output_drained() override { wake(); }

  // --- request_dispatch.cc ---

  bool is_audited(const commands::CommandSpec& spec) const {
    const CommandQueue* const queue = find_executed_queue(spec);
    return queue == nullptr ? spec.is_audited : queue->has_audited_command;
  }
  [[gnu::cold]] void begin_audit(const ClientRequest& request);
  Dispatch dispatch_request(ClientRequest& request);
  // These checks return nothing if the request may go on.
  std::optional<Dispatch> check_client(const ClientRequest& request);
  std::optional<Dispatch> check_restrictions(const ClientRequest& request);
  std::optional<Dispatch> check_keys(ClientRequest& request);
  std::optional<std::string> check_write_requirements(const commands::CommandSpec& spec);
  // Stops a request that covers the whole shard if the client may have missed a change of its
  // slots, before or after the request's arrival.
  std::optional<Dispatch> check_moves(ClientRequest& request);
  // A request that needs no confirmation of leadership must wait for another machine to show that
  // the lease on the users holds, and is refused if none does.
  std::optional<Dispatch> check_lease(const ClientRequest& request);
  Dispatch queue_command(const ClientRequest& request);
  Dispatch execute_locally(const ClientRequest& request);
  void begin_block();
  // Returns the MOVED to the port's successor.
  [[gnu::cold]] Failure make_successor_redirection();
  [[gnu::cold]] void handle_error_reply(const Failure* failure, std::size_t reply_begin);

  // --- endpoint/cluster_dispatch.cc ---

  // These return nothing if the request goes on like any other.
  std::optional<Dispatch> dispatch_cluster_command(ClientRequest& request);
  std::optional<Dispatch> prepare_scripts(const ClientRequest& request);

  // --- client_connection.cc ---

  void advance_phase(Phase phase) { phase_ = std::max(phase_, phase); }
  // Returns the offset of the current request in the client's input.
  std::uint64_t get_request_offset() const;
  std::size_t get_unsent_bytes() const {
    return get_output().get_held_bytes() + socket_queued_bytes_;
  }
  bool is_output_full() const {
    return Session::is_output_full(socket_queued_bytes_) ||
           (socket_queued_bytes_ >= kMaxSocketQueuedBytes &&
            get_input().get_size() < kMaxStalledInputBytes);
  }
  void end_subscriptions();
  // Delays the last turn, because the requests of one pipeline can arrive in separate packets.
  void handle_final_input(std::string_view input);
  // Precondition: the connection is about to close.
  void update_closing(bool is_input_exhausted);
  void release_replies();
  void update_flow_control(bool is_input_exhausted);
  void watch_output_stall();
  void account_buffers(const BufferUsage& usage);

  Phase phase_ = Phase::kOpen;
  PeerState peer_state_ = PeerState::kConnected;
  bool is_awaiting_lease_ = false;  // The current request waits in check_lease().
  bool is_writing_block_ = false;   // The current EXEC has a command that may write.
  bool has_pushed_output_ = false;  // See BufferUsage.
  bool is_input_paused_ = false;
  bool is_client_gone_ = false;
  MonotonicTime last_input_time_;
  bool is_redirected_ = false;  // The port's successor takes the requests from here on.
  Slot last_slot_ = 0;
  std::size_t socket_queued_bytes_ = 0;  // Each release of replies updates this.
  const std::unique_ptr<ClientTransport> transport_;
  RoutedSession* routed_session_ = nullptr;  // If it is set, it is the transport.
  // It is null on a direct address. Otherwise one of the two pointers below refers to it.
  std::unique_ptr<RemoteChannel> channel_;
  GatewayClient* gateway_client_ = nullptr;
  EndpointChannel* endpoint_channel_ = nullptr;
  std::unique_ptr<ClientTracker> tracker_;
  PendingRequests pending_requests_{*this};
  std::unique_ptr<InputMemoryWait> input_memory_wait_;
  std::unique_ptr<OverflowAdmission> overflow_admission_;
  PublishGuard publish_guard_;
  ResendGuard resend_guard_{*this};
  FanOutGuard fan_out_guard_{*this};
  std::uint64_t prepared_request_offset_ = UINT64_MAX;             // See prepare_scripts().
  const commands::CommandSpec* last_migration_command_ = nullptr;  // See begin_audit().
  std::uint64_t transferred_bytes_ = 0;
  MonotonicTime last_transfer_time_ = MonotonicTime::min();
};

}  // namespace keelkv::server
