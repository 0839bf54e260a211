// This file defines how a request is named from end to end, so that a node without a copy of its
// shard can resend it exactly once. spec/outcomes.md has the protocol.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/slot.h"

namespace keelkv::shard {

// An origin keeps requests until they are answered: one incarnation of an endpoint's worker, or one
// connection of a router. Its ID is random.
using OriginId = std::uint64_t;

// Identifies one connection among those of its origin. Small values keep the receipts short.
using ClientId = std::uint64_t;

// Identifies a request within its origin, and stays the same in a resend. It is about the Unix time
// in microseconds, and is never 0. A wrong clock can cause refusals, but no second execution.
using Stamp = std::uint64_t;

// Issues the ascending stamps of one origin.
class StampSource {
 public:
  // Call this with the wall clock at least once a second, and with the floor of each kStaleStamp.
  void advance_to(Stamp stamp) { last_stamp_ = std::max(last_stamp_, stamp); }
  Stamp issue_stamp() { return ++last_stamp_; }
  // No issued stamp is as high as this.
  Stamp get_end_stamp() const { return last_stamp_ + 1; }

 private:
  Stamp last_stamp_ = 0;
};

// Orders the streams on which an origin's requests travel. A shard refuses a path once it has seen
// a higher one. Each send of a request must use a higher path than the previous one, and no send
// may use a lower path than an earlier send of the same client and slot.
struct Path {
  std::uint64_t generation = 0;  // A router raises it whenever it connects to an endpoint.
  std::uint64_t attempt = 0;     // An endpoint's worker raises it for each stream, from 1.

  auto operator<=>(const Path&) const = default;
};

struct RequestIdentity {
  Stamp stamp = 0;
  ClientId client_id = 0;
  // The origin will never resend a request of this client with a lower stamp. It equals `stamp` if
  // the origin has all earlier replies, so that the receipt carries none. 0 is always correct.
  Stamp client_end_stamp = 0;
  // The shard that serves this slot executes the request, also one without keys, and each resend
  // names the same slot. Requests for different slots may share a stamp.
  Slot slot = 0;
  // The request is ordered with its client's requests for all slots, and not only for `slot`.
  // A receipt carries only replies with the same value, so the others must be acknowledged first.
  bool spans_slots = false;
  // Some path may have sent the request before, also one of an earlier generation.
  bool is_resend = false;
  // The request, or an unacknowledged earlier one of its client, may use more than its own slot.
  // Its receipt then carries the client's replies of all slots. The log does not have this field.
  bool follows_all_slots = false;
};

// Names the requests that an origin will never resend, because it has their replies or has given
// them up. It describes the whole origin and not one stream, because receipts move with slots.
struct Acknowledgement {
  // It covers the stamps below this, except `pending_stamps` and `pending_ranges`.
  Stamp end_stamp = 0;
  // This is the highest attempt of this generation on which a request was sent that was then given
  // up without its reply, as after a timeout. That send must not execute once its receipt is gone.
  std::uint64_t abandoned_attempt = 0;
  // These ascend. A form without them is always correct, but one blocked client stops its
  // `end_stamp`. A stream then needs the list after about as many requests as it has stamps, at
  // least 256, a second after its last request, and promptly during Verdict::kAwaitAcknowledgement.
  std::vector<Stamp> pending_stamps;
  // These ascend too, and each has a first stamp and an end. A router lists whole pipelines.
  std::vector<std::pair<Stamp, Stamp>> pending_ranges = {};
};

}  // namespace keelkv::shard
