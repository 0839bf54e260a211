#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

namespace keelkv::commands {

// Ends a handler with an error reply. what() starts with the error code. A handler validates
// before its first mutation, so that an error changes nothing.
class CommandError : public std::runtime_error {
 public:
  explicit CommandError(std::string message);
};

template <typename... Values>
[[noreturn, gnu::cold]] void throw_error(fmt::format_string<Values...> format, Values&&... values) {
  throw CommandError(fmt::format(format, std::forward<Values>(values)...));
}

[[noreturn, gnu::cold]] void throw_syntax_error();
[[noreturn, gnu::cold]] void throw_wrong_type_error();
[[noreturn, gnu::cold]] void throw_no_such_key_error();
// `command_name` may be in any letter case.
[[noreturn, gnu::cold]] void throw_arity_error(std::string_view command_name);

}  // namespace keelkv::commands
