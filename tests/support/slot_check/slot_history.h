// The requests that clients have sent for a few keys, and their replies.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "resp/reply_parser.h"

namespace keelkv::slot_check {

using Command = std::vector<std::string>;

struct Timestamp {
  // This orders all requests and replies, also within one millisecond.
  std::uint64_t sequence = 0;
  UnixMilliseconds time_ms = 0;
};

enum class Outcome : std::uint8_t {
  kUnknown,   // The operation takes effect at most once, at any time after its start.
  kAnswered,  // It took effect between its start and its end.
  kRefused,   // It never takes effect.
};

// Represents a command, a script or a MULTI block.
struct Operation {
  // These execute atomically. An answered operation has one reply for each.
  std::vector<Command> commands;
  std::vector<resp::Reply> replies = {};
  bool is_write = false;
  // A read of a replica may take effect before its start.
  bool may_be_stale = false;
  Outcome outcome = Outcome::kUnknown;
  Timestamp start = {};
  Timestamp end = {};
  // The answered operations at these indexes precede this one in its connection's order.
  std::set<std::size_t> predecessor_indexes = {};
};

// The keys do not exist before the first operation.
struct SlotHistory {
  std::deque<Operation> operations;
  // This has every deadline that a command sets.
  std::set<UnixMilliseconds> deadlines;
};

}  // namespace keelkv::slot_check
