#include "io/stream.h"

#include "base/random.h"
#include "base/types.h"
#include "io/lingering_sockets.h"
#include "io/listener.h"
#include "unit/io/loop_fixture.h"

namespace keelkv::io {
namespace {

// Consumes whole lines.
struct LineReceiver : StreamHandler {
  std::size_t handle_input(std::string_view input) override {
    const std::size_t size = input.rfind('\n') + 1;
    received.append(input.substr(0, size));
    if (should_destroy_on_input) stream.reset();
    return size;
  }
  void handle_close(const Error& error) override { close_reason = error; }
  bool handle_end_of_input() override { return should_stay_open; }
  void handle_output_drained() override { is_drained = true; }

  std::optional<Stream> stream;
  std::string received;
  std::optional<Error> close_reason;
  bool should_destroy_on_input = false;
  bool should_stay_open = false;
  bool is_drained = false;
};

class StreamTest : public LoopTest {
 protected:
  void connect(const std::string& host = "127.0.0.1") {
    listener_ = Listener::open(*loop_, {"127.0.0.1", 0}, [this](FileDescriptor socket) {
                  server_.stream.emplace(*loop_, std::move(socket), server_);
                }).value();
    client_.stream.emplace(*loop_, Endpoint{host, listener_->get_endpoint().port}, client_);
    ASSERT_TRUE(run_until([this] { return server_.stream.has_value(); }));
  }

  std::unique_ptr<Listener> listener_;
  LineReceiver client_;
  LineReceiver server_;
};

TEST_F(StreamTest, PresentsUnconsumedInputAgain) {
  connect("localhost");
  client_.stream->write("one\ntw");
  ASSERT_TRUE(run_until([&] { return server_.received == "one\n"; }));
  client_.stream->write("o\n");
  EXPECT_TRUE(run_until([&] { return server_.received == "one\ntwo\n"; }));
}

// 400 sends take longer than the limit of one iteration on any machine.
TEST(SendLimitTest, WorkerLoopRunsTasksBetweenManySends) {
  constexpr std::size_t kStreamCount = 400;
  EventLoop loop({.should_limit_sending = true});
  std::vector<LineReceiver> senders(kStreamCount);
  std::vector<FileDescriptor> peers;
  for (LineReceiver& sender : senders) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    peers.emplace_back(sockets[0]);
    sender.stream.emplace(loop, FileDescriptor(sockets[1]), sender);
    sender.stream->write(std::string(32 * kKiB, 'x'));
  }
  const auto has_sent = [](const LineReceiver& sender) {
    return sender.stream->get_queued_bytes() == 0;
  };
  loop.run_until([&] { return loop.get_iteration_index() == 1; });
  EXPECT_TRUE(has_sent(senders.front()));
  EXPECT_FALSE(has_sent(senders.back()));
  EXPECT_TRUE(loop.run_until([&] { return std::ranges::all_of(senders, has_sent); },
                             MonotonicClock::now() + 60s));
}

TEST_F(StreamTest, PausedReceiverStopsTheSenderAndLosesNothing) {
  connect();
  server_.stream->pause_input();
  std::string expected;
  for (int index = 0; expected.size() < 64 * kMiB; ++index) {
    expected += std::to_string(index) + std::string(1000, ' ') + "\n";
  }
  client_.stream->write(expected);
  client_.stream->request_drain_notification();
  run_for(100ms);
  EXPECT_TRUE(server_.received.empty());
  EXPECT_GT(client_.stream->get_queued_bytes(), 16 * kMiB);
  EXPECT_FALSE(client_.is_drained);

  server_.stream->resume_input();
  ASSERT_TRUE(
      run_until([&] { return client_.is_drained && server_.received.size() == expected.size(); }));
  EXPECT_TRUE(server_.received == expected);
}

TEST_F(StreamTest, UnbufferedWritesKeepTheirOrderWhenTheKernelTakesOnlyAPart) {
  connect();
  std::string expected;
  for (const std::size_t size : {10 * kKiB, 4 * kMiB, 100 * kKiB}) {
    for (const std::size_t prefix_size : {std::size_t{5}, size}) {
      const std::string prefix = generate_random_hex(prefix_size) + "\n";
      const std::string body = generate_random_hex(size) + "\n";
      for (int repetition = 0; repetition < 2; ++repetition) {
        client_.stream->write(prefix);
        client_.stream->write_unbuffered(body);
        expected += prefix + body;
      }
      ASSERT_TRUE(run_until([&] { return server_.received.size() == expected.size(); }));
    }
  }
  EXPECT_TRUE(server_.received == expected);
  EXPECT_TRUE(run_until([&] { return client_.stream->get_total_sent_bytes() == expected.size(); }));
}

TEST_F(StreamTest, CloseAfterFlushDeliversAllOutput) {
  connect();
  client_.stream->write(std::string(8 * kMiB, '\n'));
  client_.stream->close_after_flush();
  ASSERT_TRUE(run_until([&] { return server_.close_reason && client_.close_reason; }));
  EXPECT_EQ(server_.received.size(), 8 * kMiB);
}

TEST_F(StreamTest, InputAfterTheCloseOfAnAcceptedStreamCausesNoReset) {
  const LingeringSockets& lingering = LingeringSockets::get_instance(*loop_);
  for (const bool is_destroyed : {false, true}) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    FileDescriptor client(sockets[1]);
    LineReceiver server;
    server.stream.emplace(*loop_, FileDescriptor(sockets[0]), server);
    server.stream->write("reply");
    if (!is_destroyed) server.stream->close_after_flush();
    ASSERT_TRUE(run_until([&] {
      return is_destroyed ? server.stream->get_queued_bytes() == 0
                          : server.close_reason.has_value();
    }));
    server.stream.reset();

    const std::string request(64 * kKiB, 'x');
    std::size_t sent_bytes = 0;
    ASSERT_TRUE(run_until([&] {
      const ssize_t result = send(client.get(), request.data(), request.size(), MSG_NOSIGNAL);
      sent_bytes += std::max<ssize_t>(result, 0);
      return sent_bytes >= kMiB || (result < 0 && errno != EAGAIN);
    }));
    EXPECT_GE(sent_bytes, kMiB);
    std::array<char, 16> buffer{};
    EXPECT_EQ(recv(client.get(), buffer.data(), buffer.size(), 0), 5);
    EXPECT_EQ(recv(client.get(), buffer.data(), buffer.size(), 0), 0);
    client.reset();
    EXPECT_TRUE(run_until([&] { return lingering.is_empty(); }));
  }
}

