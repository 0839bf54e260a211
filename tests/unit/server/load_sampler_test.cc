#include "server/load_sampler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "server/saturation_monitor.h"

namespace keelkv::server {
namespace {

TEST(LoadSampler, GivesAHotSlotItsOwnRangeAndForgetsIt) {
  const MonotonicTime start{1h};
  HotKeys hot_keys(start);
  LoadSampler sampler(start);
  for (int index = 0; index < 1'000'000; ++index) {
    const bool is_hot = index % 4 == 0;
    const std::string key = is_hot ? "hot" : std::to_string(index);
    if (hot_keys.record_access(key)) sampler.record_sample(key, is_hot ? "ranking" : "game");
  }
  sampler.finish_window(hot_keys, start + 2s);
  const control::CopyLoad& load = sampler.get_load();
  EXPECT_NEAR(load.sum_accesses_per_second(), 500'000, 25'000);
  EXPECT_LE(load.slots.size(), LoadSampler::kRangeCount);
  const control::SlotLoad hottest =
      std::ranges::max(load.slots, {}, &control::SlotLoad::accesses_per_second);
  EXPECT_EQ(hottest.slots, (SlotRange{get_key_slot("hot"), get_key_slot("hot")}));
  EXPECT_NEAR(hottest.accesses_per_second, 125'000, 12'000);
  EXPECT_EQ(load.keys.at(0).name, "hot");
  EXPECT_EQ(load.users.at(0).name, "game");
  EXPECT_EQ(load.users.at(1).name, "ranking");

  sampler.finish_window(hot_keys, start + 3s);
  EXPECT_EQ(sampler.get_load(), control::CopyLoad());
}

TEST(SaturationMonitor, NeedsLongIterationsWithoutIdleTimeForTwoSeconds) {
  MonotonicTime now{1h};
  SaturationMonitor monitor(now);
  io::LoopStatistics statistics;
  const auto is_saturated_after = [&](Duration duration, Duration idle_duration, Duration delay) {
    statistics.idle_duration += idle_duration;
    statistics.delay_integral += to_seconds(delay) * to_seconds(duration);
    monitor.record_sample(statistics, now += duration);
    return monitor.is_saturated();
  };
  EXPECT_FALSE(is_saturated_after(3s, 0s, 100us));
  EXPECT_FALSE(is_saturated_after(3s, 1s, 2ms));
  EXPECT_FALSE(is_saturated_after(1s, 0s, 2ms));
  EXPECT_TRUE(is_saturated_after(1s, 0s, 2ms));
  EXPECT_FALSE(is_saturated_after(1s, 0s, 100us));
}

}  // namespace
}  // namespace keelkv::server
