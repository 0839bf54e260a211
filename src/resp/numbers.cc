#include "resp/numbers.h"

#include <fast_float/fast_float.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <cmath>
#include <cstdlib>
#include <string>

namespace keelkv::resp {
namespace {

// Integral doubles up to this magnitude are written without an exponent.
constexpr double kMaxIntegralMagnitude = 0x1p62;

// Handles what the fast path does not: a plus sign, hexadecimal notation and range errors.
std::optional<double> parse_double_with_strtod(std::string_view text) {
  if (text.empty() || std::isspace(static_cast<unsigned char>(text.front())) != 0) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const double value = std::strtod(terminated.c_str(), &end);
  const bool is_out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (end != terminated.data() + terminated.size() || is_out_of_range || std::isnan(value)) {
    return std::nullopt;
  }
  return value;
}

// A positive value as `digits` times ten to the power of `exponent`.
struct Decimal {
  std::string_view digits;
  int exponent = 0;
};

Decimal convert_to_decimal(double magnitude, NumberBuffer& buffer) {
  char* const end =
      std::to_chars(buffer.begin(), buffer.end(), magnitude, std::chars_format::scientific).ptr;
  char* const exponent_mark = std::find(buffer.data(), end, 'e');
  int leading_exponent = 0;
  std::from_chars(exponent_mark + (exponent_mark[1] == '+' ? 2 : 1), end, leading_exponent);
  const std::string_view digits(buffer.data(), std::remove(buffer.data(), exponent_mark, '.'));
  return {.digits = digits, .exponent = leading_exponent + 1 - static_cast<int>(digits.size())};
}

char* write_decimal(Decimal decimal, char* output, char* output_end) {
  const auto copy_text = [&](std::string_view text) {
    output = std::ranges::copy(text, output).out;
  };
  const int integral_digit_count = static_cast<int>(decimal.digits.size()) + decimal.exponent;
  const int leading_exponent = integral_digit_count - 1;
  if (decimal.exponent >= 0 && decimal.exponent < 8) {
    copy_text(decimal.digits);
    return std::fill_n(output, decimal.exponent, '0');
  }
  if (decimal.exponent < 0 && (decimal.exponent > -7 || std::abs(leading_exponent) < 4)) {
    const auto split_index = static_cast<std::size_t>(std::max(integral_digit_count, 0));
    copy_text(split_index == 0 ? "0" : decimal.digits.substr(0, split_index));
    copy_text(".");
    output = std::fill_n(output, std::max(-integral_digit_count, 0), '0');
    copy_text(decimal.digits.substr(split_index));
    return output;
  }
  copy_text(decimal.digits.substr(0, 1));
  if (decimal.digits.size() > 1) copy_text(".");
  copy_text(decimal.digits.substr(1));
  copy_text(leading_exponent < 0 ? "e" : "e+");
  return std::to_chars(output, output_end, leading_exponent).ptr;
}

}  // namespace

std::optional<double> parse_double(std::string_view text) {
  double value = 0;
  const char* const text_end = text.data() + text.size();
  const auto [end, error] = fast_float::from_chars(text.data(), text_end, value);
  if (error == std::errc() && end == text_end && (std::isnormal(value) || text == "0")) {
    return value;
  }
  return parse_double_with_strtod(text);
}

std::string_view format_double(double value, NumberBuffer& buffer) {
  if (std::isnan(value)) return "nan";
  if (std::isinf(value)) return value > 0 ? "inf" : "-inf";
  if (value == 0) return std::signbit(value) ? "-0" : "0";
  if (std::abs(value) <= kMaxIntegralMagnitude) {
    const auto integer = static_cast<std::int64_t>(value);
    if (static_cast<double>(integer) == value) return format_int64(integer, buffer);
  }
  NumberBuffer digit_buffer;
  char* output = buffer.data();
  if (value < 0) *output++ = '-';
  return {buffer.data(),
          write_decimal(convert_to_decimal(std::abs(value), digit_buffer), output, buffer.end())};
}

}  // namespace keelkv::resp
