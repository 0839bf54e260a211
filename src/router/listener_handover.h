// Opens a router's listeners, or takes them over from the running router of the same user.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/listener.h"

namespace keelkv::router {

// `address` is "HOST:PORT" with a loopback host, or the path of a Unix socket, which contains a
// slash.
Result<io::FileDescriptor> open_client_socket(const std::string& address);

// Returns the address that clients connect to. That of a Unix socket has its path and port 0.
io::Endpoint get_listening_address(int socket);

// Offers the listening socket `client_socket` to a new router.
class ListenerOffer {
 public:
  struct Callbacks {
    // Returns what identifies the cluster and the kind of its endpoints.
    std::function<std::string()> get_identity;
    // The new router accepts the clients from now on. This must not destroy the offer.
    std::function<void()> handle_takeover;
  };

  // `control_socket` is from take_listener(), or invalid.
  static Result<std::unique_ptr<ListenerOffer>> open(io::EventLoop& loop,
                                                     const std::string& address, int client_socket,
                                                     io::FileDescriptor control_socket,
                                                     Callbacks callbacks);

 private:
  void answer_request(io::FileDescriptor peer);

  int client_socket_ = -1;
  int control_socket_ = -1;
  Callbacks callbacks_;
  std::unique_ptr<io::Listener> listener_;
};

struct TakenListener {
  io::FileDescriptor client_socket;
  io::FileDescriptor control_socket;
};

// Blocks for up to a few seconds. Fails with kNotFound if no router offers `address`. With an empty
// `identity`, it only tests that, and returns invalid sockets.
Result<TakenListener> take_listener(const std::string& address, const std::string& identity);

}  // namespace keelkv::router
