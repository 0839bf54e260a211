// Forwards loopback connections from one port to another, with a delay in each direction. It puts
// Valkey's replicas in other sites; `keelkv relay` cannot, because it expects a preamble.
#include <CLI/CLI.hpp>
#include <deque>
#include <list>
#include <optional>

#include "io/listener.h"
#include "io/stream.h"

namespace keelkv {
namespace {

// Represents one socket of a proxied connection. What it receives goes to `other` after the delay.
class Side final : public io::StreamHandler {
 public:
  Side(io::EventLoop& loop, Duration delay, Side& other)
      : delay_(delay), other_(other), timer_(loop, [this] { forward_chunks(); }) {}

  std::optional<io::Stream> stream;

 private:
  struct Chunk {
    MonotonicTime deadline;
    std::string bytes;
  };

  std::size_t handle_input(std::string_view input) override {
    chunks_.push_back({MonotonicClock::now() + delay_, std::string(input)});
    timer_.start_at(chunks_.front().deadline);
    return input.size();
  }

  void handle_close(const Error&) override {
    stream.reset();
    other_.stream.reset();
  }

  void forward_chunks() {
    const MonotonicTime now = MonotonicClock::now();
    for (; !chunks_.empty() && chunks_.front().deadline <= now; chunks_.pop_front()) {
      if (other_.stream) other_.stream->write(chunks_.front().bytes);
    }
    if (!chunks_.empty()) timer_.start_at(chunks_.front().deadline);
  }

  const Duration delay_;
  Side& other_;
  std::deque<Chunk> chunks_;
  io::Timer timer_;
};

struct ProxiedConnection {
  ProxiedConnection(io::EventLoop& loop, Duration delay)
      : client(loop, delay, server), server(loop, delay, client) {}

  Side client;
  Side server;
};

}  // namespace
}  // namespace keelkv

int main(int argument_count, char** arguments) {
  using namespace keelkv;
  io::Endpoint source{.host = "127.0.0.1"};
  io::Endpoint destination = source;
  unsigned delay_us = 1000;
  CLI::App application("Forward loopback connections with a delay");
  application.add_option("--port", source.port)->required();
  application.add_option("--destination-port", destination.port)->required();
  application.add_option("--delay-us", delay_us, "Delay in each direction");
  CLI11_PARSE(application, argument_count, arguments);

  io::EventLoop loop;
  std::list<ProxiedConnection> connections;
  const auto accept_connection = [&](io::FileDescriptor socket) {
    auto& connection = connections.emplace_back(loop, std::chrono::microseconds(delay_us));
    connection.client.stream.emplace(loop, std::move(socket), connection.client);
    connection.server.stream.emplace(loop, destination, connection.server);
  };
  const auto listener = io::Listener::open(loop, source, accept_connection).value();
  loop.run();
}
