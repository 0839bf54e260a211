#include "base/memory_budget.h"

#include <gtest/gtest.h>

#include "base/types.h"

namespace keelkv {
namespace {

class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() { budget_.record_resident_bytes(0); }

  std::atomic<std::int64_t> data_bytes_ = 400 * kMiB;
  MemoryBudget budget_{1000 * kMiB, data_bytes_};
  MemoryReservation read_{&budget_, MemoryUse::kRead};
};

TEST_F(MemoryBudgetTest, RefusalKeepsTheOldSizeAndTheOtherReservations) {
  ASSERT_TRUE(read_.try_resize(500 * kMiB));
  MemoryReservation other(&budget_, MemoryUse::kRead);
  ASSERT_TRUE(other.try_resize(120 * kMiB));
  EXPECT_FALSE(other.try_resize(121 * kMiB));
  EXPECT_FALSE(other.try_resize(UINT64_MAX));
  EXPECT_EQ(budget_.get_reserved_bytes(), 620 * kMiB);
  EXPECT_FALSE(budget_.is_exhausted(MemoryUse::kRead));
}

TEST_F(MemoryBudgetTest, RequestsKeepTheirShareWhenRepliesExceedEveryMargin) {
  MemoryReservation replies(&budget_, MemoryUse::kOutput);
  replies.resize(700 * kMiB);
  MemoryReservation requests(&budget_, MemoryUse::kOutput);
  requests.resize(21 * kMiB);
  EXPECT_FALSE(budget_.is_exhausted(MemoryUse::kInput));
  requests.set_use(MemoryUse::kInput);
  EXPECT_TRUE(budget_.is_exhausted(MemoryUse::kInput));
  requests.resize(20 * kMiB);
  EXPECT_FALSE(budget_.is_exhausted(MemoryUse::kInput));
}

TEST_F(MemoryBudgetTest, ReadsLeaveMemoryForRepliesAndRequests) {
  ASSERT_TRUE(read_.try_resize(budget_.get_available_bytes(MemoryUse::kRead)));
  MemoryReservation output(&budget_, MemoryUse::kOutput);
  EXPECT_TRUE(output.try_resize(40 * kMiB));
  EXPECT_TRUE(budget_.is_exhausted(MemoryUse::kRead));
  EXPECT_EQ(budget_.get_available_bytes(MemoryUse::kInput), 10 * kMiB);
  EXPECT_EQ(budget_.get_preemptable_bytes(), 640 * kMiB);
}

TEST_F(MemoryBudgetTest, GrowingDataExhaustsTheBudgetButLeavesTheMargin) {
  ASSERT_TRUE(read_.try_resize(500 * kMiB));
  data_bytes_ = 1030 * kMiB;
  EXPECT_TRUE(budget_.is_exhausted(MemoryUse::kRead));
  read_.resize(0);
  EXPECT_TRUE(read_.try_resize(20 * kMiB));
}

TEST_F(MemoryBudgetTest, ReservedAndReleasedMemoryIsNotCountedAsUsed) {
  read_.resize(600 * kMiB);
  budget_.record_resident_bytes(1040 * kMiB);
  EXPECT_EQ(budget_.get_used_bytes(), 440 * kMiB);
  read_.resize(0);
  budget_.record_resident_bytes(1040 * kMiB);
  EXPECT_EQ(budget_.get_used_bytes(), 440 * kMiB);
  budget_.forget_released_bytes(budget_.get_released_bytes());
  budget_.record_resident_bytes(450 * kMiB);
  EXPECT_EQ(budget_.get_used_bytes(), 450 * kMiB);
}

}  // namespace
}  // namespace keelkv
