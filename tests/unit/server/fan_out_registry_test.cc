#include "server/fan_out_registry.h"

#include <gtest/gtest.h>

#include "commands/shard_counters.h"

namespace keelkv::server {
namespace {

constexpr std::uint64_t kMoveId = 7;
constexpr MonotonicTime kStartTime{};

TEST(FanOutRegistry, CountsOnlyTheFirstFanOutAfterAMoveWasReported) {
  FanOutRegistry registry;
  const FanOutKey key{"10.0.0.1", "dbsize"};
  registry.record_fan_out(key, 1, kMoveId + 1, kMoveId + 1, kStartTime);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, kStartTime), 1);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId + 1, kStartTime), std::nullopt);
  EXPECT_EQ(registry.count_informed_fan_outs({"10.0.0.2", "dbsize"}, kMoveId, kStartTime), 0);
  EXPECT_EQ(registry.count_informed_fan_outs({"10.0.0.1", "scan"}, kMoveId, kStartTime), 0);

  const MonotonicTime later_time = kStartTime + commands::kMaxFanOutDuration;
  registry.record_fan_out(key, 1, kMoveId + 1, kMoveId + 1, later_time);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, later_time), 0);
}

TEST(FanOutRegistry, RefusalByAnotherShardInformsANewConnection) {
  FanOutRegistry registry;
  const FanOutKey key{"10.0.0.1", "dbsize"};
  registry.record_fan_out(key, 1, kMoveId + 1, 0, kStartTime);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, kStartTime), 0);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, kStartTime), 0);
  registry.record_fan_out(key, 1, kMoveId + 1, 0, kStartTime);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, kStartTime), 1);
}

TEST(FanOutRegistry, UninformedFanOutOutlastsItsConnection) {
  FanOutRegistry registry;
  const FanOutKey key{"10.0.0.1", "dbsize"};
  registry.record_fan_out(key, 1, 0, 0, kStartTime);
  registry.record_fan_out(key, 2, kMoveId + 1, kMoveId + 1, kStartTime);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, kStartTime), std::nullopt);
  registry.close_connection(key, 1, kStartTime);
  registry.close_connection(key, 2, kStartTime);
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, kStartTime), std::nullopt);
  const MonotonicTime expiry_time = kStartTime + FanOutRegistry::kClosedConnectionRetention;
  EXPECT_EQ(registry.count_informed_fan_outs(key, kMoveId, expiry_time), 0);
}

}  // namespace
}  // namespace keelkv::server
