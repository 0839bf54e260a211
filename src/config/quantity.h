// Sizes and durations with units, as configuration files and command lines write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"

namespace keelkv::config {

// Accepts a number and B, kB, MB, GB, TB, KiB, MiB, GiB or TiB, in any letter case.
Result<std::uint64_t> parse_byte_count(std::string_view text);

// Accepts a number and us, ms, s, min or h, in any letter case.
Result<Duration> parse_duration(std::string_view text);

// Returns, for example, "1.5 GiB".
std::string format_byte_count(std::uint64_t byte_count);

}  // namespace keelkv::config
