#include <gtest/gtest.h>

#include "server/snapshot/snapshot_agent.h"

namespace keelkv::server {
namespace {

double compute_urgency(const log::SessionStatus& status, Lsn commit_lsn, std::uint64_t data_bytes) {
  return compute_snapshot_urgency({}, status, commit_lsn, data_bytes);
}

TEST(SnapshotScheduleTest, LogMustExceedMinimumAndSizeOfData) {
  EXPECT_LT(compute_urgency({.log_bytes_after_snapshot = 63 * kMiB}, 1000, kMiB), 1);
  EXPECT_GT(compute_urgency({.log_bytes_after_snapshot = 65 * kMiB}, 1000, kMiB), 1);
  EXPECT_LT(compute_urgency({.log_bytes_after_snapshot = 9 * kGiB}, 1000, 10 * kGiB), 1);
  EXPECT_GT(compute_urgency({.log_bytes_after_snapshot = 11 * kGiB}, 1000, 10 * kGiB), 1);
}

TEST(SnapshotScheduleTest, ManySmallRecordsNeedSnapshot) {
  EXPECT_GT(compute_urgency({.log_bytes_after_snapshot = 2 * kGiB}, 101'000'000, 31 * kGiB), 1);
}

TEST(SnapshotScheduleTest, MemberThatHasNotTrimmedCausesNoFurtherSnapshot) {
  const log::SessionStatus status{.snapshot = {.epoch = 1, .lsn = 1000},
                                  .log_bytes = kGiB,
                                  .log_bytes_after_snapshot = 10 * kMiB};
  EXPECT_EQ(compute_urgency(status, 1000, kMiB), 0);
  EXPECT_LT(compute_urgency(status, 1010, kMiB), 1);
}

TEST(SnapshotScheduleTest, OneServingReplicaTakesSnapshotsOrElseThePrimary) {
  control::ShardRoute route{.copies = {{.node_name = "a", .is_serving = true},
                                       {.node_name = "b", .is_serving = true},
                                       {.node_name = "c", .is_serving = true}}};
  const auto list_takers = [&route] {
    std::string names;
    for (const control::CopyAddress& copy : route.copies) {
      if (is_snapshot_taker(route, copy.node_name)) names += copy.node_name;
    }
    return names;
  };
  EXPECT_EQ(list_takers(), "b");
  route.copies[1].is_serving = false;
  EXPECT_EQ(list_takers(), "c");
  route.copies[2].is_serving = false;
  EXPECT_EQ(list_takers(), "a");
}

}  // namespace
}  // namespace keelkv::server
