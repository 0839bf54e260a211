#include <sys/socket.h>

#include <array>
#include <thread>

#include "io/stream.h"
#include "unit/io/loop_fixture.h"

namespace keelkv::io {
namespace {

struct ConnectedStream : StreamHandler {
  ConnectedStream(EventLoop& loop, bool is_urgent) {
    std::array<int, 2> sockets{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    stream.emplace(loop, FileDescriptor(sockets[0]), *this, StreamOptions{.is_urgent = is_urgent});
    peer = FileDescriptor(sockets[1]);
  }

  std::size_t handle_input(std::string_view input) override {
    on_input();
    return input.size();
  }
  void handle_close(const Error& error) override { ADD_FAILURE() << error.message; }

  void send_from_peer() const { EXPECT_EQ(send(peer.get(), "x", 1, 0), 1); }

  std::optional<Stream> stream;
  FileDescriptor peer;
  std::function<void()> on_input;
};

// A reply needs the answer of an urgent peer, which arrives while the request is being handled.
std::uint64_t count_iterations_until_reply(bool should_poll_urgent_streams) {
  EventLoop loop({.should_poll_urgent_streams = should_poll_urgent_streams});
  ConnectedStream client(loop, /*is_urgent=*/false);
  ConnectedStream log_node(loop, /*is_urgent=*/true);
  IterationHook reply_hook(loop, [&] { client.stream->write("r"); });
  client.on_input = [&] {
    log_node.send_from_peer();
    std::this_thread::sleep_for(1ms);
  };
  log_node.on_input = [&] { reply_hook.schedule(); };
  client.send_from_peer();
  char reply = 0;
  EXPECT_TRUE(loop.run_until([&] { return recv(client.peer.get(), &reply, 1, 0) == 1; },
                             MonotonicClock::now() + 60s));
  return loop.get_iteration_index();
}

TEST(UrgentStreamTest, InputThatArrivesDuringAnIterationIsServedInIt) {
  EXPECT_EQ(count_iterations_until_reply(true), 1);
  EXPECT_EQ(count_iterations_until_reply(false), 2);
}

}  // namespace
}  // namespace keelkv::io
