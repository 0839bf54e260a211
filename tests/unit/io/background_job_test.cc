#include "io/background_job.h"

#include "unit/io/loop_fixture.h"

namespace keelkv::io {
namespace {

// Each step advances a simulated clock by 10 microseconds.
struct EndlessJob {
  EndlessJob(BackgroundScheduler& scheduler, MonotonicTime& now, BackgroundGroup group)
      : job(scheduler, [this, &now, group] {
          now += 10us;
          duration += 10us;
          job.schedule(group);
        }) {
    job.schedule(group);
  }

  Duration duration{};
  BackgroundJob job;
};

class BackgroundSchedulerTest : public testing::Test {
 protected:
  void run_busy_iterations(int count, Duration duration, bool is_overloaded) {
    for (int index = 0; index < count; ++index) {
      scheduler_.record_foreground_work(duration, is_overloaded);
      while (scheduler_.run_guaranteed_quantum()) {
      }
    }
  }

  MonotonicTime now_;
  BackgroundScheduler scheduler_{[this] { return now_; }};
  EndlessJob scan_{scheduler_, now_, BackgroundGroup::kScan};
};

TEST_F(BackgroundSchedulerTest, JobsOfOneGroupDivideItsShare) {
  EndlessJob first(scheduler_, now_, BackgroundGroup::kMaintenance);
  EndlessJob second(scheduler_, now_, BackgroundGroup::kMaintenance);
  run_busy_iterations(10'000, 100us, /*is_overloaded=*/false);
  EXPECT_NEAR(to_milliseconds(scan_.duration), 50, 1);
  EXPECT_NEAR(to_milliseconds(first.duration), 60, 1);
  EXPECT_NEAR(to_milliseconds(second.duration), 60, 1);
}

TEST_F(BackgroundSchedulerTest, OverloadRaisesTheShare) {
  run_busy_iterations(1000, 1ms, /*is_overloaded=*/true);
  EXPECT_NEAR(to_milliseconds(scan_.duration), 120, 1);
}

TEST_F(BackgroundSchedulerTest, StallCausesNoBurst) {
  run_busy_iterations(1, 10s, /*is_overloaded=*/false);
  EXPECT_LT(scan_.duration, 250us);
}

TEST_F(BackgroundSchedulerTest, IdleTimeReplacesTheShareOnlyBriefly) {
  for (int index = 0; index < 1000; ++index) ASSERT_TRUE(scheduler_.run_idle_quantum());
  run_busy_iterations(3, 1ms, /*is_overloaded=*/false);
  EXPECT_EQ(scan_.duration, 30ms);
  run_busy_iterations(2, 1ms, /*is_overloaded=*/false);
  EXPECT_GT(scan_.duration, 30ms);
}

using BackgroundJobTest = LoopTest;

TEST_F(BackgroundJobTest, ProceedsOnAnIdleLoopAndOnOneThatIsNeverIdle) {
  int step_count = 0;
  BackgroundJob job(loop_->get_background_scheduler(), [&] {
    ++step_count;
    job.schedule(BackgroundGroup::kScan);
  });
  job.schedule(BackgroundGroup::kScan);
  ASSERT_TRUE(run_until([&] { return step_count > 10'000; }));
  IterationHook hook(*loop_, [&] { hook.schedule_next_iteration(); });
  hook.schedule();
  EXPECT_TRUE(run_until([&] { return step_count > 20'000; }));
}

}  // namespace
}  // namespace keelkv::io
