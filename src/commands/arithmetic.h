// This file defines the arithmetic of INCRBY, INCRBYFLOAT and their hash variants. Throws
// CommandError.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "commands/argument_parsing.h"

namespace keelkv::commands {

inline std::int64_t add_integers(std::int64_t value, std::int64_t increment) {
  std::int64_t sum = 0;
  if (__builtin_add_overflow(value, increment, &sum)) {
    throw_error("ERR increment or decrement would overflow");
  }
  return sum;
}

// Valkey computes with long double, so that adding 0.1 and 0.2 stores "0.3".
long double parse_long_double(std::string_view text, std::string_view error = kNotFloatError);

// Returns the sum in fixed notation, with at most 17 decimals.
std::string add_long_doubles(long double value, long double increment);

}  // namespace keelkv::commands
