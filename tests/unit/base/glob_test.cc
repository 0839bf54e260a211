#include "base/glob.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <array>
#include <random>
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

TEST(Glob, LongSegmentsDoNotTakeQuadraticTime) {
  const std::string text(4'000'000, 'a');
  const std::string literal(60'000, 'a');
  for (const std::string& pattern :
       {"*" + literal + "b", "*?" + literal + "b", "*" + literal + "\\b*",
        "*" + std::string(250, '?') + "[b-c]*"}) {
    EXPECT_TRUE(is_linear_glob(pattern));
    EXPECT_FALSE(match_glob(pattern, text));
    EXPECT_TRUE(match_glob(pattern, text + "b"));
  }
  EXPECT_FALSE(is_linear_glob("*" + std::string(257, '?') + "*"));
  EXPECT_FALSE(is_linear_glob(literal + literal));
}

TEST(Glob, AgreesWithFnmatch) {
  const std::array elements{"*", "*", "a", "b", "c", "?", "[ab]", "[^a]", "[b-c]", "\\a", "\\*"};
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string pattern;
    for (auto count = random() % 8; count > 0; --count)
      pattern += elements[random() % elements.size()];
    std::string text;
    for (auto count = random() % 7; count > 0; --count) text += "abc*"[random() % 4];
    if (iteration % 10 == 0) text.insert(random() % (text.size() + 1), 5000, 'a');
    ASSERT_EQ(match_glob(pattern, text), fnmatch(pattern.c_str(), text.c_str(), 0) == 0)
        << pattern << " " << text;
  }
}

}  // namespace
}  // namespace keelkv
