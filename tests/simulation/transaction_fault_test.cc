// Requests with keys on several shards are strictly serializable, and leave no lock or decision.
#include <gtest/gtest.h>

#include "simulation/endpoint_scenarios.h"

namespace keelkv::simulation {
namespace {

using enum Access;

template <auto kRun, Access kAccess = kDirect, DoubleFault kDoubleFault = DoubleFault::kNone>
constexpr auto run_transactions =
    run_scenario<kRun, kAccess, Workload::kTransactions, kDoubleFault>;

TEST(TransactionFaults, RandomFaults) {
  expect_seeds_pass({.first = 0, .count = 3}, run_transactions<run_random_faults>);
}

TEST(TransactionFaults, RandomFaultsBehindRouters) {
  expect_seeds_pass({.first = 0, .count = 3}, run_transactions<run_random_faults, kRouted>);
}

TEST(TransactionFaults, InterruptedStreams) {
  expect_seeds_pass({.first = 0, .count = 2}, run_transactions<run_interrupted_streams>);
}

TEST(TransactionFaults, InterruptedStreamsBehindRouters) {
  expect_seeds_pass({.first = 0, .count = 2}, run_transactions<run_interrupted_streams, kRouted>);
}

TEST(TransactionFaults, FailuresOfOtherNodesAndMovesCauseNoError) {
  expect_seeds_pass({.first = 0, .count = 2}, run_transactions<run_failures_of_other_nodes>);
}

TEST(TransactionFaults, FailureOfARoutersEndpointCausesNoError) {
  expect_seeds_pass({.first = 0, .count = 2}, run_transactions<run_failures_behind_routers>);
}

TEST(TransactionFaults, LostRecordsCommitNothing) {
  expect_seeds_pass({.first = 0, .count = 2}, run_transactions<run_lost_offers>);
}

TEST(TransactionFaults, ForcedRecoveryLeavesNoLock) {
  expect_seeds_pass({.first = 0, .count = 2},
                    run_transactions<run_random_faults, kDirect, DoubleFault::kTwoWipedDisks>);
}

template <ExtraFault kExtraFault>
RunResult run_extra_faults(std::uint64_t seed) {
  if (kExtraFault == ExtraFault::kShortages)
    InjectionScope::get_current().enable_bug("reserve_every_result");
  return run_random_faults(seed, {.access = seed % 3 == 0 ? kRouted : kDirect,
                                  .workload = Workload::kTransactions,
                                  .extra_fault = kExtraFault});
}

TEST(TransactionFaults, ShortageOnAnyShardChangesNothing) {
  expect_seeds_pass({.first = 1, .count = 2}, run_extra_faults<ExtraFault::kShortages>);
}

TEST(TransactionFaults, SafetyNeedsNoClock) {
  expect_seeds_pass({.first = 1, .count = 2}, run_extra_faults<ExtraFault::kClocks>);
}

constexpr DeliberateBug kBugs[] = {
    {"bug_abort_after_execute_timeout", run_transactions<run_interrupted_streams>},
    {"bug_commit_without_causes", run_transactions<run_random_faults>},
    {"bug_execute_below_floor", run_transactions<run_interrupted_streams, kRouted>},
    {"bug_forget_before_release", run_transactions<run_interrupted_streams, kRouted>},
    {"bug_forget_without_causes", run_transactions<run_random_faults>},
    {"bug_freeze_locked_slot", run_transactions<run_interrupted_streams>},
    {"bug_ignore_overwritten_changes", run_transactions<run_interrupted_streams>},
    {"bug_ignore_watch_of_part", run_transactions<run_interrupted_streams>},
    {"bug_lose_locks_in_snapshot", run_transactions<run_random_faults>},
    {"bug_never_deliver_old_decision", run_transactions<run_interrupted_streams>},
    {"bug_never_resolve_lock", run_transactions<run_interrupted_streams>},
    {"bug_omit_decision", run_transactions<run_interrupted_streams>},
    {"bug_overtake_transaction", run_transactions<run_interrupted_streams>},
    {"bug_read_locked_key", run_transactions<run_failures_behind_routers>},
    {"bug_read_version_before_release", run_transactions<run_interrupted_streams>},
    {"bug_release_without_cause", run_transactions<run_random_faults>},
    {"bug_repeat_slow_request_at_lock", run_transactions<run_random_faults>},
    {"bug_resolve_without_floor", run_transactions<run_interrupted_streams, kRouted>},
    {"bug_skip_read_validation", run_transactions<run_interrupted_streams>},
    {"bug_skip_receipt_search", run_transactions<run_failures_behind_routers>},
    {"bug_skip_shared_lock", run_transactions<run_interrupted_streams>},
    {"bug_skip_validation", run_transactions<run_interrupted_streams>},
    {"bug_write_key_with_shared_lock", run_transactions<run_interrupted_streams>},
};

class TransactionBugs : public testing::TestWithParam<DeliberateBug> {};

TEST_P(TransactionBugs, IsFound) { expect_bug_is_found(GetParam().name, 1000, GetParam().run); }

INSTANTIATE_TEST_SUITE_P(Deliberate, TransactionBugs, testing::ValuesIn(kBugs),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace keelkv::simulation
