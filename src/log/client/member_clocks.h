// Measures short durations on the elapsed-time clocks of a log's members, so that local reads
// depend on no single machine's clock. See docs/contributors/local-reads.md.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "log/protocol/messages.h"

namespace keelkv::log {

class ClientContext;

// A leader's promise to a replica lasts this long. A successor relies on the same value, so a
// change needs a cluster version.
inline constexpr Duration kReadPromiseDuration = 8ms;

// Reads the members' clocks with confirmation requests, in any role of the session. A result with
// the round R was read after everything that had happened on this thread while R was current.
class MemberClocks {
 public:
  MemberClocks(ClientContext& context, ShardId shard_id) : context_(context), shard_id_(shard_id) {}

  // --- For the session ---

  // `status` is null while the member is unreachable.
  void set_member(std::size_t index, ConnectionId connection, const LogStatus* status);
  void handle_result();

  // --- For the users of the readings ---

  // `callback` may be null. It follows each result while a request is open, under the callback rule
  // of docs/contributors/architecture.md.
  void set_callback(std::function<void()> callback) { callback_ = std::move(callback); }
  ReadRound get_read_round() const;
  // Returns a random value other than 0.
  std::uint64_t generate_id() const;

  // Returns whether the member in this site is reachable, and on another machine.
  bool has_confirmer() const { return confirmer_index_.has_value(); }
  // Returns the newest result of that member, or null.
  const ConfirmationResult* find_confirmer_result() const;
  // Both ask for a result of the current round.
  void request_confirmer_reading();
  void request_all_readings();

 private:
  friend class PromiseTimeout;

  struct MemberClock {
    ConnectionId connection = 0;
    bool may_share_local_clock = false;
    ReadRound requested_round = 0;  // It is 0 unless a request is open.
  };

  const ConfirmationResult* find_result(std::size_t index) const;
  void request_reading(std::size_t index, ReadRound round);

  ClientContext& context_;
  const ShardId shard_id_;
  std::array<MemberClock, kMemberCount> members_;
  std::optional<std::size_t> confirmer_index_;
  std::function<void()> callback_;
};

// Ends once two machines have each counted kReadPromiseDuration since its start.
class PromiseTimeout {
 public:
  // It starts at the local time `start_time`, in `round`.
  PromiseTimeout(ReadRound round, MonotonicTime start_time)
      : round_(round), start_time_(start_time) {}

  MonotonicTime get_start_time() const { return start_time_; }
  // Each member counts from its first result that this call or poll() has seen. Returns nothing if
  // the timeout has ended, and otherwise when to call it again. It requests the readings that it
  // needs.
  std::optional<MonotonicTime> poll(MemberClocks& clocks, MonotonicTime now);

 private:
  ReadRound round_;
  MonotonicTime start_time_;
  MonotonicTime next_request_time_ = start_time_ + kReadPromiseDuration;
  std::array<ConfirmerReading, kMemberCount> first_readings_;
};

}  // namespace keelkv::log
