#include "io/listener.h"

#include "base/logging.h"

namespace keelkv::io {
namespace {

// A storm of connections is accepted over several iterations, between other clients' requests.
constexpr int kMaxAcceptsPerIteration = 16;
constexpr int kBacklogConnections = 65535;  // The kernel caps this at net.core.somaxconn.
constexpr Duration kResourceRetryDelay = 100ms;

}  // namespace

Result<FileDescriptor> open_listening_socket(const Endpoint& endpoint) {
  KEELKV_ASSIGN_OR_RETURN(const SocketAddress address, resolve_endpoint(endpoint));
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (!socket.is_valid() ||
      setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(socket.get(), address.get_pointer(), address.size) != 0 ||
      listen(socket.get(), kBacklogConnections) != 0) {
    const int error_number = errno;
    auto failure = make_system_error(error_number, "listen on " + format_endpoint(endpoint));
    if (error_number == EADDRINUSE) {
      failure.error().message += fmt::format(
          "; `ss -tanp 'sport = {}'` shows the socket, which must close first. To keep outgoing "
          "connections off the port, add it to the sysctl net.ipv4.ip_local_reserved_ports",
          endpoint.port);
    }
    return failure;
  }
  return socket;
}

Result<std::unique_ptr<Listener>> Listener::open(EventLoop& loop, const Endpoint& endpoint,
                                                 Callback callback) {
  KEELKV_ASSIGN_OR_RETURN(FileDescriptor socket, open_listening_socket(endpoint));
  return std::make_unique<Listener>(loop, std::move(socket), std::move(callback));
}

Listener::Listener(EventLoop& loop, FileDescriptor socket, Callback callback)
    : socket_(std::move(socket)),
      callback_(std::move(callback)),
      watcher_(loop.get_backend(), socket_.get(), EPOLLIN,
               [this](std::uint32_t) { accept_connections(); }),
      retry_timer_(loop, [this] { watcher_.set_events(EPOLLIN); }) {}

void Listener::accept_connections() {
  for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
    FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_valid()) {
      callback_(std::move(socket));
      continue;
    }
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      log_warning("{}", make_system_error(errno, "accept").error().message);
      watcher_.set_events(0);
      retry_timer_.start_after(kResourceRetryDelay);
    }
    return;
  }
}

}  // namespace keelkv::io
