// Gateways release replies on an offer and their own member's acknowledgement.
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

RunResult run_with_early_replies(std::uint64_t seed) {
  return run_with_faults(seed, [](Cluster& cluster) {
    Scheduler& scheduler = cluster.get_scheduler();
    const RecordWorkload workload{
        .mean_write_interval = scheduler.draw_log_uniform_duration(2ms, 50ms),
        .mean_snapshot_interval = scheduler.draw_chance(0.6) ? 1500ms : 0ms,
        .uses_early_replies = true};
    return std::make_unique<RecordApplication>(cluster, workload);
  });
}

TEST(OfferFaults, ReleasedRecordsCommitAndAreRead) {
  expect_seeds_pass({.first = 0, .count = 50}, run_with_early_replies);
}

class OfferBugs : public testing::TestWithParam<const char*> {};

TEST_P(OfferBugs, IsFoundByRandomFaults) {
  expect_bug_is_found(GetParam(), 2000, run_with_early_replies);
}

INSTANTIATE_TEST_SUITE_P(, OfferBugs,
                         testing::Values("bug_offer_unsynced_record", "bug_treat_offer_as_commit",
                                         "bug_release_in_any_epoch", "bug_hide_offered_lsn"),
                         [](const auto& test) { return std::string(test.param); });

class OfferRule : public MutatedLogScenario {
 protected:
  void start_with_early_replies(const std::string& bug) {
    start_with_bug(bug, {.log_nodes_per_site = 2},
                   {.mean_write_interval = 1ms, .uses_early_replies = true});
    require(scope_.get_counts().at("simulation_reply_released_before_commit") > 1000,
            "most replies are released before their commit");
  }

  // The members in the other sites still store the entries, but nothing commits.
  void set_acknowledgements_cut(bool is_cut) {
    const auto change_path = is_cut ? &Network::cut_path : &Network::restore_path;
    for (const char* name : {"log-b1", "log-c1"}) {
      (cluster_->get_network().*change_path)(name, "data-a1");
    }
  }

  std::optional<log::Offer> make_offer(std::string_view site) {
    return get_session(kSiteA).make_offer(site, get_session(kSiteA).get_last_lsn());
  }
};

TEST_P(OfferRule, RebootedMemberVotesOnlyWithOfferedRecords) {
  start_with_early_replies("bug_vote_without_offered_records");
  application_->set_workload_running(false);
  run_for(100ms);
  const log::SimulatedFileSystem old_disk = get_log_node(kSiteB).copy_disk();
  get_log_node(kSiteC).kill();
  set_acknowledgements_cut(true);
  application_->set_workload_running(true);
  run_for(10ms);
  get_log_node(kSiteB).restore_disk(old_disk);
  get_log_node(kSiteB).lose_power();
  // The leader gives its connections up, and with them the acknowledgements that were held back.
  for (int count = 0; count < 50; ++count) get_data_node(kSiteA).reset_random_connection();
  // The members then receive each Lead, but no entries.
  cluster_->get_network().conditions.congestion_probability = 1;
  set_acknowledgements_cut(false);
  for (const std::size_t index : {kSiteB, kSiteC}) get_log_node(index).start();
  run_for(1s);
  cluster_->get_network().conditions.congestion_probability = 0;
}

TEST_P(OfferRule, NoOfferPrecedesCommitOfEpochRecord) {
  start_with_early_replies("bug_offer_before_epoch_commit");
  const Epoch epoch = get_session(kSiteA).get_epoch();
  get_log_node(kSiteC).kill();
  cluster_->get_scheduler().run_until(
      1s, [&] { return get_session(kSiteA).get_epoch() > epoch; }, 100us);
  set_acknowledgements_cut(true);
  run_for(10ms);
  require(!make_offer("b"), "the leader makes no offer");
  set_acknowledgements_cut(false);
  get_log_node(kSiteC).start();
}

TEST_P(OfferRule, SiteOfExcludedMemberGetsNoOffer) {
  start_with_early_replies("bug_count_excluded_acknowledgement");
  cluster_->get_network().cut_path("log-c1", "data-a1");
  run_for(2s);
  // The stalled disk keeps the records uncommitted, and the member excluded.
  get_log_node(kSiteB).stall_disk_for(1s);
  get_log_node(kSiteC).stall_disk_for(1s);
  run_for(10ms);
  cluster_->get_network().restore_path("log-c1", "data-a1");
  run_for(900ms);
  ASSERT_TRUE(make_offer("b"));
  require(!make_offer("c") && !make_offer("a"), "only site b gets an offer");
}

TEST_P(OfferRule, AcknowledgementOfAnotherIncarnationReleasesNothing) {
  start_with_early_replies("bug_release_for_any_incarnation");
  set_acknowledgements_cut(true);
  run_for(10ms);
  log::Offer offer = make_offer("b").value();
  run_for(10ms);
  ASSERT_EQ(get_session(kSiteB).get_durable_lsn(offer), offer.lsn);
  require(get_session(kSiteC).get_durable_lsn(offer) == 0, "only the named member counts");
  set_acknowledgements_cut(false);
}

INSTANTIATE_TEST_SUITE_P(, OfferRule, testing::Bool(), OfferRule::get_run_name);

TEST_F(LogScenario, EarlyRepliesContinueAfterMoveRebootAndFailover) {
  start({.log_nodes_per_site = 2}, {.mean_write_interval = 1ms, .uses_early_replies = true});
  get_data_node(kSiteC).kill();
  const auto count_early_replies = [this] {
    run_for(500ms);
    const std::uint64_t& count = scope_.get_counts().at("simulation_reply_released_before_commit");
    const std::uint64_t previous_count = count;
    run_for(200ms);
    return count - previous_count;
  };
  get_session(kSiteA).replace_member(cluster_->find_log_node("log-b2").get_address());
  EXPECT_GT(count_early_replies(), 50);
  cluster_->find_log_node("log-b2").lose_power();
  cluster_->find_log_node("log-b2").start();
  run_for(1s);
  EXPECT_GT(count_early_replies(), 50);
  get_data_node(kSiteA).get_application().start_handover(kShardId, "data-b1");
  EXPECT_GT(count_early_replies(), 50);
}

}  // namespace
}  // namespace keelkv::simulation
