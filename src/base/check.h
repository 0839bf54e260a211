// Invariant checks. They stay enabled in optimized builds.
#pragma once

#include <fmt/format.h>

#include <string_view>

namespace keelkv {

[[noreturn, gnu::cold]] void fail_check(const char* file, int line, const char* condition,
                                        std::string_view message = {});

}  // namespace keelkv

// Aborts unless `condition` holds. Optional further arguments are a fmt format and its values.
#define KEELKV_CHECK(condition, ...)                                             \
  do {                                                                           \
    if (!(condition)) [[unlikely]] {                                             \
      ::keelkv::fail_check(__FILE__, __LINE__,                                   \
                           #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))); \
    }                                                                            \
  } while (false)
