// Conversions between numbers and their text form in requests and replies.
#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <optional>
#include <string_view>

namespace keelkv::resp {

// This is storage for the text of any int64 or double.
using NumberBuffer = std::array<char, 32>;

// Accepts only the canonical decimal form: no plus sign, leading zero, "-0" or whitespace.
inline std::optional<std::int64_t> parse_int64(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  const std::size_t first_digit_index = is_negative ? 1 : 0;
  if (text.size() <= first_digit_index || (text[first_digit_index] == '0' && text.size() > 1)) {
    return std::nullopt;
  }
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

// Accepts decimal and hexadecimal notation and infinities. Rejects NaN, whitespace and values that
// overflow or underflow to zero.
std::optional<double> parse_double(std::string_view text);

// The result points into `buffer`.
inline std::string_view format_int64(std::int64_t value, NumberBuffer& buffer) {
  return {buffer.data(), std::to_chars(buffer.begin(), buffer.end(), value).ptr};
}

// Returns the shortest text that parses back to `value`, in Valkey's notation ("3", "1.5e+30",
// "inf"). The result points into `buffer` or static storage.
std::string_view format_double(double value, NumberBuffer& buffer);

}  // namespace keelkv::resp
