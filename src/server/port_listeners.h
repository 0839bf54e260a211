// The listening sockets of one ClientPort: one for direct clients, and one for each site's clients.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>

#include "control/site_ports.h"
#include "io/listener.h"

namespace keelkv::server {

class PortListeners {
 public:
  using Callback = std::function<void(control::ViewId view, io::FileDescriptor socket)>;

  PortListeners(io::EventLoop& loop, std::string bind_host, Callback callback)
      : loop_(loop), bind_host_(std::move(bind_host)), callback_(std::move(callback)) {}

  // Listens for `view` on `port`, or stops if that is 0. Does nothing if `port` is unchanged.
  Status set_port(control::ViewId view, std::uint16_t port);
  void retry_failed_ports();
  // Stops listening, and makes set_port() do nothing from now on.
  void close_all();

  // Returns why a port does not listen, or an empty string.
  std::string describe_problem() const;

 private:
  struct Entry {
    std::uint16_t port = 0;
    std::unique_ptr<io::Listener> listener;
    std::string problem;
  };

  Status open_listener(control::ViewId view);

  io::EventLoop& loop_;
  const std::string bind_host_;
  const Callback callback_;
  std::array<Entry, control::kViewCount> entries_;
  bool is_closed_ = false;
};

}  // namespace keelkv::server
