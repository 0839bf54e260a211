#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list_hook.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/fifo_buffer.h"
#include "router/connection.h"
#include "router/session_state.h"

namespace keelkv::router {

class Router;

// Represents one client of a router. It finds the boundaries of the client's requests, keeps each
// until it is answered, and passes whole replies on.
class ClientSession final : private io::StreamHandler {
 public:
  using ListHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using ConnectionFactory = absl::FunctionRef<std::unique_ptr<Connection>(io::StreamHandler&)>;

  ClientSession(Router& router, SessionId id, std::string address, ConnectionFactory connect);
  ~ClientSession() override;

  SessionId get_id() const { return id_; }
  const std::string& get_address() const { return address_; }
  bool is_tracking() const { return (state_.flags & kIsTracking) != 0; }
  // Returns the session to which this one redirects its invalidations, or 0.
  SessionId get_receiver_id() const { return receiver_id_; }
  std::size_t get_request_count() const { return requests_.size(); }
  // These two describe the oldest unanswered request. Its stamp is 0 until it has been sent.
  Stamp get_oldest_stamp() const { return requests_[0].stamp; }
  MonotonicTime get_waiting_since() const { return waiting_since_; }
  void append_pending_ranges(std::vector<StampRange>& ranges) const;

  // --- The path ---

  // Appends this session's next frames, with at most one part of its input. Returns whether it has
  // more. Unless `may_start_requests`, it only completes those that it has begun.
  bool send_frames(Connection& link, bool may_start_requests);
  bool has_request_on_path() const { return path_.announced_count > 0; }
  // The next call of send_frames() resumes the session, and resends its requests.
  void forget_path();
  Status handle_frame(const Output& frame, MonotonicTime now);
  Status handle_frame(const InputCredit& frame, MonotonicTime now);
  Status handle_frame(const RequestExempt& frame, MonotonicTime now);
  Status handle_frame(const SessionClosed& frame, MonotonicTime now);

  // --- Timeouts and closing ---

  // Returns whether the oldest request has waited for `timeout`. From half of that on, it asks
  // the endpoint whether the request is exempt. A blocking pop that was sent always is.
  bool check_timeout(MonotonicTime now, Duration timeout);
  // Answers every request with an error that names `cause`. Precondition: no path has the session.
  void fail_requests(std::string_view cause);
  // Reads no further request once the client is outside a transaction, or at once if `is_forced`.
  void stop(bool is_forced);
  // Forgets the requests, and closes once the client has read its replies.
  void close();
  // Returns whether a closed client has read nothing for too long.
  bool is_stalled(MonotonicTime now);
  // Returns the size of the buffers, and updates the router's total.
  std::size_t account_memory();
  // Frees the largest buffer at the cost of the connection.
  void evict(std::string_view cause);

  ListHook ready_hook;    // It may have frames to send.
  ListHook waiting_hook;  // It has unanswered requests.
  ListHook closed_hook;

 private:
  struct Request {
    std::size_t byte_count = 0;  // This includes any empty requests before it.
    Stamp stamp = 0;
  };

  // This is all that concerns only the present path.
  struct PathState {
    bool is_open = false;
    bool has_sent_end = false;
    bool must_acknowledge = false;
    bool must_probe = false;
    bool is_resending = false;  // This describes the last announced request.
    std::string replay;         // This part of the replayed requests has yet to be sent.
    std::size_t replay_offset = 0;
    // The endpoint knows the stamps of this prefix of `requests_`, and has `sent_bytes` of it.
    std::size_t announced_count = 0;
    std::size_t announced_bytes = 0;
    std::size_t sent_bytes = 0;
    std::uint64_t total_sent_bytes = 0;
    std::uint64_t credited_bytes = 0;
    std::uint64_t total_received_bytes = 0;
    std::uint64_t reported_bytes = 0;
    std::string partial_chunk;
  };

  // io::StreamHandler
  std::size_t handle_input(std::string_view input) override;
  bool handle_end_of_input() override;
  void handle_close(const Error& error) override;
  void handle_output_drained() override { update_progress(); }

  void parse_requests();
  // Discards an incomplete request. The client gets `error`, if any, after the other replies.
  void end_input(std::string_view error = {});
  void leave_path();
  // Returns whether the oldest request is a blocking pop that may have taken an element.
  bool may_have_popped() const;
  void send_opening(Connection& link);
  bool send_input_part(Connection& link, bool may_start_requests);
  void announce_requests(Requests& frame);
  Status finish_chunk(std::string_view chunk, const ChunkEnd& end, MonotonicTime now);
  Status apply_update(std::string_view bytes, const ChunkEnd& end);
  void remove_requests(const ChunkEnd& end);
  // Follows each change of the buffers.
  void update_progress();
  bool is_client_stalled() const { return client_ && client_->get_queued_bytes() >= kWindowBytes; }
  bool has_output_credit_to_report() const {
    return path_.total_received_bytes - path_.reported_bytes >= kCreditStepBytes &&
           !is_client_stalled();
  }

  Router& router_;
  const SessionId id_;
  bool has_input_ended_ = false;
  bool has_client_ended_input_ = false;  // Otherwise the router has, as when it stops.
  bool is_input_paused_ = false;
  bool is_stopping_ = false;
  bool is_closed_ = false;
  std::unique_ptr<Connection> client_;  // It is null once the client has disconnected.
  // This has the unanswered requests, then `empty_bytes_` of empty ones, then an incomplete one.
  FifoBuffer<std::string> input_;
  FifoBuffer<std::vector<Request>> requests_;
  std::size_t request_bytes_ = 0;
  std::size_t empty_bytes_ = 0;
  resp::RequestParser parser_;
  Stamp answered_stamp_ = 0;
  // The first is the arrival of the oldest request, or the reply before it. An exemption advances
  // the second.
  MonotonicTime waiting_since_;
  MonotonicTime timeout_start_;
  MonotonicTime probe_time_;
  std::size_t accounted_bytes_ = 0;
  std::size_t unread_bytes_ = 0;  // is_stalled() has last seen this much output.
  SessionId receiver_id_ = 0;
  PathState path_;
  SessionState state_;
  std::string final_error_;
  const std::string address_;
};

}  // namespace keelkv::router
