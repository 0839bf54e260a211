#include "commands/help.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <string>

#include "commands/command_table.h"
#include "commands/environment.h"

namespace keelkv::commands {

void execute_help(Environment& environment, Arguments arguments, resp::ReplyWriter& reply) {
  const CommandSpec& parent = *environment.get_command_table().find_command(arguments[0]);
  reply.write_array_header(1 + parent.subcommands.size());
  reply.write_simple_string(
      fmt::format("{} <subcommand> [<arg> [value] [opt] ...]. Subcommands are:",
                  absl::AsciiStrToUpper(std::string(parent.name))));
  for (const CommandSpec& subcommand : parent.subcommands) {
    const std::string name(subcommand.name.substr(parent.name.size() + 1));
    reply.write_simple_string(fmt::format("{}{}{}", absl::AsciiStrToUpper(name),
                                          subcommand.syntax.empty() ? "" : " ", subcommand.syntax));
  }
}

}  // namespace keelkv::commands
