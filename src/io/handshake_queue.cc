#include "io/handshake_queue.h"

#include <algorithm>

namespace keelkv::io {

HandshakeStepId HandshakeQueue::add_step(HandshakeStep step,
                                         std::vector<HandshakeStep>& dropped_steps) {
  // A handshake with a HelloRetryRequest has three steps. Further fragments gain no priority.
  constexpr std::uint64_t kMaxRank = 2;
  constexpr int kSequenceBitCount = 62;
  const HandshakeStepId id =
      std::min<std::uint64_t>(step.index, kMaxRank) << kSequenceBitCount | next_sequence_++;
  size_bytes_ += kStepOverheadBytes + step.ciphertext.size();
  steps_.emplace(id, std::move(step));
  while (size_bytes_ > max_bytes_)
    dropped_steps.push_back(take_step(steps_.begin()->first).value());
  return id;
}

std::optional<HandshakeStep> HandshakeQueue::take_step(HandshakeStepId id) {
  auto entry = steps_.extract(id);
  if (!entry) return std::nullopt;
  size_bytes_ -= kStepOverheadBytes + entry.mapped().ciphertext.size();
  return std::move(entry.mapped());
}

std::optional<HandshakeStep> HandshakeQueue::take_next_step() {
  return steps_.empty() ? std::nullopt : take_step(steps_.rbegin()->first);
}

}  // namespace keelkv::io
