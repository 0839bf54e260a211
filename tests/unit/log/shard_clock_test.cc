#include "log/client/shard_clock.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

constexpr MachineId kLocalMachine = 9;
constexpr std::int64_t kHourMs = 3'600'000;

class ShardClockTest : public testing::Test {
 protected:
  void advance_time(std::int64_t milliseconds) {
    now_ += milliseconds * 1ms;
    true_ms_ += milliseconds;
  }

  // The request and the response each take one millisecond.
  void sample_members(std::initializer_list<std::size_t> indexes = {0, 1, 2}) {
    advance_time(2);
    for (const std::size_t index : indexes) {
      clock_.record_sample(index, {.machine_id = machine_ids_[index],
                                   .unix_time = true_ms_ - 1 + offsets_ms_[index],
                                   .request_time = now_ - 2ms,
                                   .response_time = now_,
                                   .elapsed_time = MonotonicTime(true_ms_ * 1ms),
                                   .local_unix_time = true_ms_ + local_offset_ms_});
    }
  }

  // Lets the sample of the third member expire.
  void sample_two_machines() {
    for (int round = 0; round < 4; ++round) {
      advance_time(400);
      sample_members({0, 1});
    }
  }

  ShardTime get_time() const { return clock_.compute_time(now_, true_ms_ + local_offset_ms_); }

  void expect_true_time() const {
    const ShardTime time = get_time();
    EXPECT_TRUE(time.is_known);
    EXPECT_GE(time.now_ms, true_ms_);
    EXPECT_LE(time.now_ms, true_ms_ + 1);
    EXPECT_LE(time.confirmed_ms, true_ms_);
  }

  ShardClock clock_{kLocalMachine};
  MonotonicTime now_{1h};
  UnixMilliseconds true_ms_ = 1'800'000'000'000;
  std::int64_t local_offset_ms_ = 0;
  std::array<std::int64_t, kMemberCount> offsets_ms_{};
  std::array<MachineId, kMemberCount> machine_ids_{1, 2, 3};
};

TEST_F(ShardClockTest, IsolatedMachineMayBeEarlyOnlyIfItsClockIsBehindTheOldSamples) {
  const auto may_be_early = [this] {
    return clock_.may_be_early(get_time(), now_, true_ms_ + local_offset_ms_);
  };
  offsets_ms_[0] = kHourMs;
  sample_members();
  advance_time(5000);
  EXPECT_FALSE(may_be_early());
  local_offset_ms_ = -2000;
  EXPECT_TRUE(may_be_early());
  sample_members();
  EXPECT_FALSE(may_be_early());
}

TEST_F(ShardClockTest, AnyOneWrongClockIsOutvotedAndNamed) {
  sample_members();
  for (std::int64_t* offset_ms : {&local_offset_ms_, &offsets_ms_[1]}) {
    for (const std::int64_t error_ms : {kHourMs, -kHourMs, std::int64_t{0}}) {
      *offset_ms = error_ms;
      expect_true_time();
      sample_members();
      sample_members();
      expect_true_time();
      const auto offsets = clock_.compute_offsets(now_, true_ms_ + local_offset_ms_).value();
      EXPECT_NEAR(offsets.local_ms, local_offset_ms_, 2);
      EXPECT_NEAR(offsets.members_ms[1].value(), offsets_ms_[1], 2);
      EXPECT_EQ(offsets.members_ms[2], 0);
    }
  }
}

TEST_F(ShardClockTest, ConfirmedTimeAdvancesOnlyWithSamples) {
  sample_members();
  advance_time(500);
  EXPECT_EQ(get_time().confirmed_ms, true_ms_ - 501);
  expect_true_time();
}

TEST_F(ShardClockTest, TimeIsUnknownWithoutRecentSamples) {
  EXPECT_FALSE(get_time().is_known);
  sample_members();
  now_ += 1h;
  EXPECT_FALSE(get_time().is_known);
  EXPECT_EQ(get_time().now_ms, true_ms_);
}

TEST_F(ShardClockTest, MemberOnTheLocalMachineAddsNoVote) {
  machine_ids_[0] = kLocalMachine;
  local_offset_ms_ = offsets_ms_[0] = kHourMs;
  sample_members({0, 1});
  EXPECT_FALSE(get_time().is_known);
  sample_members();
  expect_true_time();
}

TEST_F(ShardClockTest, TwoMembersOnOneMachineHaveOneVote) {
  machine_ids_ = {1, 1, 3};
  offsets_ms_ = {kHourMs, kHourMs, 0};
  sample_members();
  expect_true_time();
}

