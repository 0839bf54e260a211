#include "unit/commands/command_fixture.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"

namespace keelkv::commands {

std::string CommandTest::execute(std::string_view line) {
  const std::string input = fmt::format("{}\r\n", line);
  resp::RequestParser parser;
  std::vector<std::string_view> words;
  KEELKV_CHECK(parser.parse(input, words).status == resp::ParseStatus::kComplete, "{}", line);
  return execute_arguments({words.begin(), words.end()});
}

std::string CommandTest::execute_arguments(const std::vector<std::string>& arguments) {
  const std::optional<resp::Reply> reply = execute_for_reply(arguments);
  return reply ? resp::format_reply(*reply) : "blocked";
}

std::optional<resp::Reply> CommandTest::execute_for_reply(
    const std::vector<std::string>& arguments) {
  const std::vector<std::string_view> views(arguments.begin(), arguments.end());
  const auto [output, effects_bytes] =
      executor_.execute(environment_, views,
                        {.protocol = protocol_, .now_ms = now_ms_, .uses_replica = uses_replica_});
  effects_bytes_ = effects_bytes;
  if (output.empty()) return std::nullopt;
  resp::Reply reply;
  const resp::ParseResult result = resp::parse_reply(output, reply);
  EXPECT_EQ(result.status, resp::ParseStatus::kComplete) << output;
  EXPECT_EQ(result.byte_count, output.size()) << output;
  return reply;
}

std::vector<std::string> CommandTest::take_events() {
  return std::exchange(environment_.events, {});
}

}  // namespace keelkv::commands
