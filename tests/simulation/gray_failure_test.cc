// This file tests machines that are slow and have not failed. The lease threads measure the
// simulated network, and the production monitor and planner act on their measurements.
#include <gmock/gmock.h>

#include "control/accepted_delays.h"
#include "control/handover_backoff.h"
#include "control/planning/planner.h"
#include "control/slow_copy_monitor.h"
#include "control/status_exchange.h"
#include "simulation/cluster_maps.h"
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

using control::SlowCopyMonitor;

class GrayFailure : public LogScenario {
 protected:
  void SetUp() override {
    start({.min_lease_duration = config::LogSettings().min_lease_duration},
          {.mean_write_interval = 20ms});
    for (const auto& node : cluster_->get_data_nodes()) {
      node->get_lease_table().set_probed_nodes(node->log_nodes);
    }
    run_controller();
    run_for(3s);
  }

  void TearDown() override {
    heal_nodes();
    LogScenario::TearDown();
  }

  void impair_node(const std::string& name, Network::NodeImpairment impairment) {
    cluster_->get_network().node_impairments[name] = impairment;
  }

  // Throttles `node` as a CPU quota of half a core does.
  template <typename Node>
  void starve_node(Node& node) {
    node.pause_for(50ms);
    cluster_->get_scheduler().schedule(100ms, [this, &node, heal_count = heal_count_] {
      if (heal_count == heal_count_) starve_node(node);
    });
  }

  // Stops `node` for 20 to 40 ms at random times, as the other guests of a hypervisor do.
  void add_noise(SimulatedDataNode& node) {
    Scheduler& scheduler = cluster_->get_scheduler();
    if (scheduler.draw_chance(0.08)) node.pause_for(scheduler.draw_duration(20ms, 40ms));
    scheduler.schedule(100ms, [this, &node, heal_count = heal_count_] {
      if (heal_count == heal_count_) add_noise(node);
    });
  }

  // Lets the monitors learn the noise, and any handover at its onset be reversed.
  void start_noise_on_all_nodes() {
    for (const auto& node : cluster_->get_data_nodes()) add_noise(*node);
    run_for(60s);
    handover_epochs_.clear();
  }

  // Delays whichever node leads, as appends that saturate its link do.
  void saturate_link_of_leader() {
    if (const SimulatedDataNode* leader = cluster_->find_leader(kShardId)) {
      cluster_->get_network().node_impairments = {{leader->get_name(), {.delay = 12ms}}};
    }
    cluster_->get_scheduler().schedule(50ms, [this, heal_count = heal_count_] {
      if (heal_count == heal_count_) saturate_link_of_leader();
    });
  }

  // Does what `keelkv cluster failover --to` does.
  void fail_over_to(const std::string& node) {
    map_.shards.at(kShardId).preferred_node = node;
    control::MapEditor editor(map_);
    control::record_accepted_delay(editor, view_, map_.shards.at(kShardId));
    map_ = editor.get_map();
    hand_over(*cluster_->find_leader(kShardId), node);
    run_for(500ms);
    ASSERT_EQ(get_leader_name(), node);
    handover_epochs_.clear();
  }

  void restart_monitor() { monitor_ = {}; }

