#pragma once

#include <boost/intrusive/list.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "server/load_shedder.h"
#include "server/session.h"

namespace keelkv::server {

// Executes the requests of one worker's sessions, round-robin, after the loop has read their
// sockets. It parses requests of several sessions before it executes any, so that the cache misses
// of their lookups overlap also when no client pipelines.
//
// Sessions that have not used a key yet have their own queue and a smaller share of the time, so
// that the handshakes of thousands of new connections do not delay the established ones. Sessions
// that only forward run first, so that their requests travel while this worker executes the others.
// Sessions with overdue requests run before all of them, because refusals must keep up with the
// input.
class RequestScheduler {
 public:
  // A session's turn ends after this many requests or this much time.
  static constexpr std::size_t kMaxTurnRequestCount = 64;
  static constexpr Duration kMaxTurnDuration = 200us;
  // After this long the loop sends its output and polls, even if sessions are still waiting.
  static constexpr Duration kMaxSliceDuration = 100us;
  // After long other work, such as a replica's catch-up, a slice may last half as long as that
  // work.
  static constexpr Duration kMaxExtendedSliceDuration = 10ms;
  // Each slice is followed by a poll and by sends. If the next session has already waited for n
  // slices, this one is n / kSlicesPerExtension times as long, which adds little to that wait.
  static constexpr int kSlicesPerExtension = 4;
  static constexpr Duration kMaxOverloadedSliceDuration = 2ms;
  static constexpr Duration kMaxKeylessSliceDuration = 200us;
  // A turn can be short and still cost 25 us after the slice, in which its socket is closed.
  static constexpr std::size_t kMaxKeylessTurnCount = 16;
  static constexpr std::size_t kPrefetchRequestCount = 32;

  // Represents the event loop.
  class Host {
   public:
    virtual ~Host() = default;

    virtual MonotonicTime read_clock() const = 0;
    // These ask for one call of run_slice() and of run_wakeups(), after the iteration's input.
    virtual void schedule_slice() = 0;
    virtual void schedule_wakeups() = 0;
    // Sends what sessions have queued for the node's gateways and primaries.
    virtual void flush_links() = 0;
  };

  // `sampler` is null without sockets.
  RequestScheduler(Host& host, const commands::CommandTable& table, Duration write_timeout,
                   io::SocketWaitSampler* sampler);

  // The host has been busy since `busy_since`. If has_ready_sessions() holds afterwards, it runs
  // another slice once it has sent its output and read its input.
  void run_slice(MonotonicTime busy_since);
  bool has_ready_sessions() const {
    return !ready_sessions_.empty() || !forwarding_sessions_.empty() ||
           !keyless_sessions_.empty() || !overdue_sessions_.empty();
  }
  void run_wakeups();

  // Both are idempotent, and only queue the session.
  void schedule_turn(Session& session) {
    if (!session.ready_hook.is_linked()) {
      session.ready_slice_index = slice_index_;
      select_queue(session).push_back(session);
    }
    host_.schedule_slice();
  }
  void schedule_wakeup(Session& session) {
    if (!session.wakeup_hook.is_linked()) woken_sessions_.push_back(session);
    host_.schedule_wakeups();
  }

  // Call this after each tick of the shards, which wakes the writes that wait for backlog space.
  void age_queued_requests();
  bool is_overloaded() const { return shedder_.is_overloaded(); }

  RequestTracer& get_tracer() { return tracer_; }

 private:
  template <Session::ListHook Session::* kHook>
  using SessionList =
      boost::intrusive::list<Session, boost::intrusive::constant_time_size<false>,
                             boost::intrusive::member_hook<Session, Session::ListHook, kHook>>;

  using ReadyList = SessionList<&Session::ready_hook>;

  struct ParsedRequest {
    const commands::CommandSpec* spec = nullptr;
    shard::Shard* shard = nullptr;  // It is null if there is nothing to prefetch.
    std::size_t first_argument_index = 0;
    std::size_t argument_count = 0;
    std::size_t byte_count = 0;
    std::optional<store::KeyLocation> location;  // This locates argument 1, if that is a key.
  };

  struct Turn {
    Session* session = nullptr;
    std::size_t first_request_index = 0;
    std::size_t end_request_index = 0;
    // This is what follows the turn's requests. kComplete: possibly more requests.
    resp::ParseStatus next_status = resp::ParseStatus::kComplete;
  };

  static bool has_overdue_request(Session& session) {
    return session.get_wait_limit().is_overdue() && session.get_input().is_marked(1);
  }
  ReadyList& select_queue(Session& session) {
    if (shedder_.is_shedding() && has_overdue_request(session)) [[unlikely]] {
      return overdue_sessions_;
    }
    if (!session.has_used_key()) return keyless_sessions_;
    return session.only_forwards() ? forwarding_sessions_ : ready_sessions_;
  }

  Duration compute_overloaded_duration() const;
  void run_sessions(ReadyList& sessions, Duration max_duration);
  void run_ready_sessions(Duration max_duration);
  void run_keyless_sessions();
  void execute_batch(ReadyList& sessions, MonotonicTime deadline, MonotonicTime& now);
  static void postpone_turns(std::span<const Turn> turns, ReadyList& sessions);
  void parse_batch(ReadyList& sessions);
  void parse_next_turn(ReadyList& sessions);
  [[gnu::cold]] void shed_requests(Session& session, MonotonicTime& now);
  void execute_turn(const Turn& turn, MonotonicTime& now);
  void prefetch_keys(std::size_t first_request_index);

  Host& host_;
  const commands::CommandTable& table_;
  RequestTracer tracer_;
  LoadShedder shedder_;
  ReadyList ready_sessions_;
  ReadyList forwarding_sessions_;
  ReadyList keyless_sessions_;
  ReadyList overdue_sessions_;
  SessionList<&Session::wakeup_hook> woken_sessions_;
  // At this time, a slice ended with sessions waiting.
  MonotonicTime backlog_time_ = MonotonicTime::max();
  // This is the index of the running slice, or else of the next one.
  std::int64_t slice_index_ = 0;

  // This is the batch.
  std::vector<Turn> turns_;
  std::vector<ParsedRequest> requests_;
  std::vector<std::string_view> arguments_;
  std::size_t prefetched_request_count_ = 0;
  const PortExecutor* refreshed_port_ = nullptr;  // Its shard has read the clocks for this batch.
};

}  // namespace keelkv::server
