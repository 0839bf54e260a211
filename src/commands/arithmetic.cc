#include "commands/arithmetic.h"

#include <array>
#include <cctype>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>

namespace keelkv::commands {
namespace {

// The largest long double has 4,933 integral digits.
constexpr std::size_t kMaxFloatBytes = 5120;
constexpr int kDecimalCount = 17;

}  // namespace

long double parse_long_double(std::string_view text, std::string_view error) {
  if (const auto integer = resp::parse_int64(text)) return static_cast<long double>(*integer);
  if (text.empty() || text.size() >= kMaxFloatBytes ||
      std::isspace(static_cast<unsigned char>(text.front())) != 0) {
    throw_error("{}", error);
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double value = std::strtold(terminated.c_str(), &end);
  const bool is_out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (end != terminated.data() + terminated.size() || is_out_of_range || std::isnan(value)) {
    throw_error("{}", error);
  }
  return value;
}

std::string add_long_doubles(long double value, long double increment) {
  const long double sum = value + increment;
  if (!std::isfinite(sum)) throw_error("ERR increment would produce NaN or Infinity");
  std::array<char, kMaxFloatBytes> buffer;
  std::string_view text(buffer.data(), std::to_chars(buffer.begin(), buffer.end(), sum,
                                                     std::chars_format::fixed, kDecimalCount)
                                           .ptr);
  text = text.substr(0, text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.remove_suffix(1);
  return std::string(text == "-0" ? "0" : text);
}

}  // namespace keelkv::commands
