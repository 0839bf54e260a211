// The header is internal to src/io: establishes one outgoing TCP connection without blocking the
// loop. It tries each address of the host, and overlaps the attempts if an address is silent.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "io/endpoint.h"
#include "io/event_loop.h"
#include "io/host_resolver.h"
#include "io/watcher.h"

namespace keelkv::io {

class Connector {
 public:
  using Callback = std::function<void(Result<FileDescriptor>)>;

  // Calls `callback` once, possibly before it returns, unless the connector is destroyed first.
  Connector(EventLoop& loop, Endpoint endpoint, Callback callback);

 private:
  struct Attempt {
    std::string address;
    FileDescriptor socket;
    std::optional<Watcher> watcher;
  };
  using AttemptIterator = std::list<Attempt>::iterator;

  void handle_addresses(const Result<HostAddresses>& addresses);
  void start_next_attempt();
  void finish_attempt(AttemptIterator attempt, int error_number);

  EventLoop& loop_;
  const Endpoint endpoint_;
  Callback callback_;
  HostAddresses untried_addresses_;
  std::list<Attempt> attempts_;
  Timer attempt_timer_;
  std::shared_ptr<Connector*> self_;  // The resolver thread holds a weak reference.
};

}  // namespace keelkv::io
