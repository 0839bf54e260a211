#include "log/protocol/epoch_history.h"

#include <gtest/gtest.h>

namespace keelkv::log {
namespace {

TEST(EpochHistory, DecidesOnlyWhatItCanKnow) {
  const EpochHistory history{{{3, 10}, {5, 20}}};
  for (const Position position : {Position{3, 4}, {3, 19}, {5, 20}, {5, 900}}) {
    EXPECT_TRUE(history.contains(position) && !history.contradicts(position)) << position.lsn;
  }
  for (const Position position : {Position{2, 10}, {3, 20}, {4, 5}, {4, 19}, {6, 30}}) {
    EXPECT_TRUE(history.contradicts(position) && !history.contains(position)) << position.lsn;
  }
  EXPECT_FALSE(history.contains({2, 9}) || history.contradicts({2, 9}));
}

TEST(EpochHistory, FindsWhereTwoLogsDiverge) {
  const EpochHistory history{{{3, 10}, {5, 20}}};
  EXPECT_EQ(history.find_common_lsn({{{3, 10}}}, 15), 15);
  EXPECT_EQ(history.find_common_lsn({{{3, 10}}}, 40), 19);
  EXPECT_EQ(history.find_common_lsn({{{3, 10}, {4, 14}}}, 40), 13);
  EXPECT_EQ(history.find_common_lsn({{{1, 1}}}, 40), 0);
  EXPECT_EQ(history.find_common_lsn({{{3, 10}, {5, 25}}}, 40), 19);
}

TEST(EpochHistory, TakesEarlierEpochsOnlyFromLogThatSharesItsFirstEpoch) {
  EpochHistory history{{{5, 25}}};
  history.extend_backwards({{{1, 1}, {4, 14}}});
  EXPECT_EQ(history.starts.size(), 1);
  history.extend_backwards({{{3, 10}, {5, 20}, {7, 22}}});
  EXPECT_EQ(history.starts, (std::vector<EpochStart>{{3, 10}, {5, 20}}));
}

}  // namespace
}  // namespace keelkv::log
