#include "config/quantity.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <span>
#include <vector>

#include "base/types.h"

namespace keelkv::config {
namespace {

struct Unit {
  std::string_view name;
  double multiplier;
};

constexpr std::array kByteUnits = {
    Unit{"B", 1},      Unit{"kB", 1e3},   Unit{"MB", 1e6},
    Unit{"GB", 1e9},   Unit{"TB", 1e12},  Unit{"KiB", kKiB},
    Unit{"MiB", kMiB}, Unit{"GiB", kGiB}, Unit{"TiB", 1024.0 * kGiB}};
constexpr std::array kDurationUnits = {Unit{"us", 1e3}, Unit{"ms", 1e6}, Unit{"s", 1e9},
                                       Unit{"min", 60e9}, Unit{"h", 3600e9}};

// Leaves room to add a duration to a time point.
constexpr double kMaxQuantity = 0x1p60;

Result<std::int64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  const char* const end = trimmed.data() + trimmed.size();
  double number = 0;
  const auto [suffix, error] = std::from_chars(trimmed.data(), end, number);
  const std::string unit_name = boost::trim_copy(std::string(suffix, end));

  std::vector<std::string_view> unit_names;
  for (const Unit& unit : units) {
    unit_names.push_back(unit.name);
    if (error != std::errc{} || !boost::iequals(unit.name, unit_name)) continue;
    const double value = number * unit.multiplier;
    if (value >= 0 && value <= kMaxQuantity) return std::llround(value);
    return make_error(ErrorCode::kInvalidArgument, "{:?} is negative or too large", text);
  }
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not a number followed by one of {}", text,
                    fmt::join(unit_names, ", "));
}

}  // namespace

Result<std::uint64_t> parse_byte_count(std::string_view text) {
  return parse_quantity(text, kByteUnits);
}

Result<Duration> parse_duration(std::string_view text) {
  KEELKV_ASSIGN_OR_RETURN(const std::int64_t nanoseconds, parse_quantity(text, kDurationUnits));
  return Duration(nanoseconds);
}

std::string format_byte_count(std::uint64_t byte_count) {
  if (byte_count < kKiB) return fmt::format("{} B", byte_count);
  double value = static_cast<double>(byte_count) / kKiB;
  for (const std::string_view unit : {"KiB", "MiB", "GiB"}) {
    if (value < kKiB) return fmt::format("{:.1f} {}", value, unit);
    value /= kKiB;
  }
  return fmt::format("{:.1f} TiB", value);
}

}  // namespace keelkv::config
