#include "io/input_batcher.h"

#include <gtest/gtest.h>

namespace keelkv::io {
namespace {

class InputBatcherTest : public testing::Test {
 protected:
  // Polls every 400 microseconds for 100 ms, and returns whether the next poll is delayed.
  bool apply_load(int inputs_per_poll, Duration reaction_time) {
    for (int poll_index = 0; poll_index < 250; ++poll_index) {
      for (int index = 0; index < inputs_per_poll; ++index) batcher_.record_input(reaction_time);
      batcher_.finish_poll(now_ += 400us);
    }
    return batcher_.should_delay_poll(now_);
  }

  MonotonicTime now_{1s};
  InputBatcher batcher_{400us};
};

TEST_F(InputBatcherTest, BatchesOnlyFrequentInputOfClientsThatDoNotWait) {
  EXPECT_FALSE(apply_load(1, 20ms));
  EXPECT_TRUE(apply_load(10, 20ms));
  EXPECT_LE(batcher_.get_next_poll_time(), now_ + 500us);
  EXPECT_FALSE(apply_load(10, 100us));
  EXPECT_TRUE(apply_load(10, Duration::max()));
}

TEST_F(InputBatcherTest, PollWithoutInputEndsTheTimedWakeups) {
  ASSERT_TRUE(apply_load(10, 20ms));
  batcher_.finish_poll(now_ += 400us);
  EXPECT_FALSE(batcher_.should_delay_poll(now_));
}

TEST_F(InputBatcherTest, OnlyTheCurrentTimerEndsTheDelay) {
  ASSERT_TRUE(apply_load(10, 20ms));
  batcher_.handle_timer_expiry(batcher_.get_next_poll_time() - 400us);
  EXPECT_TRUE(batcher_.should_delay_poll(now_));
  batcher_.handle_timer_expiry(batcher_.get_next_poll_time());
  EXPECT_FALSE(batcher_.should_delay_poll(now_));
}

TEST_F(InputBatcherTest, LargeTransferIsNotDelayed) {
  ASSERT_TRUE(apply_load(10, 20ms));
  batcher_.record_input(20ms);
  batcher_.record_large_transfer();
  batcher_.finish_poll(now_);
  EXPECT_FALSE(batcher_.should_delay_poll(now_));
}

TEST_F(InputBatcherTest, ZeroIntervalDisablesBatching) {
  batcher_ = InputBatcher(0s);
  EXPECT_FALSE(apply_load(1000, 20ms));
}

}  // namespace
}  // namespace keelkv::io
