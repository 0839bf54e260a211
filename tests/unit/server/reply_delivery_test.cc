// A node without memory for buffers delays or refuses a pop, and discards no reply of one.
#include <gmock/gmock.h>

#include "support/scripted_port.h"

namespace keelkv::server {
namespace {

enum class Path : std::uint8_t { kDirect, kLink, kLocalStream };

constexpr std::size_t kElementCount = 20;
constexpr std::size_t kElementBytes = 100 * kKiB;
constexpr std::int64_t kMaxMemoryBytes = 100 * kMiB;

// The port is the primary, and on the last two paths also the gateway.
class ReplyDeliveryTest : public testing::TestWithParam<Path> {
 protected:
  ReplyDeliveryTest() {
    gateway_end_.is_on_one_worker = GetParam() == Path::kLocalStream;
    node_.link_to_primary = &gateway_end_;
    if (GetParam() != Path::kDirect) client_.get_connection().use_gateway();
    for (std::size_t index = 0; index < kElementCount; ++index) {
      client_.send_command({"RPUSH", "queue", std::string(kElementBytes, 'x')});
      run_for(shard::Shard::kTickInterval);
    }
    replies_.clear();
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = node_.copy.now + duration; node_.copy.now < end;) {
      for (bool has_frame = true; std::exchange(has_frame, false);) {
        for (const auto& [sender, receiver] :
             {std::pair(&gateway_end_, &primary_end_), std::pair(&primary_end_, &gateway_end_)}) {
          node_.run_until_idle();
          const std::string frame = sender->take_frame();
          sender->set_queued_bytes(0);
          ASSERT_TRUE(receiver->handle_frame(frame));
          has_frame |= !frame.empty();
        }
      }
      node_.copy.advance_time(shard::Shard::kTickInterval);
    }
  }

  // Leaves `byte_count` for replies.
  void fill_memory(std::size_t byte_count) {
    data_bytes_ = kMaxMemoryBytes;
    other_buffers_.resize(budget_.get_margin_bytes(MemoryUse::kOutput) - byte_count);
  }

  std::size_t count_received_elements() const {
    return std::ranges::count_if(
        replies_, [](const resp::Reply& reply) { return reply.text.size() == kElementBytes; });
  }

  std::atomic<std::int64_t> data_bytes_ = 0;
  MemoryBudget budget_{kMaxMemoryBytes, data_bytes_};
  MemoryReservation other_buffers_{&budget_, MemoryUse::kOutput};
  ScriptedLink gateway_end_;
  ScriptedLink primary_end_{
      [this](Link& link, StreamNumber number, ShardId, const StreamRequest& request) {
        return node_.port.get_primary_streams().accept_stream(link, number, request);
      }};
  ScriptedPort node_{&budget_};
  std::vector<resp::Reply> replies_;
  TestConnection client_{node_.port, 1,
                         [this](resp::Reply reply) { replies_.push_back(std::move(reply)); }};
};

INSTANTIATE_TEST_SUITE_P(Paths, ReplyDeliveryTest,
                         testing::Values(Path::kDirect, Path::kLink, Path::kLocalStream));

TEST_P(ReplyDeliveryTest, PipelineOfPopsDrainsAFullNode) {
  fill_memory(4 * kElementBytes);
  for (std::size_t index = 0; index < kElementCount; ++index)
    client_.send_command({"LPOP", "queue"});
  run_for(2s);
  EXPECT_EQ(count_received_elements(), kElementCount);
  EXPECT_FALSE(client_.is_closed());
}

TEST_P(ReplyDeliveryTest, LargeReadsBehindAPopDoNotDiscardItsReply) {
  fill_memory(4 * kElementBytes);
  client_.send_command({"LPOP", "queue"});
  for (int count = 0; count < 5; ++count) client_.send_command({"LRANGE", "queue", "0", "2"});
  run_for(2s);
  EXPECT_EQ(count_received_elements(), 1);
}

TEST_P(ReplyDeliveryTest, PopWithoutMemoryForItsReplyIsRefused) {
  fill_memory(kElementBytes / 2);
  client_.send_command({"LPOP", "queue"});
  client_.send_command({"LLEN", "queue"});
  run_for(40s);
  ASSERT_EQ(replies_.size(), 2);
  EXPECT_THAT(replies_[0].text.substr(0, 80), testing::StartsWith("OOM"));
  EXPECT_EQ(replies_[1].integer, kElementCount);
}

}  // namespace
}  // namespace keelkv::server
