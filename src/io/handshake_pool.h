// Runs the steps of TLS handshakes away from the event loops, in the order of a HandshakeQueue.
// Thread-safe.
#pragma once

#include <mutex>

#include "io/handshake_queue.h"
#include "io/thread_pool.h"

namespace keelkv::io {

class HandshakePool {
 public:
  // Returns the process's pool, which is never destroyed.
  static HandshakePool& get_instance();

  // The calling thread fails the steps that no longer fit. It also runs `step` if no thread can
  // start.
  HandshakeStepId submit_step(HandshakeStep step);
  // Returns false if the step has run or is running.
  bool cancel_step(HandshakeStepId id);

 private:
  // This suffices for about 40,000 clients that connect at once.
  static constexpr std::size_t kMaxQueuedBytes = 64 * kMiB;

  void run_steps();

  const std::size_t max_thread_count_ = (std::thread::hardware_concurrency() + 3) / 4;
  std::mutex mutex_;
  HandshakeQueue queue_{kMaxQueuedBytes};
  std::size_t runner_count_ = 0;  // These calls of run_steps() are submitted or running.
  ThreadPool threads_{"tls-handshake", 0, ThreadPriority::kBackground};
};

}  // namespace keelkv::io
