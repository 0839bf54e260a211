#pragma once

#include <functional>
#include <memory>

#include "io/endpoint.h"
#include "io/event_loop.h"
#include "io/watcher.h"

namespace keelkv::io {

// Returns a socket for a Listener. Port 0 selects a free port.
Result<FileDescriptor> open_listening_socket(const Endpoint& endpoint);

// Accepts TCP connections. The callback must not destroy the listener.
class Listener {
 public:
  using Callback = std::function<void(FileDescriptor socket)>;

  // Port 0 selects a free port.
  static Result<std::unique_ptr<Listener>> open(EventLoop& loop, const Endpoint& endpoint,
                                                Callback callback);

  Listener(EventLoop& loop, FileDescriptor socket, Callback callback);

  Endpoint get_endpoint() const { return get_local_endpoint(socket_.get()); }

 private:
  void accept_connections();

  FileDescriptor socket_;
  Callback callback_;
  Watcher watcher_;
  Timer retry_timer_;
};

}  // namespace keelkv::io