TEST_F(ShardClockTest, TwoClocksExpireByTheEarlierAndSetDeadlinesByTheLater) {
  machine_ids_[1] = kLocalMachine;
  for (const std::int64_t error_ms : {45, -45}) {
    local_offset_ms_ = error_ms;
    sample_members({0, 1});
    advance_time(ShardClock::kThirdClockTimeout / 1ms);
    EXPECT_TRUE(get_time().is_known);
    EXPECT_GE(get_time().now_ms, std::max(true_ms_, true_ms_ + error_ms));
    EXPECT_LE(get_time().confirmed_ms, std::min(true_ms_, true_ms_ + error_ms));
  }
}

TEST_F(ShardClockTest, TimeIsUnknownWhileTwoClocksHaveNeverAgreed) {
  machine_ids_[1] = kLocalMachine;
  for (const std::int64_t error_ms : {kHourMs, -kHourMs, std::int64_t{60}, std::int64_t{-60}}) {
    std::destroy_at(&clock_);
    std::construct_at(&clock_, kLocalMachine);
    local_offset_ms_ = error_ms;
    sample_two_machines();
    EXPECT_FALSE(get_time().is_known);
    EXPECT_LE(get_time().confirmed_ms, std::min(true_ms_, true_ms_ + error_ms));
  }
  sample_members();
  expect_true_time();
}

TEST_F(ShardClockTest, TwoClocksContinueTheAgreedTimeAfterAStep) {
  machine_ids_[1] = kLocalMachine;
  sample_two_machines();
  for (std::int64_t* offset_ms : {&local_offset_ms_, &offsets_ms_[0]}) {
    for (const std::int64_t error_ms : {kHourMs, -kHourMs, std::int64_t{900}, std::int64_t{0}}) {
      *offset_ms = error_ms;
      sample_two_machines();
      expect_true_time();
    }
  }
}

TEST_F(ShardClockTest, OutvotedClockStaysCorrectedWithoutTheThird) {
  machine_ids_[1] = kLocalMachine;
  offsets_ms_[0] = 900;
  for (int round = 0; round < 3; ++round) sample_members();
  sample_two_machines();
  EXPECT_TRUE(get_time().is_known);
  EXPECT_GE(get_time().now_ms, true_ms_);
  EXPECT_LE(get_time().now_ms, true_ms_ + 3);
  EXPECT_LE(get_time().confirmed_ms, true_ms_);
}

TEST_F(ShardClockTest, TimeIsUnknownAfterOneOfTwoMachinesWasSuspended) {
  machine_ids_[1] = kLocalMachine;
  sample_two_machines();
  true_ms_ += 900;
  local_offset_ms_ = -900;
  sample_two_machines();
  EXPECT_FALSE(get_time().is_known);
}

TEST_F(ShardClockTest, TimeIsUnknownAfterStepsOfBothClocks) {
  machine_ids_[1] = kLocalMachine;
  sample_two_machines();
  local_offset_ms_ = 900;
  offsets_ms_[0] = -900;
  sample_two_machines();
  EXPECT_FALSE(get_time().is_known);
}

TEST_F(ShardClockTest, TwoClocksWithoutAQuorumKeepWaitingForAThird) {
  offsets_ms_[0] = kHourMs;
  sample_members({0});
  advance_time(ShardClock::kThirdClockTimeout / 1ms);
  EXPECT_FALSE(get_time().is_known);
  sample_members({0, 1});
  expect_true_time();
}

TEST_F(ShardClockTest, RequestAfterASuspensionIsCoveredOnlyByTwoNewSamples) {
  sample_members();
  const MonotonicTime arrival_time = now_;
  true_ms_ += 100;
  local_offset_ms_ = -100;
  sample_members({0});
  EXPECT_LT(get_time().sample_request_time, arrival_time);
  sample_members({1});
  EXPECT_GE(get_time().sample_request_time, arrival_time);
  expect_true_time();
}

TEST_F(ShardClockTest, RoundTripThatTakesNoTimeRevealsAStoppedClock) {
  sample_members();
  EXPECT_FALSE(get_time().is_local_clock_stopped);
  true_ms_ += 5000;
  for (const std::size_t index : {1, 2}) {
    clock_.record_sample(index, {machine_ids_[index], true_ms_, now_, now_});
  }
  EXPECT_TRUE(get_time().is_local_clock_stopped);
  expect_true_time();
  advance_time(1);
  EXPECT_FALSE(get_time().is_local_clock_stopped);
}

TEST_F(ShardClockTest, SingleMachineUsesItsOwnClock) {
  machine_ids_.fill(kLocalMachine);
  sample_members();
  advance_time(5000);
  expect_true_time();
  EXPECT_EQ(get_time().confirmed_ms, true_ms_);
}

}  // namespace
}  // namespace keelkv::log
