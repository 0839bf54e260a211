// Both endpoints and their clients under faults.
#include <gtest/gtest.h>

#include "simulation/endpoint_scenarios.h"

namespace keelkv::simulation {
namespace {

using enum Access;
using enum Workload;

TEST(EndpointFaults, RequestsExecuteOnceAndInOrder) {
  expect_seeds_pass({.first = 0, .count = 4}, run_scenario<run_random_faults, kDirect, kCounters>);
}

TEST(EndpointFaults, KeysOfOneSlotAreLinearizable) {
  expect_seeds_pass({.first = 0, .count = 2}, run_scenario<run_random_faults, kDirect, kSlot>);
}

TEST(EndpointFaults, FailuresOfOtherNodesAndMovesCauseNoError) {
  expect_seeds_pass({.first = 0, .count = 3}, run_scenario<run_failures_of_other_nodes>);
}

TEST(EndpointFaults, InterruptedRequestsAreResentExactlyOnce) {
  expect_seeds_pass({.first = 0, .count = 3}, run_scenario<run_interrupted_streams, kDirect>);
}

TEST(EndpointFaults, RepliesOfLostRecordsAreWithheld) {
  expect_seeds_pass({.first = 0, .count = 2}, run_scenario<run_lost_offers>);
}

TEST(RouterFaults, RequestsExecuteOnceAndInOrder) {
  expect_seeds_pass({.first = 0, .count = 4}, run_scenario<run_random_faults, kRouted, kCounters>);
}

TEST(RouterFaults, KeysOfOneSlotAreLinearizable) {
  expect_seeds_pass({.first = 0, .count = 2}, run_scenario<run_random_faults, kRouted, kSlot>);
}

TEST(RouterFaults, CopiesHaveEqualOutcomesAfterAForcedRecovery) {
  expect_seeds_pass(
      {.first = 0, .count = 2},
      run_scenario<run_random_faults, kRouted, kCounters, DoubleFault::kTwoWipedDisks>);
}

TEST(RouterFaults, FailureOfTheEndpointCausesNoError) {
  expect_seeds_pass({.first = 0, .count = 3}, run_scenario<run_failures_behind_routers>);
}

TEST(RouterFaults, ScriptsWithUndeclaredKeysKeepTheirOrder) {
  expect_seeds_pass({.first = 0, .count = 3},
                    run_scenario<run_failures_behind_routers, kRouted, kUndeclaredKeys>);
}

TEST(RouterFaults, InterruptedRequestsAreResentExactlyOnce) {
  expect_seeds_pass({.first = 0, .count = 3}, run_scenario<run_interrupted_streams, kRouted>);
}

constexpr auto kRunWithFullTables =
    run_scenario<run_failures_behind_routers, kRouted, kCounters, DoubleFault::kNone,
                 ExtraFault::kFullOutcomeTables>;

TEST(RouterFaults, FullOutcomeTableCausesOnlyRefusals) {
  expect_seeds_pass({.first = 0, .count = 3}, kRunWithFullTables);
}

constexpr DeliberateBug kBugs[] = {
    {"bug_expire_connected_origin", kRunWithFullTables},
    {"bug_skip_abridged_receipt", run_scenario<run_interrupted_streams, kDirect>},
    {"bug_accept_older_path", run_scenario<run_interrupted_streams, kRouted>},
    {"bug_ignore_stored_replies", run_scenario<run_interrupted_streams, kDirect>},
    {"bug_expire_without_horizon", run_scenario<run_interrupted_streams, kDirect>},
    {"bug_move_without_receipts", run_scenario<run_interrupted_streams, kRouted>},
    {"bug_move_without_horizon", run_scenario<run_interrupted_streams, kRouted>},
    {"bug_ignore_total_order", run_scenario<run_interrupted_streams, kDirect>},
    {"bug_overtake_shared_reply", run_scenario<run_interrupted_streams, kDirect>},
    {"bug_send_behind_unstored_reply", run_scenario<run_failures_behind_routers>},
    {"bug_router_keeps_generation", run_scenario<run_interrupted_streams, kRouted>},
    {"bug_router_acknowledges_pending_request", run_scenario<run_interrupted_streams, kRouted>},
    {"bug_carry_no_reply", run_scenario<run_failures_behind_routers>},
    {"bug_carry_only_own_slot",
     run_scenario<run_failures_behind_routers, kRouted, kUndeclaredKeys>},
    {"bug_relay_early_reply_at_once", run_scenario<run_lost_offers>},
    {"bug_forget_lost_endpoint_watch", run_scenario<run_random_faults, kDirect, kSlot>},
};

class EndpointBugs : public testing::TestWithParam<DeliberateBug> {};

TEST_P(EndpointBugs, IsFound) { expect_bug_is_found(GetParam().name, 1000, GetParam().run); }

INSTANTIATE_TEST_SUITE_P(Deliberate, EndpointBugs, testing::ValuesIn(kBugs),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::simulation
