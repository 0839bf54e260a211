#include "io/lingering_sockets.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <atomic>

#include "io/backend.h"

namespace keelkv::io {
namespace {

constexpr std::size_t kMaxDiscardedBytes = 64 * kKiB;
constexpr rlim_t kDescriptorLimitDivisor = 8;

std::atomic<rlim_t> total_socket_count = 0;

int count_unsent_bytes(int socket) {
  int byte_count = 0;
  ioctl(socket, SIOCOUTQ, &byte_count);
  return byte_count;
}

}  // namespace

LingeringSockets::Entry::Entry(FileDescriptor descriptor)
    : socket(std::move(descriptor)), unsent_bytes(count_unsent_bytes(socket.get())) {
  ++total_socket_count;
}

LingeringSockets::Entry::~Entry() { --total_socket_count; }

LingeringSockets& LingeringSockets::get_instance(EventLoop& loop) {
  return loop.get_backend().get_lingering_sockets();
}

void LingeringSockets::add_socket(EventLoop& loop, FileDescriptor socket) {
  const int descriptor = socket.get();
  rlimit limit{};
  if (shutdown(descriptor, SHUT_WR) != 0 || getrlimit(RLIMIT_NOFILE, &limit) != 0 ||
      total_socket_count >= limit.rlim_cur / kDescriptorLimitDivisor) {
    return;
  }
  const auto entry = entries_.emplace(entries_.end(), std::move(socket));
  // Neither callback may destroy its own watcher or timer.
  const auto finish = [this, entry, &loop] {
    if (std::exchange(entry->is_finished, true)) return;
    loop.post([this, entry] { entries_.erase(entry); });
  };
  const auto discard_input = [descriptor, finish, &loop](std::uint32_t /*events*/) {
    const ssize_t result =
        recv(descriptor, loop.get_backend().get_receive_buffer(), kMaxDiscardedBytes, 0);
    if (result == 0 || (result < 0 && errno != EAGAIN)) finish();
  };
  entry->timer.emplace(loop, [descriptor, entry, finish] {
    const int unsent_bytes = count_unsent_bytes(descriptor);
    const int previous_bytes = std::exchange(entry->unsent_bytes, unsent_bytes);
    if (unsent_bytes == 0 || unsent_bytes >= previous_bytes) finish();
  });
  entry->timer->start_periodic(kTimeout);
  entry->watcher.emplace(loop.get_backend(), descriptor, EPOLLIN, discard_input,
                         Watcher::Failure::kReport);
  if (entry->watcher->get_error_number() != 0) entries_.erase(entry);
}

}  // namespace keelkv::io
