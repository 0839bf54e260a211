#pragma once

#include "base/overloaded.h"
#include "store/effects.h"

namespace keelkv::store {

// Valid effects can ask for gigabytes, which would only slow a fuzzer down.
inline bool asks_for_much_memory(std::string_view effects) {
  EffectReader reader(effects);
  for (KeyedEffect next; reader.read_next(next);) {
    const std::uint64_t size = std::visit(
        Overloaded{[](const effect::CreateValue& creation) { return creation.expected_size; },
                   [](const effect::ReserveTable& reservation) { return reservation.key_count; },
                   [](const effect::WriteRange& change) { return change.offset; },
                   [](const auto&) { return std::uint64_t{0}; }},
        next.effect);
    if (size > 100'000) return true;
  }
  return false;
}

}  // namespace keelkv::store
