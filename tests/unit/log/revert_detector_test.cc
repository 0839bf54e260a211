#include "log/client/revert_detector.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

constexpr MonotonicTime kLastAnswerTime{100s};
constexpr Duration kDowntime = 10s;

// Restarts a copy whose witness has observed all members, with the first two restarted and the
// third missing. The second had stopped at `stop_time`, and its clock now shows `node_time`.
MemberFlags find_unverified_after_restart(MonotonicTime stop_time, MonotonicTime node_time) {
  constexpr MonotonicTime kNow = kLastAnswerTime + kDowntime;
  RevertDetector detector({.site = "c"});
  Membership membership;
  std::array<LogStatus, kMemberCount> statuses;
  RevertDetector::View view{.now = kNow, .membership = &membership};
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const std::string site(1, static_cast<char>('a' + index));
    membership[index] = {{"log-" + site, site}, /*incarnation=*/index + 1};
    const Observation observation{{kLastAnswerTime, index + 1, kLastAnswerTime}, kLastAnswerTime};
    detector.add_node(membership[index].node, false, WitnessedMember{.observation = observation});
    view.nodes.push_back({membership[index].node.name});
  }
  for (const std::size_t index : {0, 1}) {
    const std::string& name = membership[index].node.name;
    statuses[index] = {.incarnation = index + 1,
                       .exists = true,
                       .state = {.followed_epoch = 1},
                       .previous_stop_time = index == 0 ? kLastAnswerTime : stop_time};
    view.reports[index] = view.nodes[index].status = &statuses[index];
    detector.handle_connection(name, /*has_seen_leader=*/false, kNow);
    LeaseResult answer{.send_time = kNow, .incarnation = index + 1};
    answer.reading.time = index == 0 ? kNow : node_time;
    detector.record_answer(name, answer, kNow, [&view] { return view; });
  }
  detector.update(view);
  return detector.find_unverified_members(view, view.reports);
}

TEST(RevertDetector, ResumesObservationOnlyIfStopTimeAndClockAgree) {
  constexpr MonotonicTime kNow = kLastAnswerTime + kDowntime;
  constexpr MemberFlags kSecondMember{false, true, false};
  EXPECT_EQ(find_unverified_after_restart(kLastAnswerTime, kNow), MemberFlags{});
  EXPECT_EQ(find_unverified_after_restart(kLastAnswerTime + 2s, kNow), MemberFlags{});
  EXPECT_EQ(find_unverified_after_restart(kLastAnswerTime - 1ms, kNow), kSecondMember);
  EXPECT_EQ(find_unverified_after_restart(kLastAnswerTime + 2001ms, kNow), kSecondMember);
  EXPECT_EQ(find_unverified_after_restart(kLastAnswerTime, kNow - 3s), kSecondMember);
  EXPECT_EQ(find_unverified_after_restart(kLastAnswerTime, kNow + 3s), kSecondMember);
  EXPECT_EQ(find_unverified_after_restart(kLastAnswerTime, kLastAnswerTime), kSecondMember);
}

}  // namespace
}  // namespace keelkv::log
