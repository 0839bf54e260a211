#include "control/handover_backoff.h"

#include <gmock/gmock.h>

#include "control/cluster_view.h"

namespace keelkv::control {
namespace {

using testing::ElementsAre;

MonotonicTime get_time(int second) { return MonotonicTime(second * 1s); }

TEST(HandoverBackoff, FailedHandoverIsRepeatedEverLessOftenButDelaysNoOther) {
  HandoverBackoff backoff;
  std::vector<int> start_seconds;
  for (int second = 0; second < 110; ++second) {
    if (backoff.try_start_handover(0, "b", get_time(second))) start_seconds.push_back(second);
  }
  EXPECT_THAT(start_seconds, ElementsAre(0, 5, 15, 35, 75));
  EXPECT_TRUE(backoff.try_start_handover(0, "c", get_time(110)));
}

TEST(HandoverBackoff, HandoversThatHelpDelayNoLaterOne) {
  HandoverBackoff backoff;
  for (int second = 0; second < 110; second += 15) {
    EXPECT_TRUE(backoff.try_start_handover(0, "b", get_time(second)));
    EXPECT_TRUE(backoff.try_start_handover(0, "a", get_time(second + 10)));
  }
}

TEST(HandoverBackoff, RequestedHandoverThatSucceededIsRepeatedWithoutBackoff) {
  HandoverBackoff backoff;
  for (int second = 0; second < 30; second += 5) {
    EXPECT_TRUE(backoff.try_start_handover(0, "b", get_time(second)));
    EXPECT_EQ(backoff.try_start_handover(1, "b", get_time(second)), second <= 5 || second == 15);
    backoff.record_requested_handovers([](ShardId id, const std::string&) { return id == 0; });
  }
}

TEST(ClusterView, ReplicaThatIsFarBehindInBytesCannotTakeOver) {
  ClusterView view;
  view.nodes["b"].is_reachable = true;
  CopyStatus& replica = view.nodes["b"].copies[0];
  replica.role = CopyRole::kReplica;
  replica.applied_lsn = 950'000;
  replica.log_members.assign(3, {.health = log::MemberHealth::kVoting});
  CopyStatus primary{
      .commit_lsn = 1'000'000, .log_bytes = 133'000'000, .commands_per_second = 18'000};
  EXPECT_TRUE(view.can_take_over("b", primary));
  primary.log_bytes = 4'500'000'000;
  EXPECT_FALSE(view.can_take_over("b", primary));
  replica.applied_lsn = 995'000;
  EXPECT_TRUE(view.can_take_over("b", primary));
}

}  // namespace
}  // namespace keelkv::control
