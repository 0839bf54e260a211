#include "log/node/snapshot_rate_controller.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

constexpr std::uint64_t kMaxRate = 400 * kMiB;

// Returns the rate in MiB/s after a minute of steady load.
std::uint64_t get_steady_rate(std::uint64_t append_mib_per_second, std::size_t snapshot_count,
                              bool is_space_low = false) {
  SnapshotRateController controller(kMaxRate);
  for (std::uint64_t second = 1; second <= 60; ++second) {
    controller.add_sample(
        {1s, second * append_mib_per_second * kMiB, snapshot_count, is_space_low});
  }
  return controller.get_bytes_per_second() / kMiB;
}

TEST(SnapshotRateControllerTest, RateFollowsTheLogAndTheSnapshotCountUpToTheLimit) {
  EXPECT_EQ(get_steady_rate(0, 1), 96U);
  EXPECT_NEAR(get_steady_rate(100, 1), 296, 1);
  EXPECT_EQ(get_steady_rate(0, 10), 200U);
  EXPECT_EQ(get_steady_rate(1000, 1), 400U);
  EXPECT_EQ(get_steady_rate(0, 1, /*is_space_low=*/true), 400U);
}

}  // namespace
}  // namespace keelkv::log
