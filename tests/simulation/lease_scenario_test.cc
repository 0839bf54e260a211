// Leases, confirmed reads and revocation under chosen faults. Time is simulated, so the bounds on
// durations are exact.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/lease_faults.h"
#include "simulation/record_application.h"
#include "simulation/runner.h"

namespace keelkv::simulation {
namespace {

using testing::HasSubstr;

constexpr ShardId kShardId = 0;
constexpr std::string_view kStaleRead = "answered a read from a stale state";

// Represents one shard under load, with its primary in site a.
struct LoadedCluster {
  explicit LoadedCluster(const ClusterOptions& options = {}, std::string enabled_bug = {})
      : scope(std::move(enabled_bug)), cluster(0, options) {
    cluster.start(application);
    run_for(2s);
    EXPECT_EQ(cluster.find_leader(kShardId), &primary);
    history.longest_write_outage = history.longest_read_latency = {};
  }
  ~LoadedCluster() { cluster.stop(); }

  void run_for(Duration duration) { cluster.get_scheduler().run_until(duration); }

  std::string find_violation() {
    check_recovery(cluster);
    return cluster.get_scheduler().get_violation();
  }

  InjectionScope scope;
  Cluster cluster;
  RecordApplication application{cluster, {.mean_write_interval = 1ms}};
  LeaseFaults faults{cluster};
  ShardHistory& history = application.get_history(kShardId);
  SimulatedDataNode& primary = cluster.get_data_node(0);
  SimulatedLogNode& confirmer = cluster.get_log_node(0);
};

void suspend_primary(LoadedCluster& run) { run.faults.suspend_primary(run.primary, 1s); }

void suspend_hypervisor(LoadedCluster& run) {
  suspend_primary(run);
  run.confirmer.pause_for(1s);
  run.confirmer.get_clock().stop_for(1s);
}

// The members restart with a far shorter lease than the one on which the primary relies.
void lower_lease_duration(LoadedCluster& run) {
  run.cluster.set_site_isolated("a", true);
  for (const std::size_t index : {1, 2}) {
    SimulatedLogNode& node = run.cluster.get_log_node(index);
    node.kill();
    node.set_lease_duration(100ms);
    node.start();
  }
  run.run_for(4s);
  run.cluster.set_site_isolated("a", false);
}

void stop_primary_clock(LoadedCluster& run) {
  run.faults.stop_clock(run.primary.get_machine_id(), run.primary, 1s);
}

void stop_confirmer_clock(LoadedCluster& run) {
  run.faults.stop_clock(run.confirmer.get_machine_id(), run.primary, 1s);
}

void expire_lease_early(LoadedCluster& run) {
  run.faults.expire_lease_early(run.primary, run.cluster.get_log_node(1),
                                run.cluster.get_log_node(2));
}

void reset_confirmer_connection(LoadedCluster& run) {
  run.faults.reset_confirmer_connection(run.primary);
}

void isolate_after_reconnection(LoadedCluster& run) {
  run.faults.isolate_after_reconnection(run.primary);
}

struct SafetyRule {
  std::string bug;  // Removes the rule.
  void (*inject_fault)(LoadedCluster&) = nullptr;
  ClusterOptions options;
};

std::string replace_primary(const SafetyRule& rule, const std::string& enabled_bug) {
  LoadedCluster run(rule.options, enabled_bug);
  rule.inject_fault(run);
  run.run_for(2s);
  EXPECT_GT(run.history.leader_names.size(), 1);
  return run.find_violation();
}

class LeaseRule : public testing::TestWithParam<SafetyRule> {};

TEST_P(LeaseRule, PreventsStaleRead) {
  EXPECT_EQ(replace_primary(GetParam(), {}), "");
  EXPECT_THAT(replace_primary(GetParam(), GetParam().bug), HasSubstr(kStaleRead));
}

INSTANTIATE_TEST_SUITE_P(
    , LeaseRule,
    testing::Values(
        SafetyRule{"bug_trust_primary_clock", suspend_primary},
        SafetyRule{"bug_trust_confirmer_clock", stop_confirmer_clock},
        SafetyRule{"bug_confirm_before_arrival", suspend_primary},
        SafetyRule{"bug_confirm_on_own_machine", suspend_primary, {.shared_machine_sites = {"a"}}},
        SafetyRule{"bug_trust_boot_id", suspend_hypervisor, {.has_explicit_machines = false}},
        SafetyRule{
            "bug_forget_longer_lease", lower_lease_duration, {.client = {.lease_duration = 2s}}},
        SafetyRule{"bug_trust_grantor_clock", expire_lease_early},
        SafetyRule{"bug_time_lapse_on_grantor_machine",
                   expire_lease_early,
                   {.shared_machine_sites = {"b"}}},
        SafetyRule{"bug_confirm_after_revocation", reset_confirmer_connection},
        SafetyRule{"bug_revoke_any_confirmer", isolate_after_reconnection}),
    [](const auto& test) { return test.param.bug; });

TEST(ReadModes, OnlyLeaseReadsAreStaleWithOneFaultyClock) {
  for (const auto inject_fault : {suspend_primary, stop_primary_clock}) {
    const auto run_with_mode = [inject_fault](ReadMode mode) {
      return replace_primary({{}, inject_fault, {.client = {.read_mode = mode}}}, {});
    };
    EXPECT_THAT(run_with_mode(ReadMode::kLease), HasSubstr(kStaleRead));
    EXPECT_EQ(run_with_mode(ReadMode::kConfirmed), "");
    EXPECT_EQ(run_with_mode(ReadMode::kQuorum), "");
  }
}

TEST(ConfirmedReads, StayInsideTheSite) {
  LoadedCluster run;
  const log::LogServiceCounters& counters =
      run.cluster.get_log_node(1).get_service()->get_counters();
  const std::uint64_t request_count = counters.quorum_round_count + counters.confirmation_count;
  run.application.set_workload_running(false);
  run.run_for(2s);
  run.application.set_workload_running(true);
  run.run_for(2s);
  EXPECT_EQ(counters.quorum_round_count + counters.confirmation_count, request_count);
  EXPECT_GT(run.history.longest_read_latency, 0ms);
  EXPECT_LT(run.history.longest_read_latency, 600us);
}

TEST(ConfirmedReads, UseQuorumRoundsWhileConfirmerIsPausedOrStopped) {
  LoadedCluster run;
  run.confirmer.pause_for(3s);
  run.run_for(4s);
  run.confirmer.kill();
  run.run_for(1s);
  run.confirmer.start();
  run.run_for(1s);
  EXPECT_LT(run.history.longest_read_latency, 6ms);
  run.history.longest_read_latency = {};
  run.run_for(1s);
  EXPECT_LT(run.history.longest_read_latency, 600us);
  EXPECT_EQ(run.history.leader_names.size(), 1);
  EXPECT_EQ(run.find_violation(), "");
}

TEST(Revocation, CrashCostsOneElection) {
  for (const ClusterOptions& options :
       {ClusterOptions{}, ClusterOptions{.shared_machine_sites = {"a", "b", "c"}},
        ClusterOptions{.client = {.read_mode = ReadMode::kQuorum}}}) {
    LoadedCluster run(options);
    run.primary.kill();
    run.run_for(1s);
    EXPECT_LT(to_milliseconds(run.history.longest_write_outage), 30);
    EXPECT_EQ(run.find_violation(), "");
  }
}

TEST(Revocation, CandidateDoesNotWaitForCommitThatOnlyConfirmerHasLearned) {
  LoadedCluster run;
  for (const char* name : {"log-b1", "log-c1"}) run.cluster.get_network().cut_path("data-a1", name);
  run.run_for(5ms);
  run.primary.kill();
  run.run_for(1s);
  EXPECT_LT(to_milliseconds(run.history.longest_write_outage), 35);
  EXPECT_EQ(run.find_violation(), "");
}

TEST(Revocation, DoesNotApplyToLeaseReads) {
  LoadedCluster run({.client = {.read_mode = ReadMode::kLease}});
  run.primary.kill();
  run.run_for(1s);
  EXPECT_GT(to_milliseconds(run.history.longest_write_outage), 250);
  EXPECT_EQ(run.find_violation(), "");
}

TEST(Revocation, PrimaryThatIsRunningKeepsItsLeaseAfterReset) {
  LoadedCluster run;
  run.primary.reset_local_connections();
  run.run_for(1s);
  EXPECT_EQ(run.primary.get_application().get_session(kShardId).get_epoch(), 1);
  EXPECT_EQ(run.find_violation(), "");
}

TEST(PromiseLeases, OfCopyThatWaitsForNonMembersDoNotStarveForcedRecovery) {
  LoadedCluster run({.log_nodes_per_site = 2});
  for (const auto& node : run.cluster.get_log_nodes()) node->lose_power();
  run.confirmer.wipe_disk();
  for (std::size_t index = 0; index < log::kMemberCount; ++index) {
    run.cluster.get_log_node(index).start();
    run.cluster.get_data_node(index).kill();
    run.cluster.get_data_node(index).start(run.application);
  }
  run.run_for(100ms);
  run.cluster.get_data_node(2).get_application().get_session(kShardId).force_recover({});
  run.run_for(2s);
  EXPECT_EQ(run.cluster.find_leader(kShardId), &run.cluster.get_data_node(2));
  for (const auto& node : run.cluster.get_log_nodes()) node->start();
  EXPECT_EQ(run.find_violation(), "");
}

TEST(LeaseLapse, TimingOnAnotherMemberAddsLittleToFailover) {
  LoadedCluster run({.shared_machine_sites = {"a", "b", "c"}});
  run.cluster.set_site_isolated("a", true);
  run.run_for(1s);
  run.cluster.set_site_isolated("a", false);
  EXPECT_GT(run.scope.get_counts().at("log_lapse_timed_by_other_member"), 0);
  EXPECT_LT(to_milliseconds(run.history.longest_write_outage), 340);
  EXPECT_EQ(run.find_violation(), "");
}

}  // namespace
}  // namespace keelkv::simulation
