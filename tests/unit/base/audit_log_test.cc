#include "base/audit_log.h"

#include <gtest/gtest.h>

namespace keelkv {
namespace {

void admit_burst(AuditRateLimiter& limiter, MonotonicTime now) {
  for (int index = 0; index < AuditRateLimiter::kMaxBurstCount; ++index)
    ASSERT_TRUE(limiter.admit_line(now));
}

TEST(AuditRateLimiterTest, ReportsOmittedLinesWithTheNextAdmittedOne) {
  AuditRateLimiter limiter;
  const MonotonicTime start_time(1h);
  admit_burst(limiter, start_time);
  EXPECT_EQ(limiter.admit_line(start_time), std::nullopt);
  EXPECT_EQ(limiter.admit_line(start_time + 999ms), std::nullopt);
  EXPECT_EQ(limiter.admit_line(start_time + 1s), 2U);
  EXPECT_EQ(limiter.admit_line(start_time + 2s), 0U);
}

TEST(AuditRateLimiterTest, IdleTimeRefillsOnlyOneBurst) {
  AuditRateLimiter limiter;
  admit_burst(limiter, MonotonicTime(1h));
  admit_burst(limiter, MonotonicTime(100h));
  EXPECT_EQ(limiter.admit_line(MonotonicTime(100h)), std::nullopt);
}

}  // namespace
}  // namespace keelkv
