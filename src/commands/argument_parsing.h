// This file implements argument conversions shared by the command families. They throw CommandError
// on invalid input, with Valkey's messages, which clients match.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "commands/command_error.h"
#include "commands/command_spec.h"
#include "resp/numbers.h"

namespace keelkv::commands {

inline constexpr std::string_view kNotIntegerError = "ERR value is not an integer or out of range";
inline constexpr std::string_view kNotFloatError = "ERR value is not a valid float";

// Compares `argument` in any letter case with `keyword`, which is lowercase.
inline bool is_keyword(std::string_view argument, std::string_view keyword) {
  if (argument.size() != keyword.size()) return false;
  for (std::size_t index = 0; index < keyword.size(); ++index) {
    const char byte = argument[index];
    if ((byte >= 'A' && byte <= 'Z' ? byte + ('a' - 'A') : byte) != keyword[index]) return false;
  }
  return true;
}

inline std::int64_t parse_integer(std::string_view argument,
                                  std::string_view error = kNotIntegerError) {
  const std::optional<std::int64_t> value = resp::parse_int64(argument);
  if (!value) throw_error("{}", error);
  return *value;
}

// A non-empty `error` replaces the messages for both a non-integer and a value out of range.
std::int64_t parse_integer_in_range(std::string_view argument, std::int64_t minimum,
                                    std::int64_t maximum, std::string_view error = {});

// Parses an integer of at least 0.
std::size_t parse_count(std::string_view argument,
                        std::string_view error = "ERR value is out of range, must be positive");

double parse_float(std::string_view argument, std::string_view error = kNotFloatError);

// Parses the timeout of a blocking command, given in seconds with a fraction, into milliseconds.
std::int64_t parse_timeout_seconds(std::string_view argument, std::int64_t now_ms);
// Parses a timeout given as an integer of milliseconds.
std::int64_t parse_timeout_milliseconds(std::string_view argument, std::int64_t now_ms);

// A half-open range of indexes.
struct IndexRange {
  std::size_t begin = 0;
  std::size_t end = 0;

  std::size_t size() const { return end - begin; }
  bool empty() const { return begin == end; }
};

// Clamps the inclusive range from `start` to `stop` to a sequence of `size` elements. Negative
// indexes count from the end.
IndexRange resolve_index_range(std::int64_t start, std::int64_t stop, std::size_t size);

// This is the variant of GETRANGE and BITCOUNT, in which a `stop` before the first element selects
// it.
IndexRange resolve_string_range(std::int64_t start, std::int64_t stop, std::size_t size);

// Represents the arguments of LMPOP and ZMPOP: numkeys key... side [COUNT count].
struct MultiPopArguments {
  Arguments keys;
  bool is_first_side = false;
  std::size_t count = 1;
};

// `arguments` starts at numkeys. The sides are lowercase keywords, such as "min" and "max".
MultiPopArguments parse_multi_pop_arguments(Arguments arguments, std::string_view first_side,
                                            std::string_view second_side);

// Consumes optional arguments from left to right.
class ArgumentReader {
 public:
  ArgumentReader(Arguments arguments, std::size_t first_index)
      : remaining_(arguments.subspan(first_index)) {}

  bool has_next() const { return !remaining_.empty(); }
  Arguments get_remaining() const { return remaining_; }

  // Throws a syntax error if no argument remains.
  std::string_view read_next() {
    if (remaining_.empty()) throw_syntax_error();
    const std::string_view argument = remaining_.front();
    remaining_ = remaining_.subspan(1);
    return argument;
  }
  std::int64_t read_integer() { return parse_integer(read_next()); }

  // Consumes the next argument if it is the lowercase `keyword` and at least `value_count`
  // arguments follow it.
  bool accept_keyword(std::string_view keyword, std::size_t value_count = 0) {
    if (remaining_.size() <= value_count || !is_keyword(remaining_.front(), keyword)) return false;
    remaining_ = remaining_.subspan(1);
    return true;
  }

  // Throws a syntax error if an argument remains.
  void expect_end() const {
    if (has_next()) throw_syntax_error();
  }

 private:
  Arguments remaining_;
};

}  // namespace keelkv::commands
