#include "io/core_pinner.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/thread_pool.h"

namespace keelkv::io {
namespace {

constexpr ThreadActivity kIdle{.period = 100ms, .busy_duration = 1ms, .wakeup_count = 10};
constexpr ThreadActivity kModerate{.period = 100ms, .busy_duration = 2ms, .wakeup_count = 50};
constexpr ThreadActivity kBusy{.period = 100ms, .busy_duration = 5ms, .wakeup_count = 500};
constexpr ThreadActivity kContended{
    .period = 100ms, .busy_duration = 90ms, .run_queue_duration = 40ms};

TEST(PinningPolicyTest, PinsOnlyABusyThreadWithHysteresis) {
  PinningPolicy policy;
  EXPECT_FALSE(policy.should_be_pinned(false, kModerate));
  EXPECT_TRUE(policy.should_be_pinned(false, kBusy));
  EXPECT_TRUE(policy.should_be_pinned(true, kModerate));
  EXPECT_FALSE(policy.should_be_pinned(true, kIdle));
}

TEST(PinningPolicyTest, LeavesAContendedCoreAndTriesAgainLater) {
  PinningPolicy policy;
  EXPECT_TRUE(policy.should_be_pinned(true, kContended));
  EXPECT_FALSE(policy.should_be_pinned(true, kContended));
  for (int count = 0; count < 4; ++count) EXPECT_FALSE(policy.should_be_pinned(false, kBusy));
  EXPECT_TRUE(policy.should_be_pinned(false, kBusy));
}

int count_allowed_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

// A small or busy machine may have no core to reserve.
TEST(CorePinnerTest, RestrictsOnlyItsOwnThreadAndOnlyWhileItIsBusy) {
  const int core_count = count_allowed_cores();
  CorePinner pinner(/*shared_core_fraction=*/0);
  pinner.update(MonotonicTime(1s), /*idle_duration=*/0s, /*wakeup_count=*/0);
  EXPECT_EQ(count_allowed_cores(), pinner.is_pinned() ? 1 : core_count);
  std::thread([core_count] {
    configure_new_thread("other", ThreadPriority::kNormal);
    EXPECT_EQ(count_allowed_cores(), core_count);
  }).join();
  pinner.update(MonotonicTime(2s), /*idle_duration=*/1s, /*wakeup_count=*/0);
  EXPECT_FALSE(pinner.is_pinned());
  EXPECT_EQ(count_allowed_cores(), core_count);
}

}  // namespace
}  // namespace keelkv::io
