#pragma once

#include <cstdint>

namespace keelkv::server {

// A read that an endpoint has allowed to be local counts in exactly one of the first six.
struct LocalReadStatistics {
  std::uint64_t local_count = 0;
  std::uint64_t no_promise_count = 0;
  std::uint64_t marked_count = 0;       // A key is marked.
  std::uint64_t announced_count = 0;    // No key is marked, but the slot is announced.
  std::uint64_t unconfirmed_count = 0;  // The promise has expired during the confirmation.
  // It has met a near deadline, a lock, an error, a limit, or a user that this node cannot confirm.
  std::uint64_t unsupported_count = 0;

  // --- On a gateway ---

  std::uint64_t delayed_write_count =
      0;  // Its relayed reply was durable, and has waited for a holder.

  // --- On a primary ---

  std::uint64_t marked_record_count = 0;
  std::uint64_t late_acknowledgement_count = 0;  // It has delayed a commit noticeably.
  std::uint64_t commit_delay_us = 0;             // This is the sum of all holders' delays.
  std::uint64_t dismissed_holder_count = 0;
};

}  // namespace keelkv::server
