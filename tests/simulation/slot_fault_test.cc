// Random commands for several keys of a slot, under random faults and with random thresholds.
#include <gtest/gtest.h>

#include "base/threshold.h"
#include "simulation/runner.h"
#include "simulation/shard_application.h"

namespace keelkv::simulation {
namespace {

RunResult run_slot_application(std::uint64_t seed, bool has_reservations) {
  threshold_seed = seed;
  RunResult result = run_with_faults(seed, [has_reservations](Cluster& cluster) {
    auto application = std::make_unique<ShardApplication>(cluster);
    application->enable_slot_workload();
    if (has_reservations) application->enable_reservations();
    return application;
  });
  threshold_seed = 0;
  return result;
}

RunResult run_slot_workload(std::uint64_t seed) {
  return run_slot_application(seed, /*has_reservations=*/false);
}

RunResult run_reservation_workload(std::uint64_t seed) {
  InjectionScope::get_current().enable_bug("reserve_every_result");
  return run_slot_application(seed, /*has_reservations=*/true);
}

TEST(SlotFaults, KeysOfASlotAreLinearizableTogetherAndEveryRequestIsAnswered) {
  expect_seeds_pass({.first = 0, .count = 30}, run_slot_workload);
}

TEST(SlotFaults, CompressingEveryValueChangesNoReply) {
  const InjectionScope scope("store_compress_everything");
  const SeedRange range = get_seed_range({.first = 100, .count = 6});
  for (std::uint64_t seed = range.first; seed < range.first + range.count; ++seed) {
    EXPECT_EQ(run_slot_workload(seed).violation, "") << "seed " << seed;
  }
}

TEST(SlotFaults, RefusedReservationChangesNothingAndNoReservationLeaks) {
  expect_seeds_pass({.first = 1, .count = 6}, run_reservation_workload);
}

TEST(ReservationBugs, AreFound) {
  for (const char* bug : {"bug_ignore_refused_reservation", "bug_keep_closed_reservation"}) {
    expect_bug_is_found(bug, 100, run_reservation_workload);
  }
}

TEST(SlotFaults, SameSeedGivesSameRun) {
  const InjectionScope scope;
  for (std::uint64_t seed = 1; seed < 3; ++seed)
    EXPECT_EQ(run_slot_workload(seed).event_count, run_slot_workload(seed).event_count);
}

class SlotBugs : public testing::TestWithParam<const char*> {};

TEST_P(SlotBugs, IsFound) { expect_bug_is_found(GetParam(), 1000, run_slot_workload); }

INSTANTIATE_TEST_SUITE_P(Deliberate, SlotBugs,
                         testing::Values("bug_read_version_before_group", "bug_skip_merge_of_copy",
                                         "bug_keep_expired_data_in_fork"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace keelkv::simulation
