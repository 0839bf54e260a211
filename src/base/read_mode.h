#pragma once

#include <cstdint>

namespace keelkv {

// Describes how a leader proves that no other leader had served when a read arrived.
// journal/read-modes.md compares the modes.
enum class ReadMode : std::uint8_t {
  // The lease must hold on two machines' clocks. Costs a round trip inside the site.
  kConfirmed,
  // The lease must hold on the leader's clock. This saves that round trip and its CPU time. It is
  // not the default because one clock that stops or jumps then causes stale reads. Choose it only
  // on machines that are never suspended.
  kLease,
  // Two members must answer after the read arrived. This depends on no clock. It is not the default
  // because it costs a round trip between sites. Choose it where several clocks can fail at once.
  kQuorum,
};

// Orders the arrivals of reads and the requests that confirm them, within one LogClient: the
// requests of a round are sent after every read of that round or an earlier one has arrived. Times
// cannot do this, because a stopped clock gives an earlier request and a later read the same time.
// Rounds start at 1.
using ReadRound = std::uint64_t;

}  // namespace keelkv
