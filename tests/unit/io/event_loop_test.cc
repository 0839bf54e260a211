#include <thread>

#include "io/thread_pool.h"
#include "unit/io/loop_fixture.h"

namespace keelkv::io {
namespace {

using EventLoopTest = LoopTest;

TEST_F(EventLoopTest, RunsTimersInDeadlineOrderAndSkipsCancelledOnes) {
  std::string order;
  Timer cancelled(*loop_, [&] { order += 'x'; });
  Timer second(*loop_, [&] { order += '2'; });
  Timer first(*loop_, [&] {
    order += '1';
    cancelled.cancel();
  });
  const MonotonicTime start = MonotonicClock::now();
  second.start_at(start + 3ms);
  cancelled.start_at(start + 2ms);
  first.start_at(start + 1ms);
  ASSERT_TRUE(run_until([&] { return order.size() == 2; }));
  EXPECT_EQ(order, "12");
  EXPECT_GE(MonotonicClock::now(), start + 3ms);
}

// The sanitizers report a use of the destroyed loop.
TEST(EventLoop, MayBeDestroyedByItsThreadBeforeStopReturns) {
  for (int round = 0; round < 200; ++round) {
    auto owned_loop = std::make_unique<EventLoop>();
    EventLoop& loop = *owned_loop;
    const std::jthread thread([&owned_loop] {
      owned_loop->run();
      owned_loop.reset();
    });
    loop.stop();
  }
}

TEST_F(EventLoopTest, BatchHookWaitsForItsIntervalOnlyWhileTheLoopIsBusy) {
  int batch_count = 0;
  int busy_iteration_count = 0;
  BatchHook batch(*loop_, 1h, [&] { ++batch_count; });
  IterationHook work(*loop_, [&] {
    batch.schedule();
    if (++busy_iteration_count < 100) work.schedule_next_iteration();
  });
  batch.schedule();
  ASSERT_TRUE(run_until([&] { return batch_count == 1; }));
  work.schedule();
  ASSERT_TRUE(run_until([&] { return busy_iteration_count == 100; }));
  EXPECT_EQ(batch_count, 1);
  EXPECT_TRUE(run_until([&] { return batch_count == 2; }));
}

TEST_F(EventLoopTest, BatchHookRunsOnALoopThatIsNeverIdle) {
  int batch_count = 0;
  BatchHook batch(*loop_, 1ms, [&] { ++batch_count; });
  IterationHook work(*loop_, [&] {
    batch.schedule();
    work.schedule_next_iteration();
  });
  work.schedule();
  EXPECT_TRUE(run_until([&] { return batch_count == 3; }));
}

TEST_F(EventLoopTest, RunsAHookOncePerIteration) {
  int run_count = 0;
  IterationHook hook(*loop_, [&] {
    if (++run_count < 3) hook.schedule_next_iteration();
  });
  hook.schedule();
  hook.schedule();
  ASSERT_TRUE(run_until([&] { return run_count > 0; }));
  EXPECT_EQ(run_count, 1);
  EXPECT_TRUE(run_until([&] { return run_count == 3; }));
}

TEST_F(EventLoopTest, LosesNoWakeupBetweenThreads) {
  ThreadPool pool("test", 2);
  int remaining_count = 5000;
  std::function<void()> send_task = [&] {
    if (--remaining_count > 0) pool.submit([&] { loop_->post([&] { send_task(); }); });
  };
  send_task();
  EXPECT_TRUE(run_until([&] { return remaining_count == 0; }));
}

}  // namespace
}  // namespace keelkv::io
