// Internal to src/io: the system calls beneath an EventLoop. This base class watches descriptors
// with epoll and keeps the sockets that need attention; subclasses move the sockets' bytes.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <memory>
#include <vector>

#include "io/event_loop.h"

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
  virtual void dispatch_events();

  // Sends the output of the sockets passed to schedule_flush(). Runs no callback.
  virtual void flush_sockets();

  // Flushes, runs the sockets' deferred callbacks and deletes retired sockets.
  void finish_iteration();
  bool has_pending_work() const { return !flush_queue_.empty() || !notify_queue_.empty(); }

  void update_watcher(int operation, Watcher& watcher);
  void schedule_flush(Socket& socket) { flush_queue_.push_back(&socket); }
  void schedule_notification(Socket& socket) { notify_queue_.push_back(&socket); }

  // Deletes `socket` once no callback, queue or kernel operation refers to it.
  void retire_socket(std::unique_ptr<Socket> socket);

 protected:
  bool wait_for_watchers(Duration timeout);
  int get_epoll_descriptor() const { return epoll_.get(); }

  // Bounds an iteration's length, and so the delay before its output is sent.
  static constexpr int kMaxEventsPerIteration = 128;

 private:
  FileDescriptor epoll_;
  std::array<epoll_event, kMaxEventsPerIteration> events_{};
  int event_count_ = 0;
  std::vector<Socket*> flush_queue_;
  std::vector<Socket*> notify_queue_;
  std::vector<Socket*> notifying_sockets_;
  std::vector<std::unique_ptr<Socket>> retired_sockets_;
};

std::unique_ptr<Backend> make_backend(BackendKind kind);
std::unique_ptr<Backend> make_epoll_backend();
Result<std::unique_ptr<Backend>> make_io_uring_backend();

}  // namespace keelkv::io
