#include "commands/argument_parsing.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace keelkv::commands {
namespace {

constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int64_t>::max();

std::int64_t validate_timeout(std::int64_t timeout_ms, std::int64_t now_ms) {
  if (timeout_ms < 0) throw_error("ERR timeout is negative");
  if (timeout_ms > kMaxInteger - now_ms) throw_error("ERR timeout is out of range");
  return timeout_ms;
}

}  // namespace

std::int64_t parse_integer_in_range(std::string_view argument, std::int64_t minimum,
                                    std::int64_t maximum, std::string_view error) {
  const std::int64_t value = parse_integer(argument, error.empty() ? kNotIntegerError : error);
  if (value >= minimum && value <= maximum) return value;
  if (!error.empty()) throw_error("{}", error);
  throw_error("ERR value is out of range, value must between {} and {}", minimum, maximum);
}

std::size_t parse_count(std::string_view argument, std::string_view error) {
  return static_cast<std::size_t>(parse_integer_in_range(argument, 0, kMaxInteger, error));
}

double parse_float(std::string_view argument, std::string_view error) {
  const std::optional<double> value = resp::parse_double(argument);
  if (!value) throw_error("{}", error);
  return *value;
}

std::int64_t parse_timeout_seconds(std::string_view argument, std::int64_t now_ms) {
  const double timeout_ms =
      std::ceil(1000 * parse_float(argument, "ERR timeout is not a float or out of range"));
  if (timeout_ms >= static_cast<double>(kMaxInteger)) throw_error("ERR timeout is out of range");
  return validate_timeout(static_cast<std::int64_t>(std::max(timeout_ms, -1.0)), now_ms);
}

std::int64_t parse_timeout_milliseconds(std::string_view argument, std::int64_t now_ms) {
  return validate_timeout(parse_integer(argument, "ERR timeout is not an integer or out of range"),
                          now_ms);
}

IndexRange resolve_index_range(std::int64_t start, std::int64_t stop, std::size_t size) {
  const auto signed_size = static_cast<std::int64_t>(size);
  start = start < 0 ? std::max<std::int64_t>(start + signed_size, 0) : start;
  stop = stop < 0 ? stop + signed_size : std::min(stop, signed_size - 1);
  if (start > stop) return {};
  return {.begin = static_cast<std::size_t>(start), .end = static_cast<std::size_t>(stop + 1)};
}

IndexRange resolve_string_range(std::int64_t start, std::int64_t stop, std::size_t size) {
  if (size == 0 || (start < 0 && stop < start)) return {};
  return resolve_index_range(start, std::max(stop, -static_cast<std::int64_t>(size)), size);
}

MultiPopArguments parse_multi_pop_arguments(Arguments arguments, std::string_view first_side,
                                            std::string_view second_side) {
  const auto key_count = static_cast<std::size_t>(
      parse_integer_in_range(arguments[0], 1, kMaxInteger, "ERR numkeys should be greater than 0"));
  if (key_count + 1 >= arguments.size()) throw_syntax_error();
  MultiPopArguments parsed{.keys = arguments.subspan(1, key_count)};
  ArgumentReader reader(arguments, key_count + 1);
  parsed.is_first_side = reader.accept_keyword(first_side);
  if (!parsed.is_first_side && !reader.accept_keyword(second_side)) throw_syntax_error();
  if (reader.accept_keyword("count", 1)) {
    parsed.count = parse_integer_in_range(reader.read_next(), 1, kMaxInteger,
                                          "ERR count should be greater than 0");
  }
  reader.expect_end();
  return parsed;
}

}  // namespace keelkv::commands
