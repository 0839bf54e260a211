// A limit that selects a code path but never changes a result, such as the size at which a value is
// shared instead of cloned. Tests draw small limits, so that small data takes every path. In the
// keelkv executable a threshold is a constant. Only source files may include this header, for the
// reason that base/injection.h gives.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace keelkv {

// Together with its name, this determines the value of each threshold. With 0 they all have their
// production values. Test executables set it while no other thread is running.
inline std::uint64_t threshold_seed = 0;

struct Threshold {
  [[gnu::always_inline]] std::size_t get() const {
    if (KEELKV_HAS_INJECTION == 0 || threshold_seed == 0) [[likely]] {
      return production_value;
    }
    return draw_value();
  }

  // Returns `production_value` for one seed in eight, and otherwise a value of the test range, in
  // which each power of two is about equally likely.
  std::size_t draw_value() const;

  std::string_view name;
  std::size_t production_value = 0;
  std::size_t min_test_value = 0;
  std::size_t max_test_value = 0;
};

}  // namespace keelkv
