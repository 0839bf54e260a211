#include <gtest/gtest.h>

#include "backup/shared_state_follower.h"

namespace keelkv::backup {
namespace {

class SharedStateTest : public testing::Test {
 protected:
  void set_rules(const std::string& rules, UnixMilliseconds timestamp) {
    const control::SharedEntry change{control::SharedTableId::kUsers, "game", "7 " + rules};
    map_.apply_change(change);
    const std::string record = control::encode_map_record({change});
    const std::string entry =
        log::encode_entry(1, ++lsn_, timestamp, std::array{std::string_view(record)});
    ASSERT_TRUE(follower_.add_entry(*log::parse_entry(entry)));
  }

  // A negative `timestamp` is disputed.
  void add_empty_entry(UnixMilliseconds timestamp) {
    const std::string entry =
        log::encode_entry(epoch_, ++lsn_, timestamp, std::array{std::string_view()});
    ASSERT_TRUE(follower_.add_entry(*log::parse_entry(entry)));
  }

  void end_round(TimeRange window) {
    follower_.update_history(map_, lsn_, window, window.latest, late_entries_, history_);
  }

  std::string describe_user(UnixMilliseconds time) const {
    std::optional<ArchivedSharedState> archived = find_shared_state(history_, time);
    if (!archived) return "unknown";
    if (archived->certain_until) return fmt::format("uncertain after {}", *archived->certain_until);
    return archived->state.users["game"];
  }

  control::ClusterMap map_;
  Lsn lsn_ = 0;
  Epoch epoch_ = 1;
  std::vector<log::LateEntries> late_entries_;
  SharedStateFollower follower_;
  SharedStateHistory history_;
};

TEST_F(SharedStateTest, ChangeBelongsOnlyToLaterTimesAlsoAfterARestartAndRetention) {
  set_rules("on", 1000);
  end_round({0, 1500});
  lsn_ = 0;
  set_rules("on", 1000);
  set_rules("off", 2000);
  set_rules("on +get", 3000);
  end_round({1500, 4000});
  EXPECT_EQ(describe_user(1000), "");
  EXPECT_EQ(describe_user(2000), "on");
  EXPECT_EQ(describe_user(2001), "off");

  merge_changes_before(history_, 2500);
  EXPECT_EQ(history_.changes.size(), 2);
  EXPECT_EQ(describe_user(2000), "unknown");
  EXPECT_EQ(describe_user(2500), "off");
  EXPECT_EQ(describe_user(3001), "on +get");
}

TEST_F(SharedStateTest, WrongTimestampAndTrimmedEntriesMakeTheirWindowUncertain) {
  set_rules("on", 1000);
  end_round({0, 5000});
  set_rules("off", 2000);
  end_round({5000, 6000});
  lsn_ += 2;
  follower_.add_snapshot(map_, lsn_);
  end_round({7000, 8000});
  EXPECT_EQ(describe_user(5000), "on");
  EXPECT_EQ(describe_user(5500), "uncertain after 5000");
  EXPECT_EQ(describe_user(6500), "off");
  EXPECT_EQ(describe_user(7500), "uncertain after 7000");
  EXPECT_EQ(describe_user(8000), "off");
}

TEST_F(SharedStateTest, DisputedEntryMakesThePrecedingSecondUncertainWithinItsWindow) {
  late_entries_ = {{1, 2, 7000}};
  set_rules("on", 1000);
  set_rules("off", 4000);
  add_empty_entry(4100);
  end_round({0, 7000});
  add_empty_entry(-9000);
  end_round({7000, 10'000});
  EXPECT_EQ(describe_user(3000), "on");
  EXPECT_EQ(describe_user(6000), "uncertain after 4000");
  EXPECT_EQ(describe_user(7001), "off");
}

TEST_F(SharedStateTest, LaterEntryOfTheSamePrimaryConfirmsATimestamp) {
  late_entries_ = {{1, 1, 7000}};
  set_rules("on", 1000);
  for (const UnixMilliseconds timestamp : {1100, 3000, -6000, 6100}) add_empty_entry(timestamp);
  end_round({0, 7000});
  EXPECT_EQ(describe_user(2000), "on");
}

TEST_F(SharedStateTest, LateChangeIsUncertainWithoutAMarkedSuccessor) {
  late_entries_ = {{1, 1, 3000}};
  set_rules("on", 1000);
  end_round({0, 5000});
  EXPECT_EQ(describe_user(2000), "uncertain after 1000");
  ++epoch_;
  add_empty_entry(6000);
  end_round({5000, 7000});
  EXPECT_EQ(describe_user(2000), "uncertain after 1000");
  EXPECT_EQ(describe_user(3001), "on");
}

TEST_F(SharedStateTest, TimelyChangeIsCertainBeforeATakeover) {
  set_rules("on", 1000);
  add_empty_entry(-4000);
  end_round({0, 5000});
  EXPECT_EQ(describe_user(2000), "on");
}

TEST_F(SharedStateTest, HistoryThatBeginsWithASnapshotLacksEarlierTimes) {
  set_rules("on", 1000);
  follower_.add_snapshot(map_, lsn_);
  set_rules("off", 3000);
  end_round({0, 5000});
  EXPECT_EQ(describe_user(2000), "unknown");
  EXPECT_EQ(describe_user(3000), "on");
  EXPECT_EQ(describe_user(3001), "off");
}

}  // namespace
}  // namespace keelkv::backup
