#include "io/watcher.h"

#include <sys/signalfd.h>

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
                 Failure failure)
    : backend_(backend), descriptor_(descriptor), events_(events), callback_(std::move(callback)) {
  error_number_ = backend_.add_watcher(*this);
  KEELKV_CHECK(error_number_ == 0 || failure == Failure::kReport,
               "EPOLL_CTL_ADD failed with errno {}", error_number_);
}

Watcher::~Watcher() {
  if (error_number_ == 0) backend_.update_watcher(EPOLL_CTL_DEL, *this);
}

void Watcher::set_events(std::uint32_t events) {
  if (std::exchange(events_, events) != events) backend_.update_watcher(EPOLL_CTL_MOD, *this);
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
