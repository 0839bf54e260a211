#include "io/handshake_pool.h"

namespace keelkv::io {

HandshakePool& HandshakePool::get_instance() {
  static auto* const instance = new HandshakePool;
  return *instance;
}

HandshakeStepId HandshakePool::submit_step(HandshakeStep step) {
  std::vector<HandshakeStep> dropped_steps;
  std::unique_lock lock(mutex_);
  const HandshakeStepId id = queue_.add_step(std::move(step), dropped_steps);
  const bool has_idle_thread = runner_count_ < threads_.get_thread_count() ||
                               (runner_count_ < max_thread_count_ && threads_.try_add_thread());
  const bool runs_inline = threads_.get_thread_count() == 0;
  if (has_idle_thread || runs_inline) ++runner_count_;
  lock.unlock();
  if (has_idle_thread) threads_.submit([this] { run_steps(); });
  if (runs_inline) run_steps();
  for (HandshakeStep& dropped_step : dropped_steps) {
    dropped_step.run(make_error(ErrorCode::kUnavailable,
                                "the waiting TLS handshakes exceed {} bytes", kMaxQueuedBytes));
  }
  return id;
}

bool HandshakePool::cancel_step(HandshakeStepId id) {
  const std::lock_guard lock(mutex_);
  return queue_.take_step(id).has_value();
}

void HandshakePool::run_steps() {
  while (true) {
    std::unique_lock lock(mutex_);
    std::optional<HandshakeStep> step = queue_.take_next_step();
    if (!step) {
      --runner_count_;
      return;
    }
    lock.unlock();
    step->run(std::move(step->ciphertext));
  }
}

}  // namespace keelkv::io
