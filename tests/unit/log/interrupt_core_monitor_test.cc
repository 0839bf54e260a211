#include "log/node/interrupt_core_monitor.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <sstream>

namespace keelkv::log {
namespace {

// A period has 100 ticks, of which the remaining ones are idle.
struct Activity {
  int interrupt_count = 0;
  int user_ticks = 0;
  int system_ticks = 0;
};

class InterruptCoreSamplerTest : public testing::Test {
 protected:
  // The activities are those of cores 0 and 2, because core 1 is offline.
  bool run_period(const std::array<Activity, 2>& activities) {
    total_ticks_ += 100;
    std::stringstream core_times;
    core_times << "cpu  9 9 9 9 9 9 9 0 0 0\n";
    for (std::size_t index = 0; index < totals_.size(); ++index) {
      Activity& total = totals_[index];
      total.interrupt_count += activities[index].interrupt_count;
      total.user_ticks += activities[index].user_ticks;
      total.system_ticks += activities[index].system_ticks;
      core_times << fmt::format("cpu{} {} 0 {} {} 0 0 0 0 0 0\n", 2 * index, total.user_ticks,
                                total.system_ticks,
                                total_ticks_ - total.user_ticks - total.system_ticks);
    }
    std::istringstream interrupts(
        fmt::format("      CPU0  CPU2\n"
                    " 36:  {0}  {1}  PCI-MSIX-0000:00:02.0  1-edge  virtio1-req.0\n"
                    " 38:  {2}  {2}  PCI-MSIX-0000:00:03.0  1-edge  virtio2-input.0\n",
                    totals_[0].interrupt_count, totals_[1].interrupt_count, 100 * total_ticks_));
    return sampler_.are_cores_idle(interrupts, core_times);
  }

  InterruptCoreSampler sampler_;

 private:
  std::array<Activity, 2> totals_;
  int total_ticks_ = 0;
};

TEST_F(InterruptCoreSamplerTest, OnlyAProgramOnTheCoreOfTheDiskCounts) {
  EXPECT_TRUE(run_period({{{0, 100, 0}, {1000, 0, 40}}}));
  EXPECT_FALSE(run_period({{{0, 0, 0}, {1000, 50, 0}}}));
  EXPECT_FALSE(run_period({{{0, 0, 0}, {1000, 0, 100}}}));
  EXPECT_TRUE(run_period({{{0, 0, 0}, {1000, 0, 40}}}));
}

TEST_F(InterruptCoreSamplerTest, BusyCoreCountsAfterTheInterruptsHaveLeftIt) {
  EXPECT_FALSE(run_period({{{1000, 90, 0}, {0, 0, 0}}}));
  EXPECT_FALSE(run_period({{{0, 90, 0}, {1000, 0, 10}}}));
  EXPECT_TRUE(run_period({{{0, 0, 0}, {1000, 0, 10}}}));
}

TEST_F(InterruptCoreSamplerTest, UnknownCoresAreNotIdle) {
  std::istringstream masked_file;
  std::istringstream core_times("cpu0 0 0 0 100 0 0 0\n");
  EXPECT_FALSE(sampler_.are_cores_idle(masked_file, core_times));
}

}  // namespace
}  // namespace keelkv::log