  // Starves each data node in turn for 3 s.
  void run_bursts(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (const auto& node : cluster_->get_data_nodes()) {
        starve_node(*node);
        run_for(3s);
        heal_nodes();
        run_for(30s);
      }
    }
  }

  void heal_nodes() {
    cluster_->get_network().node_impairments.clear();
    ++heal_count_;
  }

  void expect_handover_until_healed() {
    run_for(3s);
    EXPECT_THAT(get_leader_name(), testing::AnyOf("data-b1", "data-c1"));
    run_for(3 * SlowCopyMonitor::kMinRecoveryDuration);
    heal_nodes();
    run_for(SlowCopyMonitor::kMinRecoveryDuration);
    EXPECT_EQ(handover_epochs_.size(), 1);
    run_for(3s);
    EXPECT_EQ(get_leader_name(), "data-a1");
    EXPECT_EQ(handover_epochs_.size(), 2);
  }

  void expect_no_handover() {
    run_for(20s);
    heal_nodes();
    run_for(5s);
    EXPECT_EQ(handover_epochs_.size(), 0);
    EXPECT_EQ(get_leader_name(), "data-a1");
  }

  std::set<Epoch> handover_epochs_;

 private:
  static void hand_over(SimulatedDataNode& leader, const std::string& successor) {
    leader.get_worker().run([&leader, successor] {
      leader.get_application().get_session(kShardId).release_leadership(successor);
    });
  }

  // Plans with the status of the previous tick, which is the most that a real status is delayed.
  void run_controller() {
    const MonotonicTime now(cluster_->get_scheduler().get_time());
    monitor_.update_view(map_, view_, now);
    for (const auto& command : control::plan_copy_commands(map_, {view_, settings_, now})) {
      SimulatedDataNode& leader = *cluster_->find_leader(kShardId);
      const auto& handover = std::get<control::HandOver>(command.operation);
      if (handover.epoch != get_session(leader.get_index()).get_epoch()) continue;
      if (!backoff_.try_start_handover(kShardId, handover.successor_node, now)) continue;
      handover_epochs_.insert(handover.epoch);
      hand_over(leader, handover.successor_node);
    }
    for (const auto& node : cluster_->get_data_nodes()) {
      const log::LogSession& session = get_session(node->get_index());
      control::NodeView& view = view_.nodes[node->get_name()];
      view.is_reachable = true;
      view.path_delays = node->get_lease_table().list_path_delays();
      view.copies[kShardId] = {
          .role = session.is_leader() ? control::CopyRole::kPrimary : control::CopyRole::kReplica,
          .epoch = session.get_epoch(),
          .log_members = session.get_status().members,
          .owned_slots = map_.shards.begin()->second.slots};
    }
    cluster_->get_scheduler().schedule(control::StatusExchange::kTickInterval,
                                       [this] { run_controller(); });
  }

  control::ClusterMap map_ = make_cluster_map(1, 1);
  const config::ControllerSettings settings_;
  control::ClusterView view_;
  SlowCopyMonitor monitor_;
  control::HandoverBackoff backoff_;
  int heal_count_ = 0;
};

TEST_F(GrayFailure, PrimaryWithDelayHandsOver) {
  impair_node("data-a1", {.delay = 40ms});
  expect_handover_until_healed();
}

TEST_F(GrayFailure, PrimaryWithPacketLossHandsOver) {
  impair_node("data-a1", {.packet_loss_probability = 0.05});
  expect_handover_until_healed();
}

TEST_F(GrayFailure, PrimaryWithStarvedCpuHandsOver) {
  starve_node(get_data_node(kSiteA));
  expect_handover_until_healed();
}

TEST_F(GrayFailure, PrimaryWithSlowConfirmerHandsOver) {
  starve_node(get_log_node(kSiteA));
  expect_handover_until_healed();
}

TEST_F(GrayFailure, SlowReplicaIsNoSuccessor) {
  impair_node("data-a1", {.delay = 20ms});
  impair_node("data-b1", {.delay = 20ms});
  run_for(3s);
  EXPECT_EQ(get_leader_name(), "data-c1");
}

TEST_F(GrayFailure, SlowNodesInOtherSiteMoveNothing) {
  impair_node("data-b1", {.delay = 40ms});
  impair_node("log-b1", {.delay = 40ms});
  expect_no_handover();
}

TEST_F(GrayFailure, OverloadOfAllNodesMovesNothing) {
  for (const auto& node : cluster_->get_data_nodes()) starve_node(*node);
  expect_no_handover();
}

// The load would follow the primary to its successor.
TEST_F(GrayFailure, SaturatedWorkerMovesNothing) {
  for (int iteration = 0; iteration < 100; ++iteration) {
    get_data_node(kSiteA).stall_worker_for(99ms);
    run_for(100ms);
  }
  expect_no_handover();
}

TEST_F(GrayFailure, BriefDelayAndStoppedConfirmerMoveNothing) {
  impair_node("data-a1", {.delay = 40ms});
  run_for(700ms);
  heal_nodes();
  run_for(3s);
  get_log_node(kSiteA).pause_for(5s);
  expect_no_handover();
}

