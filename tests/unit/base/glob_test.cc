#include "base/glob.h"

#include <gtest/gtest.h>

#include <string>

namespace keelkv {
namespace {

TEST(Glob, MatchesWildcardsClassesAndEscapes) {
  EXPECT_TRUE(match_glob("h?llo*", "hello"));
  EXPECT_TRUE(match_glob("*a*b", "xaxbab"));
  EXPECT_TRUE(match_glob("[c-a][^x][\\]]\\*", "by]*"));
  EXPECT_TRUE(match_glob("GET*", "getrange", true));
  EXPECT_FALSE(match_glob("GET*", "getrange"));
  EXPECT_FALSE(match_glob("a\\*", "ab"));
  EXPECT_FALSE(match_glob("?", ""));
}

TEST(Glob, ManyStarsDoNotTakeExponentialTime) {
  std::string pattern;
  for (int count = 0; count < 1000; ++count) pattern += "a*";
  EXPECT_FALSE(match_glob(pattern + "b", std::string(5000, 'a')));
}

}  // namespace
}  // namespace keelkv
