#pragma once

#include <cstdint>
#include <string>

namespace keelkv {

// Cryptographically secure values, for identifiers, seeds and salts. Protocol code takes a seed
// instead, so that the simulator is deterministic.
std::uint64_t generate_random_integer();
std::string generate_random_hex(std::size_t digit_count);

}  // namespace keelkv
