// This file implements the least work that a server can do for an unpipelined GET: one epoll thread
// that answers every request with a fixed 100-byte string. It uses none of KeelKV's I/O code.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"

namespace {

int open_listener(std::uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  KEELKV_CHECK(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
                   listen(listener, SOMAXCONN) == 0,
               "cannot listen on port {}: errno {}", port, errno);
  return listener;
}

void watch_socket(int poller, int descriptor) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event);
}

void answer_requests(int connection) {
  static const std::string kReply = "$100\r\n" + std::string(100, 'x') + "\r\n";
  std::array<char, 4096> input;
  const ssize_t size = recv(connection, input.data(), input.size(), 0);
  if (size <= 0) {
    close(connection);
    return;
  }
  // Each request starts with '*', which the benchmark's keys do not contain.
  for (auto count = std::count(input.begin(), input.begin() + size, '*'); count > 0; --count) {
    send(connection, kReply.data(), kReply.size(), MSG_NOSIGNAL);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::uint16_t port = 0;
  CLI::App application("Answer every RESP request on loopback with a fixed string");
  application.add_option("--port", port)->required();
  CLI11_PARSE(application, argument_count, arguments);

  const int listener = open_listener(port);
  const int poller = epoll_create1(0);
  watch_socket(poller, listener);
  std::array<epoll_event, 1024> events{};
  while (true) {
    const int count = std::max(0, epoll_wait(poller, events.data(), events.size(), -1));
    for (const epoll_event& event : std::span(events).first(count)) {
      if (event.data.fd == listener) {
        watch_socket(poller, accept(listener, nullptr, nullptr));
      } else {
        answer_requests(event.data.fd);
      }
    }
  }
}
