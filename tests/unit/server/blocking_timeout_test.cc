#include "server/forwarding/blocking_timeout.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <map>

#include "resp/request_parser.h"
#include "unit/commands/command_fixture.h"

namespace keelkv::server {
namespace {

class BlockingTimeoutTest : public commands::CommandTest {
 protected:
  // Returns the words of `command` after 1,250 ms, or "unchanged".
  std::string reduce_timeout(const std::string& command) {
    const std::optional<std::string> bytes = reduce_blocking_timeout(
        environment_.get_command_table(), command + "\r\n", 1250ms, /*now_ms=*/1'000'000);
    if (!bytes) return "unchanged";
    std::vector<std::string_view> arguments;
    EXPECT_EQ(resp::RequestParser().parse(*bytes, arguments).byte_count, bytes->size());
    return fmt::format("{}", fmt::join(arguments, " "));
  }
};

TEST_F(BlockingTimeoutTest, ReducesTheTimeoutOfEveryBlockingCommand) {
  const std::map<std::string_view, std::string> suffixes = {
      {"blpop", "7 8 {}"},
      {"brpop", "7 8 {}"},
      {"brpoplpush", "7 8 {}"},
      {"blmove", "7 8 LEFT RIGHT {}"},
      {"blmpop", "{} 1 7 LEFT COUNT 8"},
      {"bzpopmin", "7 8 {}"},
      {"bzpopmax", "7 8 {}"},
      {"bzmpop", "{} 1 7 MIN COUNT 8"},
      {"xread", "BLOCK 7 COUNT 8 block {} STREAMS block 9 0 $"},
      {"xreadgroup", "GROUP streams block BLOCK {} GROUP block 7 NOACK STREAMS 8 >"}};
  for (const commands::CommandSpec& spec : environment_.get_command_table().get_commands()) {
    if (!spec.has_flag(commands::kBlocking) || spec.handler == nullptr) continue;
    ASSERT_TRUE(suffixes.contains(spec.name)) << spec.name;
    const auto make_command = [&](std::string_view seconds, std::string_view milliseconds) {
      return fmt::format(fmt::runtime("{} " + suffixes.at(spec.name)), spec.name,
                         spec.name.starts_with('x') ? milliseconds : seconds);
    };
    EXPECT_EQ(reduce_timeout(make_command("3.3", "3300")), make_command("2.050", "2050"));
    EXPECT_EQ(reduce_timeout(make_command("1.25", "1250")), make_command("0.001", "1"));
    EXPECT_EQ(reduce_timeout(make_command("0.5", "500")), make_command("0.001", "1"));
    for (const std::string_view timeout : {"0", "-1", "text", "9223372036854775807"})
      EXPECT_EQ(reduce_timeout(make_command(timeout, timeout)), "unchanged") << spec.name;
  }
}

TEST_F(BlockingTimeoutTest, KeepsAStreamReadWithoutTheBlockOption) {
  EXPECT_EQ(reduce_timeout("XREAD STREAMS block 5000"), "unchanged");
  EXPECT_EQ(reduce_timeout("XREADGROUP GROUP block 5000 STREAMS key >"), "unchanged");
}

}  // namespace
}  // namespace keelkv::server
