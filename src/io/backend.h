// Internal to src/io: the system calls beneath an EventLoop. This base class watches descriptors
// with epoll and keeps the sockets that need attention; subclasses move the sockets' bytes.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "io/input_batcher.h"
#include "io/socket_wait_sampler.h"

namespace keelkv::io {

class Socket;
class Watcher;

class Backend {
 public:
  Backend();
  virtual ~Backend();

  virtual std::unique_ptr<Socket> make_socket() = 0;

  // Waits at most `timeout` and returns whether there are events. Runs no callback.
  virtual bool wait_for_events(Duration timeout) { return wait_for_watchers(timeout); }
  virtual void dispatch_events() { dispatch_watcher_events(); }
  // This is valid between a wait and its dispatch.
  bool may_have_unreported_events() const { return event_count_ == kMaxEventsPerIteration; }

  // Permits wait_for_urgent_events(). Call it before any watcher exists.
  void enable_urgent_polling(Duration batch_interval);
  // Acts like wait_for_events() for the urgent watchers alone.
  bool wait_for_urgent_events(Duration timeout) { return wait_for_epoll(urgent_epoll_, timeout); }
  void dispatch_watcher_events();

  // These send the output of sockets passed to schedule_flush(), and run no callback.
  void flush_sockets();
  void flush_urgent_sockets();
  // Returns false if no ordinary socket was waiting. flush_sockets() must follow.
  bool flush_next_socket();

  InputBatcher& get_input_batcher() { return input_batcher_; }
  SocketWaitSampler& get_socket_wait_sampler() { return socket_wait_sampler_; }

  // Flushes, runs the sockets' deferred callbacks and deletes retired sockets.
  void finish_iteration();
  bool has_pending_work() const {
    return !urgent_flush_queue_.empty() || !flush_queue_.empty() || !notify_queue_.empty();
  }

  void update_watcher(int operation, Watcher& watcher);
  void schedule_flush(Socket& socket);
  void schedule_notification(Socket& socket) { notify_queue_.push_back(&socket); }

  // Deletes `socket` once no callback, queue or kernel operation refers to it.
  void retire_socket(std::unique_ptr<Socket> socket);

 protected:
  // Starts the sends that flushed sockets have queued.
  virtual void submit_sends() {}

  bool wait_for_watchers(Duration timeout) { return wait_for_epoll(epoll_, timeout); }
  int get_epoll_descriptor() const { return epoll_.get(); }

  // Bounds an iteration's length, and so the delay before its output is sent.
  static constexpr int kMaxEventsPerIteration = 128;

 private:
  bool wait_for_epoll(const FileDescriptor& epoll, Duration timeout);

  FileDescriptor epoll_;
  FileDescriptor urgent_epoll_;  // An urgent watcher is in both sets.
  InputBatcher input_batcher_{Duration::zero()};
  SocketWaitSampler socket_wait_sampler_;
  std::array<epoll_event, kMaxEventsPerIteration> events_{};
  int event_count_ = 0;
  std::vector<Socket*> urgent_flush_queue_;
  std::deque<Socket*> flush_queue_;
  std::vector<Socket*> notify_queue_;
  std::vector<Socket*> notifying_sockets_;
  std::vector<std::unique_ptr<Socket>> retired_sockets_;
};

std::unique_ptr<Backend> make_backend(BackendKind kind);
std::unique_ptr<Backend> make_epoll_backend();
Result<std::unique_ptr<Backend>> make_io_uring_backend();

}  // namespace keelkv::io
