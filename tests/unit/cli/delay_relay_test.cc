#include "cli/local/delay_relay.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/blocking_peer_channel.h"

namespace keelkv::cli {
namespace {

constexpr Duration kDelay = 1ms;
constexpr Duration kTimeout = 30s;
const io::Endpoint kAnyPort{"127.0.0.1", 0};

// Represents a relay, and an echo service in site b.
class DelayRelayTest : public testing::Test {
 protected:
  DelayRelayTest()
      : relay_(*DelayRelay::start(loop_, {kAnyPort, kAnyPort, {kDelay, 100us}, 2})),
        listener_(*io::PeerListener::open(loop_, {.node = "echo", .site = "b"}, kAnyPort)) {
    listener_->add_service("echo", [this](const io::PeerHello&, auto accepted) {
      io::PeerChannel& channel = *channels_.emplace_back(std::move(accepted));
      const auto echo_frame = [this, &channel](std::string_view frame) {
        ++received_count_;
        channel.send_frame(frame);
        if (frame == "close") channel.close_after_flush();
      };
      channel.set_callbacks({echo_frame, [](const Error&) {}});
    });
    thread_ = std::jthread([this] { loop_.run(); });
  }

  ~DelayRelayTest() override { loop_.stop(); }

  std::unique_ptr<io::BlockingPeerChannel> connect_from(const std::string& site) {
    return std::make_unique<io::BlockingPeerChannel>(
        io::PeerContext{.site = site, .relay = relay_->get_endpoint()},
        io::PeerAddress{"echo", "b", listener_->get_endpoint()}, "echo", kTimeout);
  }

  static std::string exchange_frame(io::BlockingPeerChannel& channel, const std::string& frame) {
    EXPECT_TRUE(channel.send_frame(frame));
    return channel.receive_frame().value_or("no reply");
  }

  void send_command(const RelayCommand& command) {
    ASSERT_TRUE(send_relay_command(relay_->get_control_endpoint(), command));
  }

  io::EventLoop loop_;
  std::unique_ptr<DelayRelay> relay_;
  std::unique_ptr<io::PeerListener> listener_;
  std::vector<std::unique_ptr<io::PeerChannel>> channels_;
  std::atomic<int> received_count_ = 0;
  std::jthread thread_;
};

TEST_F(DelayRelayTest, RoundTripIsNeverBelowTwiceTheDelay) {
  const auto channel = connect_from("a");
  for (int round = 0; round < 200; ++round) {
    const MonotonicTime start = MonotonicClock::now();
    ASSERT_EQ(exchange_frame(*channel, "ping"), "ping");
    ASSERT_GE(MonotonicClock::now() - start, 2 * kDelay);
  }
}

TEST_F(DelayRelayTest, ForwardsMoreThanItBuffers) {
  std::string frame(40 * kMiB, '\0');
  for (std::size_t index = 0; index < frame.size(); ++index) {
    frame[index] = static_cast<char>(index % 251);
  }
  EXPECT_TRUE(exchange_frame(*connect_from("a"), frame) == frame);
}

TEST_F(DelayRelayTest, DeliversTheLastBytesAndThenTheClose) {
  const auto channel = connect_from("a");
  EXPECT_EQ(exchange_frame(*channel, "close"), "close");
  EXPECT_NE(channel->receive_frame().error().code, ErrorCode::kTimeout);
}

TEST_F(DelayRelayTest, BlockedRouteIsSilentUntilUnblocked) {
  const auto channel = connect_from("a");
  ASSERT_EQ(exchange_frame(*channel, "before"), "before");
  send_command({.routes_to_block = {{"a", "b"}}});
  ASSERT_TRUE(channel->send_frame("withheld"));

  const auto other_channel = connect_from("c");
  for (int round = 0; round < 10; ++round) ASSERT_EQ(exchange_frame(*other_channel, "c"), "c");
  EXPECT_EQ(received_count_, 11);

  send_command({.should_unblock_all = true});
  EXPECT_EQ(channel->receive_frame().value_or("no reply"), "withheld");
}

TEST(DelayRelay, ListensOnlyOnLoopback) {
  io::EventLoop loop;
  EXPECT_EQ(DelayRelay::start(loop, {{"192.0.2.1", 0}, kAnyPort}).error().code,
            ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace keelkv::cli
