// Batching must save messages without delaying a commit or a read beyond its stated bounds.
#include "log/client/append_channel.h"
#include "log/protocol/sync_scheduler.h"
#include "simulation/log_scenario.h"

namespace keelkv::simulation {
namespace {

constexpr Duration kSyncDuration = 100us;
// One round trip with its jitter, a sync that waits for the previous one, and the iterations.
constexpr double kUnbatchedWriteMs = 2.45;
// Two round trips inside the site, because one confirmation request is in flight at a time.
constexpr double kMaxReadMs = 0.55;

class AppendPacing : public LogScenario {
 protected:
  void start_load(Duration mean_write_interval, bool should_hedge = true) {
    start({.client = {.should_hedge_appends = should_hedge}},
          {.mean_write_interval = mean_write_interval});
    for (const auto& node : cluster_->get_log_nodes()) {
      node->min_sync_duration = node->max_sync_duration = kSyncDuration;
    }
    start_measurement();
  }

  void start_measurement() {
    run_for(200ms);
    get_history().longest_write_latency = get_history().longest_read_latency = {};
    for (const std::size_t site : {kSiteA, kSiteB, kSiteC}) {
      initial_counters_[site] = get_counters(site);
    }
  }

  const log::LogServiceCounters& get_counters(std::size_t site) {
    return get_log_node(site).get_service()->get_counters();
  }
  std::uint64_t count_appends(std::size_t site) {
    return get_counters(site).appended_entry_count - initial_counters_[site].appended_entry_count;
  }
  double get_longest_write_ms() { return to_milliseconds(get_history().longest_write_latency); }
  double get_longest_read_ms() { return to_milliseconds(get_history().longest_read_latency); }

  std::array<log::LogServiceCounters, log::kMemberCount> initial_counters_;
};

TEST_F(AppendPacing, OnlyTheNearerRemoteMemberGetsEachEntryAtOnce) {
  start_load(100us);
  for (const auto& [near_site, far_site] : {std::pair(kSiteB, kSiteC), std::pair(kSiteC, kSiteB)}) {
    cluster_->get_network().extra_site_delays = {
        {get_log_node(far_site).get_address().site, 500us}};
    start_measurement();
    run_for(500ms);
    EXPECT_LT(get_longest_write_ms(), kUnbatchedWriteMs);
    EXPECT_LT(get_longest_read_ms(), kMaxReadMs);
    EXPECT_LT(count_appends(kSiteA), count_appends(near_site) / 5);
    EXPECT_LT(count_appends(far_site), count_appends(near_site) / 5);
  }
}

TEST_F(AppendPacing, EquallyDistantMembersBothGetEachEntryAtOnce) {
  start_load(100us);
  run_for(300ms);
  EXPECT_NEAR(count_appends(kSiteC), count_appends(kSiteB), 10);
  EXPECT_LT(count_appends(kSiteA), count_appends(kSiteB) / 5);
}

TEST_F(AppendPacing, NextSiteIsPreferredWithoutHedging) {
  start_load(100us, /*should_hedge=*/false);
  run_for(300ms);
  EXPECT_LT(count_appends(kSiteC), count_appends(kSiteB) / 5);
  EXPECT_TRUE(scope_.get_counts().contains("log_sync_deferred"));
}

TEST_F(AppendPacing, StalledMemberDelaysWritesByLessThanOneRoundTrip) {
  start_load(100us, /*should_hedge=*/false);
  for (const std::size_t site : {kSiteA, kSiteB, kSiteC}) {
    start_measurement();
    get_log_node(site).stall_disk_for(50ms);
    run_for(15ms);
    EXPECT_LT(get_longest_write_ms(), 1.5 * kUnbatchedWriteMs) << site;
    get_history().longest_write_latency = {};
    run_for(100ms);
    EXPECT_LT(get_longest_write_ms(), kUnbatchedWriteMs) << site;
  }
}

TEST_F(AppendPacing, NoMemberFallsBehindTheCommitPosition) {
  start_load(100us, /*should_hedge=*/false);
  for (int sample_index = 0; sample_index < 500; ++sample_index) {
    const Lsn commit_lsn = get_session(kSiteA).get_commit_lsn();
    run_for(500us);
    for (const std::size_t site : {kSiteA, kSiteB, kSiteC}) {
      ASSERT_GE(get_log_node(site).find_log(kShardId)->get_end().lsn, commit_lsn) << site;
    }
  }
}

TEST(AppendChannel, LoneAppendIsSentAndSyncedAtOnce) {
  log::AppendChannel channel;
  for (MonotonicTime now(1s); now < MonotonicTime(1100ms); now += 2ms) {
    ASSERT_TRUE(channel.reserve_send(kShardId, 1ms, now));
    ASSERT_FALSE(channel.can_defer_sync(now));
  }
}

TEST(SyncScheduler, DeferredMutationsWaitForTheirDeadlineOrAnotherMutation) {
  log::SyncScheduler scheduler;
  const MonotonicTime now(1s);
  scheduler.defer_mutations(0, 2, now + 1ms);
  scheduler.defer_mutations(2, 3, now + 2ms);
  EXPECT_FALSE(scheduler.update_due_sequence(3, 0, now));
  EXPECT_EQ(scheduler.get_deadline(), now + 1ms);
  EXPECT_TRUE(scheduler.update_due_sequence(3, 0, now + 1ms));

  // Mutation 5 follows a deferred one, and mutation 6 precedes one.
  scheduler.defer_mutations(3, 4, now + 9ms);
  EXPECT_FALSE(scheduler.update_due_sequence(4, 3, now + 2ms));
  EXPECT_TRUE(scheduler.update_due_sequence(5, 3, now + 2ms));
  scheduler.defer_mutations(6, 7, now + 9ms);
  EXPECT_TRUE(scheduler.update_due_sequence(7, 5, now + 3ms));
  EXPECT_EQ(scheduler.get_deadline(), MonotonicTime::max());
}

}  // namespace
}  // namespace keelkv::simulation
