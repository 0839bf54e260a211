// The costs of common steps, in the units of Environment::add_work().
#pragma once

#include <cstddef>

namespace keelkv::commands {

inline constexpr std::size_t kLookupWork = 2;
// This covers inserting or removing one element, with its effect and its undo record.
inline constexpr std::size_t kChangeWork = 4;
inline constexpr std::size_t kSortingWork = 4;

}  // namespace keelkv::commands
