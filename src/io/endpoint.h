#pragma once

#include <sys/socket.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace keelkv::io {

// Represents a host name or numeric address, and a TCP port.
struct Endpoint {
  std::string host;
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

// Accepts "host:port" and "[IPv6 address]:port".
Result<Endpoint> parse_endpoint(std::string_view text);
std::string format_endpoint(const Endpoint& endpoint);

// Returns true for "localhost", 127.0.0.0/8 and ::1. Resolves nothing.
bool is_loopback_host(const std::string& host);
bool is_numeric_host(const std::string& host);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Returns the numeric addresses of `host`, IPv4 first. Blocks on the name service.
Result<std::vector<std::string>> look_up_host(const std::string& host);

// Returns the first address that HostResolver knows. Blocks only for a name that is new to it.
Result<SocketAddress> resolve_endpoint(const Endpoint& endpoint);

// Both return an empty endpoint if `socket` is not connected.
Endpoint get_local_endpoint(int socket);
Endpoint get_remote_endpoint(int socket);

}  // namespace keelkv::io
