// The primary's executor of the endpoint streams that one gateway relays. Performs no I/O. Not
// thread-safe. See docs/contributors/endpoints.md.
#pragma once

#include <absl/container/btree_map.h>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <string>
#include <vector>

#include "server/endpoint/endpoint_session.h"

namespace keelkv::server {

// All requests pass through one shared session, because each stream has only one or two in an
// iteration. A client whose request cannot finish at once gets a session of its own, from a pool.
class EndpointExecutor final : private shard::CommitTracker::Waiter {
 public:
  explicit EndpointExecutor(PrimaryStream& stream);
  ~EndpointExecutor() override;

  // --- For the PrimaryStream ---

  // Returns false if the item violates the protocol.
  bool handle_item(const Item& item);
  // Call this as deferred work.
  void update();
  void apply_users();
  // The term has ended. Sends every reply whose outcome is known, whatever the link has queued.
  void send_final_replies();
  void schedule_backlogs() {
    has_backlogs_ = true;
    shared_session_.wake();
  }

  // --- For its streams and sessions ---

  PrimaryStream& get_primary_stream() const { return primary_stream_; }
  PortExecutor& get_port() const { return primary_stream_.get_port(); }
  EndpointSession& get_shared_session() { return shared_session_; }
  // The shared session executes each request with kIsSingleRead here, where no write precedes it.
  EndpointSession& get_read_session() { return read_session_; }
  std::size_t get_own_session_count() const { return own_session_count_; }
  void assign_session(RelayedClient& client);
  // Takes the session of `client`, which must not use either afterwards.
  void release_session(RelayedClient& client, bool is_reusable);
  // They continue while a client has its own session, or the shared one waits.
  void start_progress_reports();
  void forget_session() { --own_session_count_; }
  // The request could log no receipt any more.
  void cancel_offloaded_request(const RelayedPath& path);
  // Asks for RelayedStream::remove_ended_parts() of each stream.
  void schedule_removal();
  void send_backlogs() {
    if (has_backlogs_) [[unlikely]] {
      send_all_backlogs(/*must_send_all=*/false);
    }
  }
  // While the large replies of many clients wait for their streams, each gets one at a time.
  bool has_credit(const RelayedClient& client) const {
    return is_congested_ ? client.uncredited_bytes == 0 : client.has_credit();
  }
  // Returns whether those of several wait while the memory is short. Any read could add another, so
  // only writes with small replies execute, in the shared session.
  bool is_throttled() const { return is_throttled_; }
  // Follows a change of the backlogs.
  void update_throttle();
  void add_acknowledgement_waiter() { has_acknowledgement_waiters_ = true; }
  void wake_acknowledgement_waiters();
  std::string& get_payload_buffer() { return payload_buffer_; }

 private:
  using SessionList =
      boost::intrusive::list<EndpointSession, boost::intrusive::constant_time_size<false>,
                             boost::intrusive::member_hook<EndpointSession, Session::ListHook,
                                                           &EndpointSession::assignment_hook>>;

  // shard::CommitTracker::Waiter. The shard calls this at each tick.
  void wake() override;

  void remove_ended_parts();
  void report_progress();
  void send_all_backlogs(bool must_send_all);

  PrimaryStream& primary_stream_;
  bool has_backlogs_ = false;
  bool is_congested_ = false;
  bool is_throttled_ = false;
  bool is_tick_due_ = false;
  bool has_ended_parts_ = false;
  bool has_acknowledgement_waiters_ = false;
  std::size_t own_session_count_ = 0;
  MonotonicTime next_progress_time_ = MonotonicTime::min();
  std::optional<Lsn> lagging_commit_lsn_;  // The last report has found records behind this commit.
  absl::btree_map<SessionIndex, boost::intrusive_ptr<RelayedStream>> streams_;
  SessionList own_sessions_;
  std::vector<std::unique_ptr<EndpointSession>> pooled_sessions_;
  // The scheduler may still refer to these, so update() destroys them.
  std::vector<std::unique_ptr<EndpointSession>> discarded_sessions_;
  std::string payload_buffer_;
  EndpointSession shared_session_{*this};
  EndpointSession read_session_{*this};
};

}  // namespace keelkv::server
