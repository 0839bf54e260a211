#include "log/node/journal_path_policy.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

class JournalPathPolicyTest : public testing::Test {
 protected:
  // Writes for five minutes, with every 100th write taking the given time on its path. Returns the
  // fraction of the writes that used AIO.
  double run_writes(Duration latency, Duration async_stall, Duration thread_stall) {
    int write_count = 0;
    int async_count = 0;
    for (const MonotonicTime end_time = now_ + 300s; now_ < end_time;) {
      const bool is_async = policy_.should_use_async_io(now_);
      async_count += is_async ? 1 : 0;
      const Duration stall = is_async ? async_stall : thread_stall;
      const Duration duration = latency + (++write_count % 100 == 0 ? stall : 0ms);
      policy_.record_write(duration, now_ += duration);
    }
    return static_cast<double>(async_count) / write_count;
  }

 private:
  JournalPathPolicy policy_;
  MonotonicTime now_{1h};
};

TEST_F(JournalPathPolicyTest, SteadyDiskUsesAsyncIoAtAnySpeed) {
  EXPECT_EQ(run_writes(20ms, 0ms, 0ms), 1);
  EXPECT_EQ(run_writes(300us, 0ms, 0ms), 1);
}

TEST_F(JournalPathPolicyTest, ThreadWritesOnlyWhileTheInterruptCoreIsBusy) {
  EXPECT_LT(run_writes(300us, 3ms, 0ms), 0.01);
  EXPECT_GT(run_writes(300us, 0ms, 0ms), 0.75);
}

TEST_F(JournalPathPolicyTest, StallsOfTheDiskLeaveNoLongBackOff) {
  run_writes(300us, 3ms, 3ms);
  EXPECT_GT(run_writes(300us, 0ms, 0ms), 0.98);
}

}  // namespace
}  // namespace keelkv::log
