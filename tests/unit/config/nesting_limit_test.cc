#include "config/nesting_limit.h"

#include <gtest/gtest.h>

namespace keelkv::config {
namespace {

TEST(NestingLimit, CountsOnlyDotsOutsideStringsAndComments) {
  for (const std::string prefix :
       {R"(a = "1.2")", R"(a = "")", R"(a = "\".#")", R"(a = '.\')", R"(a = "\\")", "# it's 1.2",
        "a = \"\"\".\n\".\"\"\"\"", "a = '''.\n''.'''''", R"(a = """\"""."""")"}) {
    EXPECT_EQ(count_unquoted_dots(prefix + "\nb.'.'.c = 1"), 2) << prefix;
  }
  EXPECT_EQ(count_unquoted_dots(R"(a.b = "1.\)"), 1);
}

}  // namespace
}  // namespace keelkv::config
