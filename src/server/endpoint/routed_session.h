#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/fifo_buffer.h"
#include "io/stream.h"
#include "router/protocol.h"
#include "server/connection/client_transport.h"
#include "server/endpoint/origin.h"
#include "server/endpoint/session_recorder.h"
#include "server/session.h"

namespace keelkv::server {

// Represents the transport of a connection whose client uses a router. It gives each request the
// router's stamp, and divides the output into chunks that say which requests they answer.
class RoutedSession final : public ClientTransport, private RequestSource {
 public:
  RoutedSession(RouterLink& link, router::SessionId id, io::StreamHandler& handler)
      : link_(link), id_(id), handler_(handler) {}
  RoutedSession(const RoutedSession&) = delete;
  RoutedSession& operator=(const RoutedSession&) = delete;
  ~RoutedSession() override;

  router::SessionId get_id() const { return id_; }

  // --- For the link ---

  // `connection` owns this object.
  void open(ClientConnection& connection, std::shared_ptr<Origin> origin,
            const router::OpenSession& frame);
  bool is_authenticated() const;
  bool is_restored() const { return replay_count_ == 0; }
  // `receiver` is null without REDIRECT.
  void restore_tracking(const RoutedSession* receiver);
  // These return false if the frame violates the protocol.
  bool handle_frame(const router::Requests& frame);
  bool handle_frame(const router::AcknowledgeSession& frame);
  bool handle_frame(const router::ProbeRequest& frame);
  bool handle_frame(const router::EndInput& frame);
  void refresh_state(UnixMilliseconds now, bool has_new_users);
  // Sends at most one part of the output. Both may destroy this object.
  void send_frames();
  void destroy_connection();

  // --- For the connection ---

  // Returns whether another endpoint may have executed the current request.
  bool is_resend() const { return !runs_.empty() && is_restored() && runs_[0].is_resend; }
  // Returns whether the current request is a resend that must not execute; see kOnlySeeksReceipt.
  bool may_have_crashed_nodes() const { return follows_two_crashes_ && is_resend(); }
  // Returns false if the client may have got the message from an earlier endpoint.
  bool accept_message(const MessageId& id);
  const MessagePublisher& get_publisher() const { return publisher_; }
  // Precedes each attempt to execute a request. Returns nothing if the request may go on.
  std::optional<Dispatch> check_request(const ClientRequest& request);
  // Follows each attempt that has not ended in a wait. The reply begins at `reply_begin`.
  void finish_request(const Failure* failure, std::size_t reply_begin);
  // Follows the previous call, once the reply mode and the tracker have advanced too.
  void record_request();
  // Returns whether the input starts with a request that no other endpoint has got.
  bool has_new_request() const { return !runs_.empty() && is_restored() && !runs_[0].is_resend; }
  // The input's first request has its reply, or has been forwarded.
  void record_answer();
  // Returns whether a request waits for the acknowledgement of replies that the router will take
  // only after its client has read earlier ones.
  bool waits_for_output_credit() const;

  // ClientTransport
  std::size_t send_replies(shard::ReplyGate& gate) override;
  std::size_t get_queued_bytes() const override { return output_.size(); }
  std::uint64_t get_total_sent_bytes() const override { return sent_bytes_; }
  std::optional<MonotonicTime> find_last_send_time() const override { return std::nullopt; }
  void request_drain_notification() override;
  void set_input_paused(bool is_paused) override;
  void close_after_flush() override;
  void free_empty_buffers() override;
  void start_timer(Timer timer, Duration delay, std::function<void()> action) override;
  std::unique_ptr<InputMemoryWait> start_memory_wait(MemoryBudget& budget,
                                                     std::function<void()> retry) override;

  Session::ListHook ready_hook;

 private:
  // Represents requests of the input with consecutive stamps.
  struct Run {
    router::Stamp first_stamp = 0;
    std::uint32_t request_count = 0;
    bool is_resend = false;
  };
  // Represents a request that has left the input, with the flags after it.
  struct ExecutedRequest {
    router::Stamp stamp = 0;
    std::uint32_t flags = 0;
  };
  struct Chunk {
    std::size_t unsent_bytes = 0;
    router::ChunkEnd end;
  };

  // RequestSource
  Identity get_request_identity() const override {
    return {runs_.empty() || !is_restored() ? 0 : runs_[0].first_stamp, is_resend()};
  }
  void request_acknowledgement() override {}  // A router with further requests sends one at once.
  void handle_blocking(std::string_view resend_bytes) override;
  void handle_stamp_floor(std::uint64_t floor) override;

  void finish_restoring();
  void abort(std::string error);
  void acknowledge_replies(router::Stamp stamp);
  void grant_credit();
  bool is_exempt() const;
  // Returns the stamp of the oldest forwarded request without a reply, or else the highest value.
  router::Stamp get_unanswered_stamp() const;
  router::ChunkEnd take_answered_requests();
  void add_chunk(std::size_t byte_count, const router::ChunkEnd& end);

  RouterLink& link_;
  const router::SessionId id_;
  io::StreamHandler& handler_;
  ClientConnection* connection_ = nullptr;
  std::optional<SessionRecorder> recorder_;
  bool is_input_paused_ = false;
  bool needs_drain_ = false;
  bool needs_close_ = false;
  bool follows_two_crashes_ = false;
  bool was_delegated_ = false;  // This describes the current request.
  bool has_answered_resend_ = false;
  bool is_first_chunk_started_ = false;
  std::uint32_t flags_ = 0;           // They describe the state after the last answered request.
  std::uint32_t executed_flags_ = 0;  // They describe the state before the current request.
  std::uint64_t replay_count_ = 0;
  std::optional<MonotonicTime> waiting_start_time_;  // It describes the first request with a stamp.
  router::Stamp end_stamp_ = 1;                      // Each announced stamp is lower.
  router::Stamp resend_end_stamp_ = 0;               // So is that of each resend.
  router::Stamp acknowledged_stamp_ = 0;
  FifoBuffer<std::vector<Run>> runs_;
  FifoBuffer<std::vector<ExecutedRequest>> executed_requests_;
  FifoBuffer<std::vector<Chunk>> chunks_;
  FifoBuffer<std::string> output_;
  std::size_t open_chunk_bytes_ = 0;  // The end of `output_` belongs to no chunk yet.
  std::uint64_t received_bytes_ = 0;
  std::uint64_t credited_input_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t credited_output_bytes_ = 0;
  MessagePublisher publisher_;
  std::string error_;
};

}  // namespace keelkv::server
