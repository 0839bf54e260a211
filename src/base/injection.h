// Named points at which tests observe a rare branch, crash the process or enable a deliberate bug.
// The keelkv executable installs no handler, so every point returns false there.
#pragma once

#include <string_view>

namespace keelkv {

using InjectionHandler = bool (*)(std::string_view name);

// Set by test executables before they start a thread.
inline InjectionHandler injection_handler = nullptr;

// Returns true if the test asks for the behavior that `name` stands for.
inline bool reach_injection_point(std::string_view name) {
  if (injection_handler == nullptr) [[likely]] {
    return false;
  }
  return injection_handler(name);
}

}  // namespace keelkv
