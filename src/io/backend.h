// The header is internal to src/io: the system calls beneath an EventLoop. It watches descriptors
// with epoll, and keeps the sockets that need attention.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "base/types.h"
#include "io/event_loop.h"
#include "io/lingering_sockets.h"
#include "io/socket_wait_sampler.h"

namespace keelkv::io {

class Socket;
class Watcher;

class Backend {
 public:
  static constexpr std::size_t kReceiveBufferBytes = 512 * kKiB;

  Backend();
  ~Backend();

  // Waits at most `timeout` and returns whether there are events. Runs no callback.
  bool wait_for_events(Duration timeout);
  void dispatch_events();
  // This is valid between a wait and its dispatch.
  bool may_have_unreported_events() const { return event_count_ == kMaxEventsPerIteration; }

  // These send the output of sockets passed to schedule_flush(), and run no callback.
  void flush_sockets();
  void flush_urgent_sockets();
  // Returns false if no ordinary socket was waiting.
  bool flush_next_socket();
  std::size_t get_unflushed_count() const { return flush_queue_.size(); }

  char* get_receive_buffer() { return receive_buffer_.get(); }
  SocketWaitSampler& get_socket_wait_sampler() { return socket_wait_sampler_; }
  LingeringSockets& get_lingering_sockets() { return lingering_sockets_; }

  // Runs the sockets' deferred callbacks and deletes retired sockets.
  void notify_sockets();
  bool has_pending_work() const {
    return !urgent_flush_queue_.empty() || !flush_queue_.empty() || !notify_queue_.empty();
  }

  // Returns 0 or an error number, such as ENOSPC at fs.epoll.max_user_watches.
  int add_watcher(Watcher& watcher);
  void update_watcher(int operation, Watcher& watcher);
  void schedule_flush(Socket& socket);
  void schedule_notification(Socket& socket) { notify_queue_.push_back(&socket); }

  // Deletes `socket` once no callback, queue or kernel operation refers to it.
  void retire_socket(std::unique_ptr<Socket> socket);

 private:
  // Bounds an iteration's length, and so the delay before its output is sent.
  static constexpr int kMaxEventsPerIteration = 128;

  FileDescriptor epoll_;
  const std::unique_ptr<char[]> receive_buffer_ =
      std::make_unique_for_overwrite<char[]>(kReceiveBufferBytes);
  SocketWaitSampler socket_wait_sampler_;
  std::array<epoll_event, kMaxEventsPerIteration> events_{};
  int event_count_ = 0;
  std::vector<Socket*> urgent_flush_queue_;
  std::deque<Socket*> flush_queue_;
  std::vector<Socket*> notify_queue_;
  std::vector<Socket*> notifying_sockets_;
  std::vector<std::unique_ptr<Socket>> retired_sockets_;
  LingeringSockets lingering_sockets_;
};

}  // namespace keelkv::io
