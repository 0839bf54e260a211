// This file defines the limits of one session's buffers. See journal/memory-budget.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/clock.h"
#include "base/memory_budget.h"
#include "base/types.h"

namespace keelkv::server {

// All sessions of a node share this.
struct BufferTotals {
  const std::uint64_t max_large_bytes = UINT64_MAX;  // This is max_client_buffer_size.
  std::atomic<std::uint64_t> session_count = 0;
  // These two cover the sessions that exceed BufferAccount::kLargeBufferBytes.
  std::atomic<std::int64_t> large_bytes = 0;
  std::atomic<std::int64_t> large_count = 0;
};

struct BufferUsage {
  std::size_t get_total_bytes() const { return input_bytes + unsent_bytes + other_bytes; }

  std::size_t input_bytes = 0;
  std::size_t unsent_bytes = 0;  // This includes `socket_bytes`.
  std::size_t other_bytes = 0;
  std::size_t socket_bytes = 0;
  // A pipeline of ordinary requests waits in the socket of a direct client. A gateway and a primary
  // hold this much of it instead, which is no large request.
  std::size_t pipeline_bytes = 0;
  bool has_waiting_requests = false;
  // No flow control limits such output, so its buffer is copied as it grows, and counts twice.
  bool has_pushed_output = false;
};

// Charges the buffers of one session to its node, and decides whether they may stay.
class BufferAccount {
 public:
  // Buffers above this size count toward BufferTotals::max_large_bytes.
  static constexpr std::size_t kLargeBufferBytes = 256 * kKiB;
  // Buffers above this size count toward the node's MemoryBudget. While that is exhausted, a client
  // that neither reads nor sends for the timeout is disconnected.
  static constexpr std::size_t kUnreservedBytes = 32 * kKiB;
  static constexpr Duration kStallTimeoutAtLimit = 250ms;
  // While a write needs their memory, buffers may wait for their client for this long in all.
  static constexpr Duration kPreemptionTimeout = 100ms;

  enum class Excess : std::uint8_t {
    kNone,
    kLargeBuffers,  // The node is at max_client_buffer_size, and these are not below the mean.
    // The memory budget has no room.
    kOutput,
    kInput,
    kLargeInput,  // It would fit without the buffers of other clients, and may pause for those.
  };
  // This changes whenever the client reads or sends.
  using Progress = std::pair<std::uint64_t, std::size_t>;

  // Without `budget`, the buffers may take any amount of memory.
  BufferAccount(BufferTotals& totals, MemoryBudget* budget);
  BufferAccount(const BufferAccount&) = delete;
  BufferAccount& operator=(const BufferAccount&) = delete;
  ~BufferAccount();

  bool needs_update(std::size_t total_bytes) const {
    return total_bytes > kUnreservedBytes || get_reserved_bytes() > 0;
  }
  // Checks the memory budget only if the buffers have grown, or if `is_retry`.
  Excess update_usage(const BufferUsage& usage, bool is_retry);
  std::size_t get_reserved_bytes() const { return memory_.get_size_bytes(); }
  std::size_t get_large_bytes() const { return large_bytes_; }
  // The buffers take `byte_count` that another reservation has covered, which is no growth.
  void adopt_bytes(std::size_t byte_count) {
    memory_.resize(memory_.get_size_bytes() + byte_count);
  }
  // Another reservation now covers `byte_count` of the buffers.
  void release_bytes(std::size_t byte_count) { memory_.release_bytes(byte_count); }

  // Call this after update_usage(). `is_waiting`: only the client can make the buffers shrink.
  void record_client_wait(bool is_waiting, MonotonicTime now);
  // Returns whether the wait for the client has lasted for kPreemptionTimeout.
  bool is_slow(MonotonicTime last_request_time, MonotonicTime now) const;
  // Returns whether `progress` has been constant for `timeout`, as far as earlier calls have seen.
  bool check_stall(Progress progress, MonotonicTime last_request_time, MonotonicTime now,
                   Duration timeout);

 private:
  // Returns false if the buffers exceed the limit.
  bool count_large_buffers(std::size_t byte_count);
  Excess reserve_memory(const BufferUsage& usage, std::size_t allocated_bytes, bool is_retry);

  MemoryReservation memory_;
  BufferTotals& totals_;
  MemoryBudget* const budget_;
  std::size_t large_bytes_ = 0;
  std::size_t peak_socket_bytes_ = 0;  // This is the maximum since the socket's queue was empty.
  Progress last_progress_;
  MonotonicTime last_progress_time_;
  MonotonicTime client_wait_start_time_ = MonotonicTime::max();
};

}  // namespace keelkv::server
