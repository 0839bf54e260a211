#include "base/random.h"

#include <cstdlib>

namespace keelkv {

std::uint64_t generate_random_integer() {
  std::uint64_t value = 0;
  arc4random_buf(&value, sizeof(value));
  return value;
}

std::string generate_random_hex(std::size_t digit_count) {
  std::string digits(digit_count, '0');
  arc4random_buf(digits.data(), digits.size());
  for (char& digit : digits) digit = "0123456789abcdef"[digit & 0xF];
  return digits;
}

}  // namespace keelkv
