#pragma once

#include "commands/command_spec.h"

namespace keelkv::commands {

// This is the session handler of every "parent|help" row. Lists the parent's subcommands and their
// syntax.
void execute_help(Environment& environment, Arguments arguments, resp::ReplyWriter& reply);

constexpr CommandSpec make_help_command(std::string_view name, std::uint32_t categories) {
  return {name, 2, kAllowLoading | kAllowStale, kNoKeys, categories, nullptr, execute_help};
}

}  // namespace keelkv::commands
