// Named points at which tests observe a rare branch, crash the process or enable a deliberate bug.
// The keelkv executable is compiled without them. Only source files may include this header,
// because cmake/modules.cmake compiles those that do twice.
#pragma once

#include <string_view>

namespace keelkv {

using InjectionHandler = bool (*)(std::string_view name);

// It is set by test executables before they start a thread.
inline InjectionHandler injection_handler = nullptr;

// Returns true if the test asks for the behavior that `name` stands for.
[[gnu::always_inline]] inline bool reach_injection_point(std::string_view name) {
  if (KEELKV_HAS_INJECTION == 0 || injection_handler == nullptr) [[likely]] {
    return false;
  }
  return injection_handler(name);
}

}  // namespace keelkv