TEST_F(GrayFailure, NoiseOnAllNodesMovesNothing) {
  start_noise_on_all_nodes();
  run_for(20min);
  EXPECT_EQ(handover_epochs_.size(), 0);
}

TEST_F(GrayFailure, NoiseMovesPrimariesIfTheUsualDelayIsIgnored) {
  scope_.enable_bug("bug_ignore_usual_delay");
  start_noise_on_all_nodes();
  run_for(20min);
  EXPECT_GE(handover_epochs_.size(), 4);
}

TEST_F(GrayFailure, PrimaryWithDelayHandsOverDespiteNoise) {
  start_noise_on_all_nodes();
  impair_node("data-a1", {.delay = 40ms});
  run_for(3s);
  EXPECT_EQ(handover_epochs_.size(), 1);
}

TEST_F(GrayFailure, PrimaryWithStarvedCpuHandsOverDespiteNoise) {
  start_noise_on_all_nodes();
  starve_node(get_data_node(kSiteA));
  run_for(3s);
  EXPECT_EQ(handover_epochs_.size(), 1);
}

TEST_F(GrayFailure, RelapsesLengthenRecovery) {
  for (int cycle = 0; cycle < 6; ++cycle) {
    impair_node("data-a1", {.delay = 40ms});
    run_for(4s);
    heal_nodes();
    run_for(15s);
  }
  EXPECT_EQ(handover_epochs_.size(), 3);
}

TEST_F(GrayFailure, DelayThatFollowsThePrimaryCausesOneHandoverAndItsReversal) {
  saturate_link_of_leader();
  run_for(3min);
  EXPECT_EQ(handover_epochs_.size(), 2);
  EXPECT_EQ(get_leader_name(), "data-a1");

  heal_nodes();
  impair_node("data-a1", {.delay = 40ms});
  run_for(3s);
  EXPECT_EQ(handover_epochs_.size(), 3);
}

TEST_F(GrayFailure, BurstsOnSeveralNodesStopCausingHandovers) {
  run_bursts(3);
  EXPECT_EQ(handover_epochs_.size(), 2);

  starve_node(get_data_node(kSiteA));
  run_for(13s);
  EXPECT_EQ(handover_epochs_.size(), 3);
}

TEST_F(GrayFailure, PrimaryWithDelayHandsOverDespiteBursts) {
  run_bursts(1);
  impair_node("data-a1", {.delay = 12ms});
  run_for(3s);
  EXPECT_EQ(handover_epochs_.size(), 3);
}

TEST_F(GrayFailure, SlowNodeThatTheOperatorChoseKeepsTheShardUntilItWorsens) {
  impair_node("data-b1", {.delay = 12ms});
  run_for(3s);
  fail_over_to("data-b1");
  run_for(150s);
  EXPECT_EQ(handover_epochs_.size(), 0);

  impair_node("data-b1", {.delay = 40ms});
  run_for(3s);
  EXPECT_EQ(get_leader_name(), "data-c1");
}

TEST_F(GrayFailure, OperatorsChoiceOutlastsARestartOfTheController) {
  impair_node("data-b1", {.delay = 12ms});
  run_for(3s);
  fail_over_to("data-b1");
  restart_monitor();
  run_for(150s);
  EXPECT_EQ(handover_epochs_.size(), 0);
}

TEST_F(GrayFailure, OperatorCanReverseAHandover) {
  impair_node("data-a1", {.delay = 12ms});
  run_for(5s);
  fail_over_to("data-a1");
  expect_no_handover();
}

TEST_F(GrayFailure, RecoveringCopyReplacesASlowPrimary) {
  impair_node("data-b1", {.delay = 20ms});
  impair_node("data-c1", {.delay = 20ms});
  run_for(5s);
  heal_nodes();
  impair_node("data-a1", {.delay = 40ms});
  run_for(3s);
  EXPECT_EQ(handover_epochs_.size(), 1);
}

}  // namespace
}  // namespace keelkv::simulation