TEST_F(StreamTest, HandlerMayDestroyItsStream) {
  connect();
  server_.should_destroy_on_input = true;
  client_.stream->write("line\nrest");
  ASSERT_TRUE(run_until([&] { return client_.close_reason.has_value(); }));
  EXPECT_FALSE(server_.close_reason);
}

TEST_F(StreamTest, ReleasedConnectionKeepsItsUnconsumedInput) {
  connect();
  client_.stream->write("one\ntw");
  ASSERT_TRUE(run_until([&] { return server_.received == "one\n"; }));
  LineReceiver successor;
  server_.stream->release([&](ReleasedStream released) {
    server_.stream.reset();
    successor.stream.emplace(*loop_, std::move(released), successor);
  });
  server_.stream->write("reply\n");
  client_.stream->write("o\n");
  EXPECT_TRUE(
      run_until([&] { return successor.received == "two\n" && client_.received == "reply\n"; }));
}

TEST_F(StreamTest, ReportsARefusedConnection) {
  connect();
  const Endpoint endpoint = listener_->get_endpoint();
  listener_.reset();
  client_.stream.emplace(*loop_, endpoint, client_);
  ASSERT_TRUE(run_until([&] { return client_.close_reason.has_value(); }));
  EXPECT_EQ(client_.close_reason->code, ErrorCode::kUnavailable);
}

TEST(EndpointTest, ParsesAndFormats) {
  for (const char* text : {"example.org:7000", "[::1]:1", "127.0.0.2:65535"}) {
    EXPECT_EQ(format_endpoint(parse_endpoint(text).value()), text);
  }
  for (const char* text : {"", "host", ":1", "host:0", "host:65536", "host:x"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
  EXPECT_TRUE(is_loopback_host("127.9.9.9"));
  EXPECT_FALSE(is_loopback_host("127.example.org"));
}

}  // namespace
}  // namespace keelkv::io
