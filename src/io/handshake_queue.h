// Orders the TLS handshake steps that wait for a thread, so that handshakes keep ending while more
// clients connect than the threads can serve within those clients' timeout. A step that continues a
// handshake precedes any that begins one. Among equals the newest is first, because its client will
// wait the longest. See journal/tls-reconnect-storms.md. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace keelkv::io {

struct HandshakeStep {
  std::uint8_t index = 0;  // The connection has had this many earlier steps.
  std::string ciphertext;
  // Gets `ciphertext`, or an error if the queue has had no room for the step.
  std::move_only_function<void(Result<std::string> ciphertext)> run;
};

using HandshakeStepId = std::uint64_t;

class HandshakeQueue {
 public:
  // Each step counts with this size in addition to its ciphertext.
  static constexpr std::size_t kStepOverheadBytes = kKiB;

  explicit HandshakeQueue(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Moves the steps that would run last to `dropped_steps`, until the others fit `max_bytes`.
  HandshakeStepId add_step(HandshakeStep step, std::vector<HandshakeStep>& dropped_steps);
  // Returns nothing if the step has left the queue.
  std::optional<HandshakeStep> take_step(HandshakeStepId id);
  std::optional<HandshakeStep> take_next_step();

 private:
  const std::size_t max_bytes_;
  std::size_t size_bytes_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::map<HandshakeStepId, HandshakeStep> steps_;  // The highest ID runs first.
};

}  // namespace keelkv::io
