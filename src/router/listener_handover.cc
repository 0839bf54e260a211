#include "router/listener_handover.h"

#include <fcntl.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <filesystem>

#include "base/checksum.h"

namespace keelkv::router {
namespace {

constexpr int kBacklogConnections = 65535;
// A new router sends its request directly after it connects, and the running one blocks meanwhile.
constexpr timeval kRequestTimeout{.tv_usec = 100'000};
constexpr timeval kReplyTimeout{.tv_sec = 5};

// The request is the new router's identity. The reply has both sockets if that matches.
struct Message {
  Message() {
    header.msg_iov = &part;
    header.msg_iovlen = 1;
    header.msg_control = control.data();
    header.msg_controllen = control.size();
  }
  Message(const Message&) = delete;
  Message& operator=(const Message&) = delete;

  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(2 * sizeof(int))> control{};
  msghdr header{};
};

io::SocketAddress make_unix_address(std::string_view path) {
  io::SocketAddress address;
  auto& storage = reinterpret_cast<sockaddr_un&>(address.storage);
  storage.sun_family = AF_UNIX;
  path.copy(storage.sun_path, sizeof(storage.sun_path));
  address.size = offsetof(sockaddr_un, sun_path) + path.size();
  return address;
}

// A name in the abstract namespace ends with its last socket, and belongs to a network namespace.
io::SocketAddress make_control_address(const std::string& address) {
  std::string name = address.contains('/') ? std::filesystem::absolute(address).string() : address;
  if (constexpr std::string_view kHost = "localhost"; name.starts_with(kHost))
    name.replace(0, kHost.size(), "127.0.0.1");
  return make_unix_address(fmt::format("{}keelkv-router-{:016x}", '\0', compute_checksum(name)));
}

Result<io::FileDescriptor> listen_on_unix_address(const io::SocketAddress& address, int type,
                                                  std::string_view name) {
  io::FileDescriptor socket(::socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (bind(socket.get(), address.get_pointer(), address.size) != 0 ||
      listen(socket.get(), kBacklogConnections) != 0) {
    return make_system_error(errno, fmt::format("listen on {}", name));
  }
  return socket;
}

Result<io::FileDescriptor> open_unix_socket(const std::string& path) {
  if (path.size() >= sizeof(sockaddr_un::sun_path)) {
    return make_error(ErrorCode::kInvalidArgument, "the path {:?} exceeds {} bytes", path,
                      sizeof(sockaddr_un::sun_path) - 1);
  }
  const io::SocketAddress address = make_unix_address(path);
  const io::FileDescriptor probe(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // A router that has ended leaves its socket's file behind.
  if (std::error_code error; std::filesystem::is_socket(path, error) &&
                             connect(probe.get(), address.get_pointer(), address.size) != 0 &&
                             errno == ECONNREFUSED) {
    std::filesystem::remove(path, error);
  }
  return listen_on_unix_address(address, SOCK_STREAM, path);
}

bool is_same_user(int socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

}  // namespace

Result<io::FileDescriptor> open_client_socket(const std::string& address) {
  if (address.contains('/')) return open_unix_socket(address);
  // No other address may have the port 0, so the parser refuses it.
  const bool selects_port = address.ends_with(":0");
  KEELKV_ASSIGN_OR_RETURN(io::Endpoint endpoint,
                          io::parse_endpoint(selects_port ? address + "1" : address));
  if (selects_port) endpoint.port = 0;
  if (!io::is_loopback_host(endpoint.host)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen {} is neither a loopback address nor the path of a Unix socket; a "
                      "router must run on the machine of its clients",
                      address);
  }
  return io::open_listening_socket(endpoint);
}

io::Endpoint get_listening_address(int socket) {
  sockaddr_un address{};
  socklen_t size = sizeof(address);
  getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return address.sun_family == AF_UNIX ? io::Endpoint{address.sun_path, 0}
                                       : io::get_local_endpoint(socket);
}

Result<std::unique_ptr<ListenerOffer>> ListenerOffer::open(io::EventLoop& loop,
                                                           const std::string& address,
                                                           int client_socket,
                                                           io::FileDescriptor control_socket,
                                                           Callbacks callbacks) {
  if (!control_socket.is_valid()) {
    KEELKV_ASSIGN_OR_RETURN(control_socket,
                            listen_on_unix_address(make_control_address(address), SOCK_SEQPACKET,
                                                   "the socket for a takeover"));
  }
  auto offer = std::make_unique<ListenerOffer>();
  offer->client_socket_ = client_socket;
  offer->control_socket_ = control_socket.get();
  offer->callbacks_ = std::move(callbacks);
  offer->listener_ =
      std::make_unique<io::Listener>(loop, std::move(control_socket),
                                     std::bind_front(&ListenerOffer::answer_request, offer.get()));
  return offer;
}

void ListenerOffer::answer_request(io::FileDescriptor peer) {
  if (client_socket_ < 0 || !is_same_user(peer.get())) return;
  fcntl(peer.get(), F_SETFL, 0);
  setsockopt(peer.get(), SOL_SOCKET, SO_RCVTIMEO, &kRequestTimeout, sizeof(kRequestTimeout));
  std::array<char, 256> request{};
  const ssize_t size = recv(peer.get(), request.data(), request.size(), 0);
  // A router that has never reached a cluster has no client that could depend on one.
  const std::string identity = callbacks_.get_identity();
  if (size <= 0 || (!identity.empty() && std::string_view(request.data(), size) != identity))
    return;
  const std::array sockets{client_socket_, control_socket_};
  Message message;
  *CMSG_FIRSTHDR(&message.header) = {
      .cmsg_len = CMSG_LEN(sizeof(sockets)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message.header)), sockets.data(), sizeof(sockets));
  if (sendmsg(peer.get(), &message.header, MSG_NOSIGNAL) != 1) return;
  client_socket_ = -1;
  callbacks_.handle_takeover();
}

Result<TakenListener> take_listener(const std::string& address, const std::string& identity) {
  const io::FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(socket.get(), SOL_SOCKET, option, &kReplyTimeout, sizeof(kReplyTimeout));
  const io::SocketAddress control_address = make_control_address(address);
  if (connect(socket.get(), control_address.get_pointer(), control_address.size) != 0 ||
      !is_same_user(socket.get())) {
    return make_error(ErrorCode::kNotFound, "no router of this user listens on {}", address);
  }
  if (identity.empty()) return TakenListener{};
  Message message;
  if (send(socket.get(), identity.data(), identity.size(), MSG_NOSIGNAL) < 0 ||
      recvmsg(socket.get(), &message.header, MSG_CMSG_CLOEXEC) < 0) {
    return make_system_error(errno, fmt::format("take over from the router on {}", address));
  }
  std::array<int, 2> sockets{};
  const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr || control->cmsg_len != CMSG_LEN(sizeof(sockets))) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the router on {} serves another cluster or kind of endpoint; stop it first",
                      address);
  }
  std::memcpy(sockets.data(), CMSG_DATA(control), sizeof(sockets));
  return TakenListener{io::FileDescriptor(sockets[0]), io::FileDescriptor(sockets[1])};
}

}  // namespace keelkv::router
