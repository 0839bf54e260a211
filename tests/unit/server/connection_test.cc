#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <random>

#include "server/connection/balancing_policy.h"
#include "server/connection/client_socket.h"

namespace keelkv::server {
namespace {

// Represents two workers' loops, run in turn on the test's thread, and one connection that echoes
// its input.
class ConnectionTest : public testing::Test, public io::StreamHandler {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < loops_.size(); ++index) {
      loops_[index].emplace();
      peers_[index] = &exchanges_[index].emplace(*loops_[index], index, peers_);
    }
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    client_ = io::FileDescriptor(sockets[0]);
    connection_.emplace(*exchanges_[0], 1, io::FileDescriptor(sockets[1]), *this,
                        io::StreamOptions(), /*may_lend=*/true);
  }

  void run_iteration(std::size_t loop_index) {
    bool has_run = false;
    loops_[loop_index]->post([&has_run] { has_run = true; });
    loops_[loop_index]->run_until([&has_run] { return has_run; });
  }

  void read_replies() {
    std::array<char, 65536> buffer{};
    const ssize_t size = recv(client_.get(), buffer.data(), buffer.size(), 0);
    if (size > 0) received_.append(buffer.data(), size);
    is_client_closed_ |= size == 0;
  }

  void run_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = MonotonicClock::now() + 30s;
    while (!condition()) {
      ASSERT_LT(MonotonicClock::now(), deadline);
      run_iteration(0);
      run_iteration(1);
      read_replies();
    }
  }

  void send_request(std::string_view bytes) {
    const ssize_t size = send(client_.get(), bytes.data(), bytes.size(), 0);
    if (size > 0) sent_.append(bytes.substr(0, size));
  }

  void request_lending() {
    exchanges_[0]->start_activity_period();
    exchanges_[0]->lend_active_connections(1, 1);
  }

  void lend_socket() {
    request_lending();
    send_request("ping");
    run_until([this] { return is_lent() && received_ == sent_; });
  }

  bool is_lent() const { return exchanges_[0]->get_lent_count() == 1; }

  std::size_t handle_input(std::string_view input) override {
    connection_->append_output([input](std::string& output) { output += input; });
    return input.size();
  }
  bool handle_end_of_input() override {
    connection_->close_after_flush();
    return true;
  }
  void handle_close(const Error& /*error*/) override { connection_.reset(); }

  std::array<std::optional<io::EventLoop>, 2> loops_;
  std::vector<ConnectionExchange*> peers_ = {nullptr, nullptr};
  std::array<std::optional<ConnectionExchange>, 2> exchanges_;
  std::optional<ClientSocket> connection_;
  io::FileDescriptor client_;
  std::string sent_;
  std::string received_;
  bool is_client_closed_ = false;
};

