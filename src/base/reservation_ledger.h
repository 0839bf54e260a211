// The memory of a data node, or the disk space of a log node, that is promised to the large writes
// of primaries. Performs no I/O. See journal/remote-reservations.md.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "base/clock.h"

namespace keelkv {

// Creates, extends, renews or ends one reservation.
struct ReservationRequest {
  static constexpr bool kHasSchema = true;
  enum class Action : std::uint8_t { kHold, kAbort, kCommit };

  std::uint64_t id = 0;             // This is random.
  UnixMilliseconds start_time = 0;  // This only decides which of two writes gives way.
  std::uint64_t total_bytes = 0;
  std::uint64_t used_bytes = 0;  // The node has already received this part.
  // The write removes data, so it needs the space only until it commits.
  bool is_removal = false;
  Action action = Action::kHold;
};

enum class ReservationDecision : std::uint8_t {
  kGranted,
  kRefused,
  kContended,  // Only younger or finished writes, or lent memory, are in the way, so ask again.
};

class ReservationLedger {
 public:
  // A reservation ends unless it is renewed within this time.
  static constexpr Duration kLeaseDuration = 2s;
  // A committed write keeps its reservation until the node's measurements include the result.
  static constexpr Duration kSettlingDuration = 500ms;
  // A write waits this long for lent memory, and then proceeds, so that no reader can make it fail.
  static constexpr Duration kPreemptionTimeout = 400ms;

  struct Capacity {
    std::int64_t free_bytes = 0;  // The unused parts of all reservations must fit into this.
    std::int64_t removal_margin_bytes = 0;  // A removal may use this much more.
    std::uint64_t lent_bytes = 0;  // Reads and client buffers hold this part of `free_bytes`.
  };

  // A request that is not granted leaves the reservation's earlier size in place.
  ReservationDecision handle_request(const ReservationRequest& request, const Capacity& capacity,
                                     MonotonicTime now);

 private:
  struct Entry {
    ReservationRequest granted;
    MonotonicTime end_time;
    MonotonicTime preemption_end_time = MonotonicTime::max();
  };

  std::map<std::uint64_t, Entry> entries_;
};

}  // namespace keelkv
