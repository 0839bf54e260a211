#include "base/parallel.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>

namespace keelkv {
namespace {

TEST(ReadAhead, OverlapsAWindowOfReadsAndReturnsThemInOrder) {
  for (const std::size_t window : {0, 1, 4}) {
    std::latch first_reads(static_cast<std::ptrdiff_t>(window));
    std::atomic<std::size_t> read_count = 0;
    {
      ReadAhead reads(100, window, [&](std::size_t index) -> Result<std::string> {
        ++read_count;
        if (index < window) first_reads.arrive_and_wait();
        return std::to_string(index);
      });
      for (int index = 0; index < 10; ++index) EXPECT_EQ(*reads.take_next(), std::to_string(index));
    }
    EXPECT_LE(read_count, 10 + window);
  }
}

// pthread_create() returns EAGAIN if it cannot map the stack, as it does at a limit on tasks.
class ThreadLimit : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(pthread_getattr_default_np(&original_attributes_), 0);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, std::size_t{1} << 60);
    ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
    if (try_start_thread([] {})) GTEST_SKIP() << "a sanitizer has replaced the stack size";
  }
  void TearDown() override { pthread_setattr_default_np(&original_attributes_); }

 private:
  pthread_attr_t original_attributes_{};
};

TEST_F(ThreadLimit, ReadAheadReadsOnTheCallingThread) {
  ReadAhead reads(10, 4, [](std::size_t index) { return std::to_string(index); });
  for (int index = 0; index < 10; ++index) EXPECT_EQ(*reads.take_next(), std::to_string(index));
}

TEST_F(ThreadLimit, ParallelCallsRunOnTheCallingThread) {
  std::vector<std::size_t> indexes;
  EXPECT_TRUE(run_in_parallel(3, 2, [&](std::size_t index) -> Status {
    indexes.push_back(index);
    return {};
  }));
  EXPECT_EQ(indexes, (std::vector<std::size_t>{0, 1, 2}));
}

}  // namespace
}  // namespace keelkv
