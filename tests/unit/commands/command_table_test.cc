#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include "unit/commands/command_fixture.h"

namespace keelkv::commands {
namespace {

using testing::StartsWith;
using CommandTableTest = CommandTest;

TEST_F(CommandTableTest, FindsEveryRowInAnyLetterCaseAndNoOtherName) {
  const CommandTable& table = environment_.get_command_table();
  for (const CommandSpec& spec : table.get_commands()) {
    EXPECT_EQ(table.find_command(absl::AsciiStrToUpper(std::string(spec.name))), &spec);
    for (std::size_t index = 0; index < spec.name.size(); ++index) {
      std::string damaged(spec.name);
      damaged[index] ^= '\x80';
      EXPECT_EQ(table.find_command(damaged), nullptr) << spec.name;
    }
  }
  EXPECT_EQ(table.find_command(""), nullptr);
  EXPECT_EQ(table.find_command(std::string("\0get", 4)), nullptr);
}

TEST_F(CommandTableTest, RejectionsNameTheCommand) {
  EXPECT_EQ(execute("nothing a b"),
            "-ERR unknown command 'nothing', with args beginning with: 'a' 'b' ");
  EXPECT_EQ(execute("GET"), "-ERR wrong number of arguments for 'get' command");
  EXPECT_EQ(execute("OBJECT"), "-ERR wrong number of arguments for 'object' command");
  EXPECT_EQ(execute("object encoding"),
            "-ERR wrong number of arguments for 'object|encoding' command");
  EXPECT_EQ(execute("object x"), "-ERR unknown subcommand 'x'. Try OBJECT HELP.");
}

TEST_F(CommandTableTest, FindsKeysAtFixedCountedAndKeywordPositions) {
  EXPECT_EQ(execute("COMMAND GETKEYS MSET a 1 b 2"), R"(["a", "b"])");
  EXPECT_EQ(execute("COMMAND GETKEYS BLPOP a b 0"), R"(["a", "b"])");
  EXPECT_EQ(execute("COMMAND GETKEYS EVAL script 1 a b"), R"(["a"])");
  EXPECT_EQ(execute("COMMAND GETKEYS MSETEX 2 a 1 b 2 EX 5"), R"(["a", "b"])");
  EXPECT_EQ(execute("COMMAND GETKEYS SORT a BY store STORE b STORE c"), R"(["a", "c"])");
  EXPECT_THAT(execute("COMMAND GETKEYS LMPOP 9223372036854775807 a LEFT"),
              StartsWith("-ERR Invalid"));
}

TEST_F(CommandTableTest, CommandInfoHasTheFieldsThatClientsRead) {
  EXPECT_THAT(
      execute("COMMAND INFO get nothing"),
      StartsWith(R"([["get", 2, [readonly, fast], 1, 1, 1, [@read, @string, @fast], [], )"));
}

TEST_F(CommandTableTest, ReadOnlyCommandsOfEveryFamilyWriteNothingOnAReplica) {
  execute("SET k 1");
  uses_replica_ = true;
  for (const CommandSpec& spec : environment_.get_command_table().get_commands()) {
    if (!spec.has_flag(kReadOnly) || spec.parent != nullptr) continue;
    std::vector<std::string> arguments(std::abs(spec.arity), "1");
    arguments[0] = spec.name;
    if (spec.keys.first == 1) arguments[1] = "k";
    execute_arguments(arguments);
    EXPECT_EQ(effects_bytes_, 0) << spec.name;
  }
}

}  // namespace
}  // namespace keelkv::commands
