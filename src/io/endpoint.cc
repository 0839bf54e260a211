#include "io/endpoint.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <cstring>
#include <memory>

#include "io/host_resolver.h"

namespace keelkv::io {
namespace {

Endpoint make_numeric_endpoint(const sockaddr* address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return {host.data(), static_cast<std::uint16_t>(std::stoi(port.data()))};
}

template <typename GetAddress>
Endpoint get_endpoint(int socket, GetAddress get_address) {
  SocketAddress address;
  if (get_address(socket, address.get_pointer(), &address.size) != 0) return {};
  return make_numeric_endpoint(address.get_pointer(), address.size);
}

using AddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

Result<AddressList> query_addresses(const Endpoint& endpoint) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  const int error =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &first);
  if (error != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host {:?}: {}", endpoint.host,
                      gai_strerror(error));
  }
  return AddressList(first, freeaddrinfo);
}

}  // namespace

Result<Endpoint> parse_endpoint(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  int port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port < 1 || port > 65535) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address {:?} is not HOST:PORT with a port from 1 to 65535", text);
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return Endpoint{std::string(host), static_cast<std::uint16_t>(port)};
}

std::string format_endpoint(const Endpoint& endpoint) {
  return endpoint.host.contains(':') ? fmt::format("[{}]:{}", endpoint.host, endpoint.port)
                                     : fmt::format("{}:{}", endpoint.host, endpoint.port);
}

bool is_loopback_host(const std::string& host) {
  in_addr ipv4{};
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> 24 == 127;
  return host == "localhost" || host == "::1";
}

bool is_numeric_host(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

Result<std::vector<std::string>> look_up_host(const std::string& host) {
  KEELKV_ASSIGN_OR_RETURN(const AddressList list, query_addresses({host}));
  std::vector<std::string> addresses;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* item = list.get(); item != nullptr; item = item->ai_next) {
      if (item->ai_family != family) continue;
      addresses.push_back(make_numeric_endpoint(item->ai_addr, item->ai_addrlen).host);
    }
  }
  return addresses;
}

Result<SocketAddress> resolve_endpoint(const Endpoint& endpoint) {
  KEELKV_ASSIGN_OR_RETURN(const HostAddresses hosts,
                          HostResolver::get_instance().wait_for_addresses(endpoint.host));
  KEELKV_ASSIGN_OR_RETURN(const AddressList list, query_addresses({hosts.front(), endpoint.port}));
  SocketAddress address{.size = list->ai_addrlen};
  std::memcpy(&address.storage, list->ai_addr, list->ai_addrlen);
  return address;
}

Endpoint get_local_endpoint(int socket) { return get_endpoint(socket, getsockname); }
Endpoint get_remote_endpoint(int socket) { return get_endpoint(socket, getpeername); }

}  // namespace keelkv::io
