#include "io/socket_wait_sampler.h"

#include <sys/socket.h>

#include <array>

#include "base/bytes.h"

namespace keelkv::io {

// The kernel stamps the packets of all sockets while any socket has this option.
ssize_t SocketWaitSampler::receive_bytes(int socket, std::span<char> buffer) {
  const int is_enabled = 1;
  setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t result = recvmsg(socket, &message, 0);
  sample_.reset();
  const cmsghdr* const header = result > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    const auto time = load_unaligned<timespec>(reinterpret_cast<const char*>(CMSG_DATA(header)));
    sample_ = std::chrono::system_clock::now().time_since_epoch() -
              (std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
  return result;
}

}  // namespace keelkv::io
