#include "io/fair_thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>

namespace keelkv::io {
namespace {

TEST(FairThreadPool, QueueRunsWhileAnotherOccupiesAllSharedThreads) {
  std::latch may_finish(1);
  std::atomic<int> started_count = 0;
  std::promise<int> observed_count;
  {
    FairThreadPool pool("test", 2);
    for (int index = 0; index < 8; ++index) {
      pool.submit(1, [&] {
        ++started_count;
        may_finish.wait();
      });
    }
    while (started_count < 2) std::this_thread::yield();
    std::future<int> result = observed_count.get_future();
    pool.submit(2, [&] { observed_count.set_value(started_count); });
    EXPECT_EQ(result.wait_for(30s), std::future_status::ready);
    may_finish.count_down();
    EXPECT_EQ(result.get(), 2);
  }
  EXPECT_EQ(started_count, 8);
}

}  // namespace
}  // namespace keelkv::io
