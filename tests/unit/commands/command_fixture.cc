#include "unit/commands/command_fixture.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
#include "commands/command_context.h"

namespace keelkv::commands {

const CommandTable& FakeEnvironment::get_command_table() const {
  static const CommandTable table;
  return table;
}

void FakeEnvironment::publish_keyspace_event(EventClass /*event_class*/, std::string_view event,
                                             std::string_view key) {
  events.push_back(fmt::format("{} {}", event, key));
}

bool FakeEnvironment::request_blocking(BlockingRequest request) {
  if (!can_block) return false;
  blocked_keys.assign(request.keys.begin(), request.keys.end());
  blocking_timeout_ms = request.timeout_ms;
  replacement_arguments = std::move(request.replacement_arguments);
  return true;
}

std::optional<std::string> FakeEnvironment::check_script_command(const CommandSpec& spec,
                                                                 Arguments arguments) {
  return check_permissions(spec, arguments);
}

std::optional<std::string> FakeEnvironment::check_permissions(const CommandSpec& spec,
                                                              Arguments arguments) {
  for (const std::uint32_t index : get_key_indexes(spec, arguments)) {
    if (arguments[index] == denied_key) return "NOPERM No permissions to access a key";
  }
  return std::nullopt;
}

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
  const CommandTable& table = environment_.get_command_table();
  const CommandSpec* spec = table.resolve_command(views);
  if (spec == nullptr) {
    return resp::Reply{.type = resp::ReplyType::kError, .text = table.describe_rejection(views)};
  }
  const std::uint64_t previous_digest = primary_.get_digest();
  store::Transaction& transaction =
      uses_replica_ ? replica_.begin({.mode = store::TransactionMode::kReplica, .now_ms = now_ms_})
                    : primary_.begin({.now_ms = now_ms_, .lsn = lsn_ + 1});
  std::string output;
  resp::ReplyWriter writer(output, protocol_);
  CommandContext context{transaction, views, writer, environment_};
  execute_command(*spec, context);
  verify_effects(std::string(transaction.finish().effects), previous_digest);
  if (output.empty()) return std::nullopt;
  resp::Reply reply;
  const resp::ParseResult result = resp::parse_reply(output, reply);
  EXPECT_EQ(result.status, resp::ParseStatus::kComplete) << output;
  EXPECT_EQ(result.byte_count, output.size()) << output;
  return reply;
}

void CommandTest::verify_effects(const std::string& effects, std::uint64_t previous_digest) {
  effects_bytes_ = effects.size();
  const std::uint64_t digest = primary_.get_digest();
  if (!effects.empty()) {
    primary_.roll_back_to(lsn_++);
    EXPECT_EQ(primary_.get_digest(), previous_digest) << "undo did not restore the state";
    EXPECT_TRUE(primary_.apply_record(effects).has_value());
    EXPECT_TRUE(replica_.apply_record(effects).has_value());
    EXPECT_EQ(primary_.get_digest(), digest) << "replay after undo differs from execution";
  }
  EXPECT_EQ(replica_.get_digest(), digest) << "the replica differs from the primary";
}

std::vector<std::string> CommandTest::take_events() {
  return std::exchange(environment_.events, {});
}

}  // namespace keelkv::commands
