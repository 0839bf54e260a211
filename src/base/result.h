// This file defines recoverable errors. Invariant violations use KEELKV_CHECK instead.
#pragma once

#include <fmt/format.h>

#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace keelkv {

enum class ErrorCode {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kCorruption,
  kUnsupportedVersion,
  kIo,
  kNoSpace,
  kUnavailable,
  kTimeout,
  kPermissionDenied,
  kCancelled,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns "`operation`: <description of error_number>", with the closest ErrorCode.
std::unexpected<Error> make_system_error(int error_number, std::string_view operation);

}  // namespace keelkv

#define KEELKV_CONCATENATE_TOKENS(a, b) a##b
#define KEELKV_CONCATENATE(a, b) KEELKV_CONCATENATE_TOKENS(a, b)

// Returns from the enclosing function if `expression`, a std::expected, holds an error.
#define KEELKV_RETURN_IF_ERROR(expression)                                \
  do {                                                                    \
    if (auto keelkv_result = (expression); !keelkv_result) [[unlikely]] { \
      return std::unexpected(std::move(keelkv_result).error());           \
    }                                                                     \
  } while (false)

// Example: KEELKV_ASSIGN_OR_RETURN(const int count, parse_count(text));
#define KEELKV_ASSIGN_OR_RETURN(declaration, expression) \
  KEELKV_ASSIGN_OR_RETURN_VIA(KEELKV_CONCATENATE(keelkv_result_, __LINE__), declaration, expression)

// NOLINTBEGIN(bugprone-macro-parentheses): `result` and `declaration` are declarations.
#define KEELKV_ASSIGN_OR_RETURN_VIA(result, declaration, expression) \
  auto result = (expression);                                        \
  if (!result) [[unlikely]] {                                        \
    return std::unexpected(std::move(result).error());               \
  }                                                                  \
  declaration = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)
