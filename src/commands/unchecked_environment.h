#pragma once

#include <concepts>

#include "commands/environment.h"

namespace keelkv::commands {

// Completes `Base` for commands that were authorized and admitted earlier, and that cannot block.
template <std::derived_from<Environment> Base = Environment>
class UncheckedEnvironment : public Base {
 public:
  using Base::Base;

  bool request_blocking(BlockingRequest /*request*/) final { return false; }
  bool is_blocking_retry() const final { return false; }
  std::optional<ScriptDenial> check_script_command(const CommandSpec& /*spec*/,
                                                   Arguments /*arguments*/) final {
    return std::nullopt;
  }
  std::optional<std::string> check_permissions(const CommandSpec& /*spec*/,
                                               Arguments /*arguments*/) final {
    return std::nullopt;
  }
  bool is_memory_limit_reached() const final { return false; }
};

}  // namespace keelkv::commands
