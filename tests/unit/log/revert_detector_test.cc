#include "log/client/revert_detector.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

TEST(RevertDetector, RestartedMembersAreUnverifiedAlthoughTheyReachTheirWitnessedMarks) {
  constexpr MonotonicTime kNow{100s};
  RevertDetector detector({.site = "c"});
  Membership membership;
  std::array<LogStatus, kMemberCount> statuses;
  RevertDetector::View view{.now = kNow, .membership = &membership};
  for (std::size_t index = 0; index < kMemberCount; ++index) {
    const std::string site(1, static_cast<char>('a' + index));
    membership[index] = {{"log-" + site, site}, /*incarnation=*/index + 1};
    detector.add_node(membership[index].node, false, WitnessedMember{.sync_mark = {index + 1, 5}});
    view.nodes.push_back({membership[index].node.name});
  }
  for (const std::size_t index : {0, 1}) {
    const std::string& name = membership[index].node.name;
    statuses[index] = {.incarnation = index + 1,
                       .exists = true,
                       .state = {.followed_epoch = 1},
                       .synced_sequence = 5};
    view.reports[index] = view.nodes[index].status = &statuses[index];
    detector.handle_connection(name, /*has_seen_leader=*/false, kNow);
    LeaseResult answer{.send_time = kNow, .incarnation = index + 1};
    answer.reading.time = kNow;
    detector.record_answer(name, answer, kNow, [&view] { return view; });
  }
  detector.update(view);
  EXPECT_EQ(detector.find_unverified_members(view, view.reports), (MemberFlags{true, true, false}));
}

}  // namespace
}  // namespace keelkv::log
