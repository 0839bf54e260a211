#include "io/watcher.h"

#include <sys/signalfd.h>
#include <sys/timerfd.h>

#include <csignal>

#include "base/check.h"
#include "io/backend.h"
#include "io/event_loop.h"

namespace keelkv::io {
namespace {

sigset_t make_signal_set(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  return set;
}

FileDescriptor open_signal_descriptor(std::initializer_list<int> signals) {
  const sigset_t set = make_signal_set(signals);
  return FileDescriptor(signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK));
}

}  // namespace

Watcher::Watcher(Backend& backend, int descriptor, std::uint32_t events, Callback callback,
                 bool is_urgent)
    : backend_(backend),
      descriptor_(descriptor),
      events_(events),
      is_urgent_(is_urgent),
      callback_(std::move(callback)) {
  backend_.update_watcher(EPOLL_CTL_ADD, *this);
}

Watcher::~Watcher() { backend_.update_watcher(EPOLL_CTL_DEL, *this); }

void Watcher::set_events(std::uint32_t events) {
  if (std::exchange(events_, events) != events) backend_.update_watcher(EPOLL_CTL_MOD, *this);
}

// The watcher is edge-triggered, and each start resets the counter, so it need not be read.
WakeupTimer::WakeupTimer(Backend& backend, const std::function<void(MonotonicTime)>& callback)
    : descriptor_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
      watcher_(
          backend, descriptor_.get(), EPOLLIN | EPOLLET,
          [this, callback](std::uint32_t) { callback(std::exchange(deadline_, {})); },
          /*is_urgent=*/true) {}

void WakeupTimer::start_at(MonotonicTime deadline, MonotonicTime now) {
  if (std::exchange(deadline_, deadline) == deadline) return;
  const Duration delay = deadline - now;
  const itimerspec setting{.it_value = {delay / 1s, (delay % 1s).count()}};
  KEELKV_CHECK(timerfd_settime(descriptor_.get(), 0, &setting, nullptr) == 0,
               "timerfd_settime failed with errno {}", errno);
}

void block_signals(std::initializer_list<int> signals) {
  const sigset_t set = make_signal_set(signals);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

SignalWatcher::SignalWatcher(EventLoop& loop, std::initializer_list<int> signals,
                             std::function<void(int)> callback)
    : descriptor_(open_signal_descriptor(signals)),
      watcher_(loop.get_backend(), descriptor_.get(), EPOLLIN,
               [this, callback = std::move(callback)](std::uint32_t) {
                 signalfd_siginfo information{};
                 if (read(descriptor_.get(), &information, sizeof(information)) > 0) {
                   callback(static_cast<int>(information.ssi_signo));
                 }
               }) {}

}  // namespace keelkv::io
