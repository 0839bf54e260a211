#include "io/connector.h"

#include <thread>

namespace keelkv::io {

Connector::Connector(EventLoop& loop, Endpoint endpoint, Callback callback)
    : loop_(loop), endpoint_(std::move(endpoint)), callback_(std::move(callback)) {
  if (is_numeric_host(endpoint_.host)) {
    connect(resolve_endpoint(endpoint_));
    return;
  }
  self_ = std::make_shared<Connector*>(this);
  std::thread([mailbox = loop.get_mailbox(), self = std::weak_ptr(self_), endpoint = endpoint_] {
    mailbox->post([self, address = resolve_endpoint(endpoint)] {
      if (const auto connector = self.lock()) (*connector)->connect(address);
    });
  }).detach();
}

void Connector::connect(const Result<SocketAddress>& address) {
  if (!address) {
    callback_(std::unexpected(address.error()));
    return;
  }
  socket_ = FileDescriptor(
      socket(address->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Without SO_REUSEADDR, the ephemeral port could keep a node on this machine from listening.
  const int enabled = 1;
  if (!socket_.is_valid() ||
      setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      (::connect(socket_.get(), address->get_pointer(), address->size) != 0 &&
       errno != EINPROGRESS)) {
    finish(errno);
    return;
  }
  watcher_.emplace(loop_.get_backend(), socket_.get(), EPOLLOUT, [this](std::uint32_t) {
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    finish(error_number);
  });
}

void Connector::finish(int error_number) {
  watcher_.reset();
  if (error_number == 0) {
    callback_(std::move(socket_));
  } else {
    callback_(make_system_error(error_number, "connect to " + format_endpoint(endpoint_)));
  }
}

}  // namespace keelkv::io
