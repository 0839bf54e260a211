#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <functional>
#include <initializer_list>

#include "io/file_descriptor.h"

namespace keelkv::io {

class Backend;
class EventLoop;

// Calls `callback` with the ready epoll events of a descriptor, which must outlive the watcher.
class Watcher {
 public:
  using Callback = std::function<void(std::uint32_t events)>;
  // Selects what happens if the kernel cannot watch another descriptor.
  enum class Failure : std::uint8_t { kAbort, kReport };

  Watcher(Backend& backend, int descriptor, std::uint32_t events, Callback callback,
          Failure failure = Failure::kAbort);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  ~Watcher();

  // Unless this is 0, the descriptor is not watched, and the watcher may only be destroyed.
  int get_error_number() const { return error_number_; }
  void set_events(std::uint32_t events);

 private:
  friend class Backend;

  Backend& backend_;
  const int descriptor_;
  std::uint32_t events_;
  Callback callback_;
  int error_number_ = 0;
};

// Blocks `signals` in this thread and the threads that it starts later. Call it first in main.
void block_signals(std::initializer_list<int> signals);

// Calls `callback` on the loop for each of `signals`, which block_signals() must have blocked.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, std::initializer_list<int> signals,
                std::function<void(int signal)> callback);

 private:
  FileDescriptor descriptor_;
  Watcher watcher_;
};

}  // namespace keelkv::io
