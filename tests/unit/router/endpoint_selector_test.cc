#include <gmock/gmock.h>

#include "router_fixture.h"

namespace keelkv::router {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

using SelectorTest = RouterTest;

TEST_F(SelectorTest, CrashMovesToALearnedEndpointOfTheSameSiteAtOnce) {
  start_router({"a1", "b1"});
  EXPECT_EQ(get_path_name(), "a1");
  crash_path();
  EXPECT_THAT(get_path_name(), AnyOf("a2", "a3"));
}

TEST_F(SelectorTest, SilentSiteIsLeftInOneStep) {
  start_router();
  add_client().send("PING\r\n");
  advance_time(40ms);
  for (auto& [name, endpoint] : endpoints_) endpoint.is_silent = endpoint.site == "a";
  advance_time(90ms);
  EXPECT_EQ(get_path_name(), "a1");
  advance_time(40ms);
  EXPECT_EQ(get_path_name(), "b1");
  EXPECT_EQ(get_path().list_frames<Attach>().at(0).generation, 2);
  EXPECT_EQ(get_path().list_frames<Attach>().at(0).silent_node, "a1");
}

TEST_F(SelectorTest, IsolatedEndpointIsLeftForAnotherSiteWithoutWaitingForReplies) {
  start_router();
  add_client().send("INCR a\r\n");
  exchange_frames();
  get_path().health = Health::kIsolated;
  get_path().send(EndpointStatus{Health::kIsolated});
  exchange_frames();
  EXPECT_EQ(get_path_name(), "b1");
  EXPECT_EQ(get_path().join_input(1), "INCR a\r\n");
  advance_time(1s);
  EXPECT_EQ(get_path_name(), "b1");
}

TEST_F(SelectorTest, SilentEndpointIsKeptWhileNoOtherAnswers) {
  start_router();
  for (auto& [name, endpoint] : endpoints_) endpoint.is_silent = true;
  advance_time(1s);
  EXPECT_EQ(get_path_name(), "a1");
}

TEST_F(SelectorTest, LongSilenceTimeoutToleratesEachSignOfAStallButNoStop) {
  start_router({"a1"}, kGiB, /*silence_timeout=*/60s);
  get_path().is_silent = true;
  advance_time(10s);
  get_path().is_silent = false;
  for (const Health health : {Health::kIsolated, Health::kDegraded}) {
    get_path().health = health;
    advance_time(10s);
  }
  EXPECT_EQ(get_path().list_frames<Attach>().at(0).generation, 1);
  get_path().health = Health::kUnavailable;
  advance_time(200ms);
  EXPECT_NE(get_path_name(), "a1");
}

TEST_F(SelectorTest, PlannedChangeWaitsForRepliesAndResendsNothing) {
  start_router();
  Peer& client = add_client();
  client.send("PUBLISH c 1\r\n");
  exchange_frames();
  get_path().health = Health::kDegraded;
  get_path().send(EndpointStatus{Health::kDegraded});
  exchange_frames();
  client.send("PUBLISH c 2\r\n");
  exchange_frames();
  EXPECT_EQ(get_path().join_input(1), "PUBLISH c 1\r\n");
  answer(1, ":0\r\n");
  EXPECT_NE(get_path_name(), "a1");
  EXPECT_EQ(get_path().join_input(1), "PUBLISH c 2\r\n");
  EXPECT_EQ(router_->get_statistics().resend_count, 0);
}

TEST_F(SelectorTest, ReturnsToTheNearestEndpointLaterAfterEachShortStay) {
  start_router();
  advance_time(10s);
  for (const Duration delay : {2s, 4s, 8s}) {
    crash_path();
    advance_time(100ms);
    endpoints_.at("a1").is_down = false;
    advance_time(delay - 100ms);
    EXPECT_NE(get_path_name(), "a1");
    advance_time(500ms);
    ASSERT_EQ(get_path_name(), "a1");
  }
}

TEST_F(SelectorTest, SlowEndpointIsLeft) {
  start_router();
  add_client().send("PING\r\n");
  for (int round = 0; round < 10; ++round) {
    endpoints_.at("a1").is_silent = true;
    advance_time(70ms);
    endpoints_.at("a1").is_silent = false;
    exchange_frames();
  }
  advance_time(30ms);
  EXPECT_NE(get_path_name(), "a1");
  const auto& counts = router_->get_statistics().change_counts;
  EXPECT_EQ(counts[std::to_underlying(EndpointSelector::Cause::kHealth)], 1);
}

TEST_F(SelectorTest, EndpointOfAnotherClusterIsNotUsed) {
  start_router({"a1", "b1"});
  for (auto& [name, endpoint] : endpoints_) endpoint.cluster_id = "other";
  crash_all_endpoints();
  for (auto& [name, endpoint] : endpoints_) endpoint.is_down = false;
  advance_time(1s);
  EXPECT_THAT(router_->get_selector().describe_errors(), HasSubstr("belongs to cluster \"other\""));
  EXPECT_EQ(get_path_name(), "none");
  EXPECT_FALSE(router_->get_selector().get_conflict());
  endpoints_["b1"].cluster_id = "cluster";
  advance_time(1s);
  EXPECT_EQ(get_path_name(), "b1");
}

TEST_F(SelectorTest, AddressesOfTwoClustersGiveNoFirstPath) {
  endpoints_["a3"].cluster_id = "other";
  start_router({"a1", "b1", "a2", "a3"});
  EXPECT_THAT(router_->get_selector().get_conflict().value_or(Error()).message,
              HasSubstr("a3:1 to \"other\""));
  EXPECT_EQ(router_->get_statistics().change_counts, RouterStatistics().change_counts);
}

TEST_F(SelectorTest, LateDisagreementWithTheOnlyAnswerEndsThePath) {
  endpoints_["b1"] = {.site = "b", .cluster_id = "other", .is_down = true};
  start_router({"a1", "b1"});
  advance_time(2 * EndpointSelector::kComparisonDuration);
  EXPECT_EQ(get_path_name(), "a1");
  endpoints_["b1"].is_down = false;
  advance_time(1s);
  EXPECT_TRUE(router_->get_selector().get_conflict());
  EXPECT_EQ(get_path_name(), "none");
}

TEST_F(SelectorTest, LateDisagreementWithTwoAnswersIsIgnored) {
  endpoints_["b1"] = {.site = "b", .cluster_id = "other", .is_down = true};
  start_router({"a1", "a2", "b1"});
  advance_time(2 * EndpointSelector::kComparisonDuration);
  endpoints_["b1"].is_down = false;
  advance_time(1s);
  EXPECT_FALSE(router_->get_selector().get_conflict());
  EXPECT_EQ(get_path_name(), "a1");
}

TEST_F(SelectorTest, InheritedClusterOverridesTheFirstAddress) {
  endpoints_["a1"].cluster_id = "other";
  start_router({"a1", "b1"});
  router_->inherit_cluster("cluster");
  advance_time(1s);
  EXPECT_FALSE(router_->get_selector().get_conflict());
  EXPECT_EQ(get_path().cluster_id, "cluster");
}

}  // namespace
}  // namespace keelkv::router
