// This file tests the controller, users and settings under random faults. scripts/simulate runs
// many more seeds.
#include <gtest/gtest.h>

#include "simulation/control_application.h"
#include "simulation/runner.h"

namespace keelkv::simulation {
namespace {

RunResult run_control_application(std::uint64_t seed) {
  return run_with_faults(seed, make_control_application);
}

TEST(ControlFaults, ChangesAndAuthorizationMatchTheModel) {
  expect_seeds_pass({.first = 0, .count = 100}, run_control_application);
}

TEST(ControlFaults, SameSeedGivesSameRun) {
  const InjectionScope scope;
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    EXPECT_EQ(run_control_application(seed).event_count, run_control_application(seed).event_count);
  }
}

class ControlBugs : public testing::TestWithParam<const char*> {};

TEST_P(ControlBugs, IsFoundByTheModel) {
  expect_bug_is_found(GetParam(), 2000, run_control_application);
}

INSTANTIATE_TEST_SUITE_P(
    Deliberate, ControlBugs,
    testing::Values("bug_answer_request_without_commit", "bug_skip_authorization_on_controller",
                    "bug_resend_uncertain_request", "bug_acknowledge_edit_on_minority",
                    "bug_read_log_end_from_one_member", "bug_confirm_before_applying",
                    "bug_count_restarted_data_node", "bug_skip_user_lease", "bug_ignore_user_id",
                    "bug_authenticate_unconfirmed_user", "bug_acknowledge_edit_within_user_lease"),
    [](const auto& test) { return test.param; });

}  // namespace
}  // namespace keelkv::simulation
