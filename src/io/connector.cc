#include "io/connector.h"

namespace keelkv::io {
namespace {

constexpr Duration kAttemptInterval = 100ms;

// Returns 0 or an error number.
int start_connecting(const SocketAddress& address, FileDescriptor& socket) {
  socket = FileDescriptor(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Without SO_REUSEADDR, the ephemeral port could keep a node on this machine from listening.
  const int enabled = 1;
  const bool has_started =
      socket.is_valid() &&
      setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0 &&
      (connect(socket.get(), address.get_pointer(), address.size) == 0 || errno == EINPROGRESS);
  return has_started ? 0 : errno;
}

}  // namespace

Connector::Connector(EventLoop& loop, Endpoint endpoint, Callback callback)
    : loop_(loop),
      endpoint_(std::move(endpoint)),
      callback_(std::move(callback)),
      attempt_timer_(loop, [this] { start_next_attempt(); }) {
  HostResolver& resolver = HostResolver::get_instance();
  if (const HostAddresses addresses = resolver.find_addresses(endpoint_.host); !addresses.empty()) {
    handle_addresses(addresses);
    return;
  }
  self_ = std::make_shared<Connector*>(this);
  resolver.resolve_host(endpoint_.host, [mailbox = loop.get_mailbox(), self = std::weak_ptr(self_)](
                                            const Result<HostAddresses>& addresses) {
    mailbox->post([self, addresses] {
      if (const auto connector = self.lock()) (*connector)->handle_addresses(addresses);
    });
  });
}

void Connector::handle_addresses(const Result<HostAddresses>& addresses) {
  if (!addresses) return callback_(std::unexpected(addresses.error()));
  untried_addresses_ = *addresses;
  start_next_attempt();
}

void Connector::start_next_attempt() {
  const auto attempt = attempts_.emplace(attempts_.end());
  attempt->address = untried_addresses_.front();
  untried_addresses_.erase(untried_addresses_.begin());
  attempt_timer_.cancel();
  if (!untried_addresses_.empty()) attempt_timer_.start_after(kAttemptInterval);

  const Result<SocketAddress> address = resolve_endpoint({attempt->address, endpoint_.port});
  if (const int error_number = address ? start_connecting(*address, attempt->socket) : EINVAL) {
    return finish_attempt(attempt, error_number);
  }
  const auto handle_result = [this, attempt](std::uint32_t) {
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(attempt->socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    // If nothing listens on a local ephemeral port, TCP can connect a socket to itself.
    if (const int socket = attempt->socket.get();
        error_number == 0 && get_local_endpoint(socket) == get_remote_endpoint(socket)) {
      error_number = ECONNREFUSED;
    }
    finish_attempt(attempt, error_number);
  };
  attempt->watcher.emplace(loop_.get_backend(), attempt->socket.get(), EPOLLOUT, handle_result,
                           Watcher::Failure::kReport);
  if (const int error_number = attempt->watcher->get_error_number())
    finish_attempt(attempt, error_number);
}

void Connector::finish_attempt(AttemptIterator attempt, int error_number) {
  if (error_number == 0) {
    HostResolver::get_instance().prefer_address(endpoint_.host, attempt->address);
    FileDescriptor socket = std::move(attempt->socket);
    attempts_.clear();
    attempt_timer_.cancel();
    return callback_(std::move(socket));
  }
  attempts_.erase(attempt);
  if (!untried_addresses_.empty()) {
    start_next_attempt();
  } else if (attempts_.empty()) {
    callback_(make_system_error(error_number, "connect to " + format_endpoint(endpoint_)));
  }
}

}  // namespace keelkv::io
