#include <sys/socket.h>

#include <array>
#include <list>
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

// The urgent stream always has input that is slow to handle, like the feed of a lagging replica.
class SlowUrgentInputTest : public testing::Test {
 protected:
  SlowUrgentInputTest() {
    log_node_.on_input = [this] {
      ++input_count_;
      log_node_.send_from_peer();
      std::this_thread::sleep_for(20ms);
    };
    log_node_.send_from_peer();
  }

  // Returns how often the urgent stream's handler has run in the iteration.
  int run_one_iteration() {
    const std::uint64_t index = loop_.get_iteration_index();
    loop_.run_until([&] { return loop_.get_iteration_index() > index; });
    return std::exchange(input_count_, 0);
  }

  EventLoop loop_{{.should_poll_urgent_streams = true}};
  ConnectedStream log_node_{loop_, /*is_urgent=*/true};
  int input_count_ = 0;
};

TEST_F(SlowUrgentInputTest, IsNotHandledBeforeEachSend) {
  std::list<ConnectedStream> clients;
  for (int index = 0; index < 20; ++index) {
    clients.emplace_back(loop_, /*is_urgent=*/false).stream->write("r");
  }
  // The first call follows the wait for all streams, and the second exhausts the time limit.
  EXPECT_EQ(run_one_iteration(), 2);
  EXPECT_EQ(run_one_iteration(), 2);
}

TEST_F(SlowUrgentInputTest, IsNotHandledAfterEachBackgroundQuantum) {
  BackgroundJob job(loop_.get_background_scheduler(),
                    [&job] { job.schedule(BackgroundGroup::kCatchUp); });
  job.schedule(BackgroundGroup::kCatchUp);
  EXPECT_EQ(run_one_iteration(), 2);
}

}  // namespace
}  // namespace keelkv::io
