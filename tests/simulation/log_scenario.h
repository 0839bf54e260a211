// This file provides fixtures for chosen fault sequences.
#pragma once

#include <gtest/gtest.h>

#include "simulation/record_application.h"
#include "simulation/runner.h"

namespace keelkv::simulation {

inline constexpr ShardId kShardId = 0;
inline constexpr std::size_t kSiteA = 0;
inline constexpr std::size_t kSiteB = 1;
inline constexpr std::size_t kSiteC = 2;

// Starts with the primary of shard 0 in site a.
class LogScenario : public testing::Test {
 protected:
  void start(ClusterOptions options = {}, RecordWorkload workload = {.mean_write_interval = 1ms}) {
    options.has_witnesses = has_witnesses_;
    cluster_.emplace(0, options);
    application_.emplace(*cluster_, workload);
    cluster_->start(*application_);
    run_for(3s);
    ASSERT_EQ(get_leader_name(), "data-a1");
    get_history().longest_write_outage = {};
  }

  void TearDown() override {
    if (!cluster_) return;
    check_recovery(*cluster_);
    const std::string& violation = cluster_->get_scheduler().get_violation();
    EXPECT_EQ(!violation.empty(), expects_violation_) << violation;
    cluster_->stop();
  }

  void run_for(Duration duration) { cluster_->get_scheduler().run_until(duration); }
  SimulatedLogNode& get_log_node(std::size_t index) { return cluster_->get_log_node(index); }
  SimulatedDataNode& get_data_node(std::size_t index) { return cluster_->get_data_node(index); }
  ShardHistory& get_history() { return application_->get_history(kShardId); }
  double get_outage_milliseconds() { return to_milliseconds(get_history().longest_write_outage); }

  log::LogSession& get_session(std::size_t index) {
    return get_data_node(index).get_application().get_session(kShardId);
  }

  std::string get_leader_name() {
    const SimulatedDataNode* leader = cluster_->find_leader(kShardId);
    return leader == nullptr ? "" : leader->get_name();
  }

  bool commits_within(Duration duration) {
    const Duration start_time = cluster_->get_scheduler().get_time();
    return cluster_->get_scheduler().run_until(
        duration, [&] { return get_history().last_acknowledgement_time > start_time + 10ms; });
  }

  void restart_data_nodes() {
    for (const auto& node : cluster_->get_data_nodes()) {
      node->kill();
      node->start(*application_);
    }
  }

  void set_paths_cut(std::string_view log_node_name, bool is_cut) {
    const auto change_path = is_cut ? &Network::cut_path : &Network::restore_path;
    for (const auto& node : cluster_->get_data_nodes()) {
      (cluster_->get_network().*change_path)(std::string(log_node_name), node->get_name());
    }
  }

  // Leaves the log on log-a1, log-b2 and log-c2, while log-a1, log-b1 and log-c1 look like its
  // members: they are rolled back, unaware of the moves, and empty or also rolled back.
  void restore_first_membership(bool wipes_third_member) {
    const log::SimulatedFileSystem old_third_disk = get_log_node(kSiteC).copy_disk();
    const log::SimulatedFileSystem old_disk = get_log_node(kSiteA).copy_disk();
    get_log_node(kSiteB).kill();
    for (const char* name : {"log-b2", "log-c2"}) {
      get_session(kSiteA).replace_member(cluster_->find_log_node(name).get_address());
      run_for(2s);
      ASSERT_TRUE(cluster_->find_log_node(name).get_service()->is_voting(kShardId));
    }
    if (wipes_third_member) {
      get_log_node(kSiteC).wipe_disk();
    } else {
      get_log_node(kSiteC).restore_disk(old_third_disk);
      get_log_node(kSiteC).lose_power();
    }
    get_log_node(kSiteA).restore_disk(old_disk);
    get_log_node(kSiteA).lose_power();
    for (const auto& node : cluster_->get_log_nodes()) node->start();
  }

  InjectionScope scope_;
  // Tests of the other defenses clear this, which stands for data nodes that lose their witnesses.
  bool has_witnesses_ = true;
  bool expects_violation_ = false;
  std::optional<Cluster> cluster_;
  std::optional<RecordApplication> application_;
};

// Runs a scenario twice: as it is, and with a deliberate bug that has to cause a violation.
class MutatedLogScenario : public LogScenario, public testing::WithParamInterface<bool> {
 public:
  static std::string get_run_name(const testing::TestParamInfo<bool>& test) {
    return test.param ? "WithBug" : "Correct";
  }

 protected:
  void start_with_bug(const std::string& bug, const ClusterOptions& options = {},
                      RecordWorkload workload = {.mean_write_interval = 1ms}) {
    if (GetParam()) scope_.enable_bug(bug);
    expects_violation_ = GetParam();
    start(options, workload);
  }

  void require(bool condition, std::string_view description) {
    if (!condition) cluster_->get_scheduler().report_violation("expected that {}", description);
  }
};

}  // namespace keelkv::simulation
