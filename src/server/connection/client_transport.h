#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "io/stream.h"
#include "server/memory/input_memory_wait.h"
#include "shard/reply_gate.h"

namespace keelkv::server {

// Performs the I/O of one ClientConnection, to which it reports as to an io::StreamHandler. The
// server has a ClientSocket, and the simulator a buffer.
class ClientTransport {
 public:
  enum class Timer : std::uint8_t { kOutputStall, kFinalTurn, kCount };

  virtual ~ClientTransport() = default;

  // Sends the replies that `gate` releases, and returns their size.
  virtual std::size_t send_replies(shard::ReplyGate& gate) = 0;
  virtual std::size_t get_queued_bytes() const = 0;
  virtual std::uint64_t get_total_sent_bytes() const = 0;
  // Returns nothing if that time is unknown.
  virtual std::optional<MonotonicTime> find_last_send_time() const = 0;

  // As in io::Stream, except that send_replies() may cancel a drain notification.
  virtual void request_drain_notification() = 0;
  virtual void set_input_paused(bool is_paused) = 0;
  virtual void close_after_flush() = 0;
  virtual void free_empty_buffers() = 0;

  // Calls `action` after `delay` unless the transport is destroyed first. Does nothing if `timer`
  // is already running.
  virtual void start_timer(Timer timer, Duration delay, std::function<void()> action) = 0;
  // Returns null if the input cannot pause.
  virtual std::unique_ptr<InputMemoryWait> start_memory_wait(MemoryBudget& budget,
                                                             std::function<void()> retry) = 0;
  // Works like io::Stream::release(). Returns false if there is no socket, or it has had output.
  virtual bool try_release_stream(std::move_only_function<void(io::ReleasedStream)> /*callback*/) {
    return false;
  }
  // Offers the socket to `take_stream` soon, and continues to serve it if that returns false.
  // Otherwise that has destroyed the transport. Returns false if no offer will follow.
  using StreamTaker = std::move_only_function<bool(io::ReleasedStream&)>;
  virtual bool try_offer_stream(StreamTaker /*take_stream*/) { return false; }
  // Pauses the input, whatever set_input_paused() says. Returns false if there is no socket.
  virtual bool try_hold_input(bool /*is_held*/) { return false; }
};

}  // namespace keelkv::server
