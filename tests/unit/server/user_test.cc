#include "server/acl/user.h"

#include <gmock/gmock.h>

#include "server/commands/session_commands.h"

namespace keelkv::server {
namespace {

class UserTest : public testing::Test {
 protected:
  User parse_user(std::string_view rules) const {
    return User::parse("name", rules, table_).value();
  }

  bool is_allowed(const User& user, const std::vector<std::string_view>& request) const {
    return !user.check_request(*table_.resolve_command(request), request);
  }

  const commands::CommandTable table_{collect_session_commands()};
};

TEST_F(UserTest, NewUserMayOnlyAuthenticate) {
  const User user = parse_user("");
  EXPECT_FALSE(user.is_enabled());
  EXPECT_FALSE(user.accepts_password_hash(hash_password("")));
  EXPECT_FALSE(is_allowed(user, {"ping"}));
  EXPECT_TRUE(is_allowed(user, {"auth", "password"}));
}

TEST_F(UserTest, LaterCommandRulesOverrideEarlierOnes) {
  const User user = parse_user("allkeys +@string -set +client -CLIENT|kill");
  EXPECT_TRUE(is_allowed(user, {"get", "key"}));
  EXPECT_FALSE(is_allowed(user, {"set", "key", "value"}));
  EXPECT_TRUE(is_allowed(user, {"client", "id"}));
  EXPECT_FALSE(is_allowed(user, {"client", "kill", "id", "1"}));
}

TEST_F(UserTest, EveryKeyOfRequestMustMatch) {
  const User user = parse_user("+@all ~own:* %R~shared:*");
  EXPECT_TRUE(is_allowed(user, {"mget", "own:1", "shared:1"}));
  EXPECT_FALSE(is_allowed(user, {"mget", "own:1", "other"}));
  EXPECT_FALSE(is_allowed(user, {"rename", "own:1", "shared:1"}));
  EXPECT_FALSE(is_allowed(user, {"sort", "own:1", "store", "other"}));
}

TEST_F(UserTest, SubscriptionPatternMustEqualAnAllowedPattern) {
  const User user = parse_user("+@all &chat:*");
  EXPECT_TRUE(is_allowed(user, {"subscribe", "chat:1"}));
  EXPECT_TRUE(is_allowed(user, {"psubscribe", "chat:*"}));
  EXPECT_FALSE(is_allowed(user, {"psubscribe", "chat:?"}));
}

TEST_F(UserTest, DescriptionRebuildsTheUserWithoutItsPasswords) {
  const User user = parse_user("on >first >second <first ~a* %R~b* &c +@all -@write +set -set");
  EXPECT_THAT(user.describe_rules(), testing::Not(testing::HasSubstr("second")));
  const User rebuilt = parse_user(user.describe_rules());
  EXPECT_EQ(rebuilt.describe_rules(), user.describe_rules());
  EXPECT_TRUE(rebuilt.accepts_password_hash(hash_password("second")));
  EXPECT_FALSE(rebuilt.accepts_password_hash(hash_password("first")));
  EXPECT_FALSE(is_allowed(rebuilt, {"set", "a", "value"}));
}

TEST_F(UserTest, InvalidRuleChangesNothing) {
  User user = parse_user("on nopass ~a +get");
  const std::string description = user.describe_rules();
  for (const char* rule :
       {"~a allkeys", "&a\nb", "%W~a", "#00", "<absent", "+absent", "(+get)", "?"}) {
    EXPECT_FALSE(user.apply_rule(rule)) << rule;
  }
  EXPECT_EQ(user.describe_rules(), description);
}

}  // namespace
}  // namespace keelkv::server
