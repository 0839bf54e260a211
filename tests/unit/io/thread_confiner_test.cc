#include "io/thread_confiner.h"

#include <gtest/gtest.h>

#include "io/cores.h"

namespace keelkv::io {
namespace {

bool wait_until(const std::function<bool()>& condition) {
  const MonotonicTime deadline = MonotonicClock::now() + 60s;
  for (; !condition(); std::this_thread::sleep_for(50ms)) {
    if (MonotonicClock::now() > deadline) return false;
  }
  return true;
}

bool may_run_on(int core) {
  const cpu_set_t cores = get_thread_cores();
  return CPU_ISSET(core, &cores);
}

TEST(ThreadConfinerTest, OtherThreadsLeaveAReservedCoreWhileAThreadIsPinned) {
  ThreadConfiner confiner(get_thread_cores());
  int core = 0;
  while (!may_run_on(core)) ++core;
  const FileDescriptor reservation = reserve_core(core);
  ASSERT_TRUE(confiner.pin_thread(core));
  std::thread([&] {
    EXPECT_TRUE(wait_until([&] {
      const cpu_set_t unreserved_cores = remove_reserved_cores(confiner.get_allowed_cores());
      return !may_run_on(core) || CPU_COUNT(&unreserved_cores) == 0;
    }));
  }).join();
  EXPECT_TRUE(may_run_on(core));
  confiner.unpin_thread();
  EXPECT_TRUE(wait_until([&] {
    const cpu_set_t cores = get_thread_cores();
    return CPU_EQUAL(&cores, &confiner.get_allowed_cores());
  }));
}

// A core that the machine lacks stands for one that the cpuset has lost.
TEST(ThreadConfinerTest, ThreadsStartAndUseTheNewCoresAfterTheCpusetHasMoved) {
  const cpu_set_t process_cores = get_thread_cores();
  cpu_set_t former_cores{};
  CPU_SET(CPU_SETSIZE - 1, &former_cores);
  {
    ThreadConfiner confiner(former_cores);
    EXPECT_TRUE(wait_until([&] {
      const bool is_pinned = confiner.pin_thread(sched_getcpu());
      std::thread([] {}).join();
      return !is_pinned;
    }));
  }
  const cpu_set_t cores = get_thread_cores();
  EXPECT_GE(CPU_COUNT(&cores), CPU_COUNT(&process_cores));
  sched_setaffinity(0, sizeof(process_cores), &process_cores);
}

}  // namespace
}  // namespace keelkv::io