TEST_F(ConnectionTest, KeepsEveryByteInOrderAcrossRandomMoves) {
  std::mt19937 random(1);
  std::size_t lent_step_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    const unsigned action = random() % 100;
    if (action < 3) {
      request_lending();
    } else if (action < 4) {
      exchanges_[0]->reclaim_connections(std::nullopt, 1);
    } else if (action < 8) {
      connection_->set_input_paused(action == 4);
    } else if (action < 30) {
      send_request(
          std::string(action == 8 ? 100'000 : 1 + (random() % 50), static_cast<char>(step)));
    } else if (action < 50) {
      read_replies();
    } else {
      run_iteration(action % 2);
    }
    lent_step_count += is_lent() ? 1 : 0;
  }
  connection_->set_input_paused(false);
  shutdown(client_.get(), SHUT_WR);
  run_until([this] { return is_client_closed_; });
  EXPECT_TRUE(received_ == sent_);
  EXPECT_GT(lent_step_count, 1000);
}

TEST_F(ConnectionTest, EndOfInputOnLentSocketReachesTheHandler) {
  lend_socket();
  send_request("last");
  shutdown(client_.get(), SHUT_WR);
  run_until([this] { return is_client_closed_; });
  EXPECT_EQ(received_, sent_);
}

TEST_F(ConnectionTest, SocketContinuesAfterADeclinedOffer) {
  bool was_offered = false;
  send_request("before");
  run_iteration(0);
  ASSERT_TRUE(connection_->try_offer_stream([&was_offered](io::ReleasedStream&) {
    was_offered = true;
    return false;
  }));
  send_request("during");
  run_until([&] { return was_offered && received_ == sent_; });
}

TEST_F(ConnectionTest, DestructionClosesLentSocket) {
  lend_socket();
  connection_.reset();
  run_until([this] { return is_client_closed_; });
}

TEST_F(ConnectionTest, LargeOutputBringsTheSocketBack) {
  lend_socket();
  connection_->append_output([](std::string& output) { output.append(4 * kMiB, 'x'); });
  run_until([this] { return !is_lent() && received_.size() == sent_.size() + (4 * kMiB); });
}

constexpr LoopLoad kSaturated{
    .delay_seconds = 1e-3F, .utilization_percent = 100, .has_own_clients = true};

BalancingStep plan_step(const std::vector<LoopLoad>& loops, std::size_t active_local_count,
                        std::size_t lent_count) {
  return plan_balancing_step({0, loops, active_local_count, lent_count});
}

TEST(BalancingPolicyTest, SaturatedWorkerLendsToTheLeastBusy) {
  const BalancingStep step = plan_step({kSaturated, {1e-4F, 60}, {1e-5F, 10}}, 1000, 0);
  EXPECT_GT(step.lend_count, 0);
  EXPECT_EQ(step.lend_to_index, 2);
}

TEST(BalancingPolicyTest, BusyWorkerGetsSocketsOnlyIfItsDelayIsMuchShorter) {
  EXPECT_GT(plan_step({kSaturated, {1e-4F, 95, true}}, 1000, 0).lend_count, 0);
  EXPECT_EQ(plan_step({kSaturated, {5e-4F, 85, true}}, 1000, 0).lend_count, 0);
  EXPECT_GT(plan_step({kSaturated, {5e-4F, 85, false}}, 1000, 0).lend_count, 0);
}

TEST(BalancingPolicyTest, SlowWorkerMovesConnectionsToTheFastest) {
  const std::array delays_seconds{1e-3, 5e-4, 2e-4, 3e-4};
  const MoveStep step = plan_move_step(0, delays_seconds, 1000);
  EXPECT_EQ(step.target_index, 2);
  EXPECT_GT(step.count, 1);
  EXPECT_LT(step.count, 100);
  EXPECT_EQ(plan_move_step(0, delays_seconds, 2).count, 1);
  EXPECT_EQ(plan_move_step(3, delays_seconds, 1000).count, 0);
}

TEST(BalancingPolicyTest, OnlyAWorkerThatFallsBehindAloneDrainsConnections) {
  EXPECT_TRUE(plan_move_step(0, std::array{5e-3, 3e-4}, 40).may_drain);
  EXPECT_FALSE(plan_move_step(0, std::array{5e-3, 3e-3}, 40).may_drain);
  EXPECT_FALSE(plan_move_step(0, std::array{5e-4, 1e-4}, 40).may_drain);
}

TEST(BalancingPolicyTest, NoConnectionMovesAtSimilarOrShortDelays) {
  EXPECT_EQ(plan_move_step(0, std::array{1e-3, 9e-4}, 1000).count, 0);
  EXPECT_EQ(plan_move_step(0, std::array{2e-5, 0.0}, 1000).count, 0);
  EXPECT_EQ(plan_move_step(0, std::array{1e-3}, 1000).count, 0);
}

TEST(BalancingPolicyTest, DelayDecidesInsteadOfUtilization) {
  EXPECT_EQ(plan_step({{6e-5F, 99, true}, {}}, 1000, 0).lend_count, 0);
  EXPECT_GT(plan_step({{1e-3F, 70, true}, {}}, 1000, 0).lend_count, 0);
}

TEST(BalancingPolicyTest, NothingIsLentUnderEvenLoadOrWithFewConnections) {
  EXPECT_EQ(plan_step({kSaturated, kSaturated}, 1000, 0).lend_count, 0);
  EXPECT_EQ(plan_step({kSaturated, {}}, 4, 0).lend_count, 0);
}

TEST(BalancingPolicyTest, SocketsReturnFromBusierWorkerAndWhenLoadEnds) {
  const BalancingStep step = plan_step({{1e-4F, 70}, {1e-4F, 50}, kSaturated}, 100, 900);
  EXPECT_EQ(step.reclaim_counts[1], 0);
  EXPECT_GT(step.reclaim_counts[2], 0);
  EXPECT_GT(plan_step({{1e-5F, 20}, {1e-5F, 20}}, 0, 900).reclaim_counts[1], 0);
}

}  // namespace
}  // namespace keelkv::server
