// Internal to src/io: establishes one outgoing TCP connection without blocking the loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "io/endpoint.h"
#include "io/event_loop.h"
#include "io/watcher.h"

namespace keelkv::io {

class Connector {
 public:
  using Callback = std::function<void(Result<FileDescriptor>)>;

  // Calls `callback` once, possibly before it returns, unless the connector is destroyed first.
  Connector(EventLoop& loop, Endpoint endpoint, Callback callback);

 private:
  void connect(const Result<SocketAddress>& address);
  void finish(int error_number);

  EventLoop& loop_;
  const Endpoint endpoint_;
  Callback callback_;
  FileDescriptor socket_;
  std::optional<Watcher> watcher_;
  std::shared_ptr<Connector*> self_;  // The resolver thread holds a weak reference.
};

}  // namespace keelkv::io
