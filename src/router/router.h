// This file defines the core of `keelkv router`, which performs no I/O and reads no clock itself.
// docs/contributors/router.md describes it.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "router/client_session.h"
#include "router/endpoint_selector.h"

namespace keelkv::router {

struct RouterOptions {
  std::vector<io::Endpoint> addresses;  // These are endpoints of one kind, the nearest first.
  std::string secret;                   // It is random, and no other router has had it.
  std::uint64_t max_memory_bytes = 2 * kGiB;
  Duration silence_timeout = EndpointSelector::kDefaultSilenceTimeout;
};

struct RouterStatistics {
  std::uint64_t connection_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t resend_count = 0;
  std::uint64_t uncertain_count = 0;
  std::uint64_t unavailable_count = 0;
  std::uint64_t aborted_session_count = 0;
  std::uint64_t evicted_session_count = 0;
  std::array<std::uint64_t, std::to_underlying(EndpointSelector::Cause::kCount)> change_counts{};
};

// Carries all its clients over one link, the path. Each change of the path starts a generation, on
// which every session is resumed and its unanswered requests are resent.
class Router final : private EndpointLink::Receiver {
 public:
  static constexpr Duration kTickInterval = 10ms;
  // A request times out this much later than the cluster's write_timeout, so that an endpoint's
  // more precise error comes first.
  static constexpr Duration kTimeoutMargin = 350ms;
  static constexpr Duration kDefaultWriteTimeout = 1500ms;
  // Before a planned change, new requests wait for at most this long for the pending replies.
  static constexpr Duration kMaxDrainDuration = 20ms;

  Router(Host& host, RouterOptions options);
  ~Router() override;

  // --- For the host ---

  // The topology that clients see names `address`. Call this before the first add_client().
  void set_advertised_address(io::Endpoint address);
  // See EndpointSelector::inherit_cluster(). Call this before set_advertised_address().
  void inherit_cluster(const std::string& cluster_id) { selector_.inherit_cluster(cluster_id); }
  void add_client(std::string address, ClientSession::ConnectionFactory connect);
  // Call this every kTickInterval, after reading the input.
  void tick();
  void flush();
  // See ClientSession::stop().
  void stop_sessions(bool is_forced);
  // Call this last before the exit, so that the shards delete the stored replies.
  void send_final_acknowledgement();

  std::size_t get_session_count() const { return sessions_.size(); }
  std::size_t count_pending_requests() const;
  std::uint64_t get_memory_bytes() const { return memory_bytes_; }
  const EndpointSelector& get_selector() const { return selector_; }
  RouterStatistics& get_statistics() { return statistics_; }
  const RouterStatistics& get_statistics() const { return statistics_; }

  // --- For the sessions ---

  MonotonicTime read_clock() const { return host_.read_clock(); }
  std::vector<std::string_view>& get_argument_buffer() { return arguments_; }
  Stamp get_next_stamp() const { return next_stamp_; }
  void use_stamps(std::uint64_t count) { last_stamp_ = (next_stamp_ += count) - 1; }
  void schedule_sending(ClientSession& session) {
    if (session.ready_hook.is_linked()) return;
    ready_sessions_.push_back(session);
    host_.schedule_flush();
  }
  void add_waiting_session(ClientSession& session) { waiting_sessions_.push_back(session); }
  void add_closed_session(ClientSession& session) { closed_sessions_.push_back(session); }
  // The endpoint then sends no further request of the session, so its stamps may be acknowledged.
  void abort_session(SessionId id);
  void schedule_destruction(ClientSession& session);
  void add_memory(std::int64_t byte_count) {
    memory_bytes_ += byte_count;
    if (memory_bytes_ > options_.max_memory_bytes) [[unlikely]] {
      host_.schedule_flush();
    }
  }

 private:
  template <ClientSession::ListHook ClientSession::* kHook>
  using SessionList = boost::intrusive::list<
      ClientSession, boost::intrusive::member_hook<ClientSession, ClientSession::ListHook, kHook>,
      boost::intrusive::constant_time_size<false>>;

  struct MessageSource {
    std::uint64_t sequence = 0;
    MonotonicTime update_time;
  };

  // EndpointLink::Receiver
  Status handle_frame(const Output& frame, MonotonicTime now) override;
  Status handle_frame(const InputCredit& frame, MonotonicTime now) override;
  Status handle_frame(const RequestExempt& frame, MonotonicTime now) override;
  Status handle_frame(const SessionClosed& frame, MonotonicTime now) override;
  Status handle_frame(const MessagePosition& frame, MonotonicTime now) override;
  Status pass_frame(const auto& frame, MonotonicTime now);

  Duration get_timeout() const;
  void update_path(MonotonicTime now);
  bool is_drained(MonotonicTime now) const;
  void change_path(const EndpointSelector::Change& change, MonotonicTime now);
  void send_frames();
  void acknowledge_stamps(MonotonicTime now);
  void fail_late_requests(MonotonicTime now);
  void enforce_memory_limit();

  Host& host_;
  const RouterOptions options_;
  std::optional<io::Endpoint> advertised_address_;
  EndpointSelector selector_;
  std::string failed_site_;       // See Attach.
  EndpointLink* link_ = nullptr;  // This is the path, if there is one.
  std::uint64_t generation_ = 0;
  MonotonicTime path_change_time_;
  bool has_closed_trackers_ = false;
  std::optional<MonotonicTime> drain_start_time_;
  Stamp next_stamp_ = 1;
  Stamp last_stamp_ = 0;
  // The first was `last_stamp_` at least kMaxUnlistedWait ago, and the second at `sample_time_`.
  Stamp old_stamp_ = 0;
  Stamp sampled_stamp_ = 0;
  MonotonicTime sample_time_;
  std::string last_acknowledgement_;
  MonotonicTime next_acknowledgement_time_;
  std::unordered_map<std::uint64_t, MessageSource> message_sources_;
  SessionId last_session_id_ = 0;
  std::uint64_t memory_bytes_ = 0;
  RouterStatistics statistics_;
  std::vector<std::string_view> arguments_;
  SessionList<&ClientSession::ready_hook> ready_sessions_;
  SessionList<&ClientSession::waiting_hook> waiting_sessions_;
  SessionList<&ClientSession::closed_hook> closed_sessions_;
  std::vector<SessionId> finished_session_ids_;
  std::unordered_map<SessionId, std::unique_ptr<ClientSession>> sessions_;
};

}  // namespace keelkv::router
