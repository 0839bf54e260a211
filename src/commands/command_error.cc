#include "commands/command_error.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>

namespace keelkv::commands {
namespace {

// A quoted argument can contain zero bytes, at which what() would end.
std::string replace_zero_bytes(std::string message) {
  std::ranges::replace(message, '\0', ' ');
  return message;
}

}  // namespace

CommandError::CommandError(std::string message)
    : std::runtime_error(replace_zero_bytes(std::move(message))) {}

void throw_syntax_error() { throw CommandError("ERR syntax error"); }

void throw_wrong_type_error() {
  throw CommandError("WRONGTYPE Operation against a key holding the wrong kind of value");
}

void throw_no_such_key_error() { throw CommandError("ERR no such key"); }

void throw_arity_error(std::string_view command_name) {
  throw_error("ERR wrong number of arguments for '{}' command",
              absl::AsciiStrToLower(std::string(command_name)));
}

}  // namespace keelkv::commands
