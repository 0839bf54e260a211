#include "store/types/order_hash.h"

#include <array>

#include "base/checksum.h"

namespace keelkv::store {
namespace {

constexpr std::uint64_t kPrime = 0xFFFF'FFFB;
// This is a primitive root, so that no two indexes below kPrime - 1 have the same power.
constexpr std::uint64_t kBase = 0x9E37'79B9;
constexpr std::uint64_t kInverseBase = 0x0DAA'A2A1;
static_assert(kBase * kInverseBase % kPrime == 1);

// Has one row of powers for each byte of an exponent.
using PowerTable = std::array<std::array<std::uint32_t, 256>, 5>;

constexpr PowerTable make_power_table(std::uint64_t base) {
  PowerTable table{};
  for (auto& row : table) {
    std::uint64_t power = 1;
    for (std::uint32_t& cell : row) {
      cell = static_cast<std::uint32_t>(power);
      power = power * base % kPrime;
    }
    base = power;
  }
  return table;
}

constexpr PowerTable kPowers = make_power_table(kBase);
constexpr PowerTable kInversePowers = make_power_table(kInverseBase);

std::uint64_t multiply_by_power(std::uint64_t value, const PowerTable& table,
                                std::size_t exponent) {
  for (std::size_t row = 0; exponent != 0 && value != 0; ++row, exponent >>= 8)
    value = value * table[row][exponent & 0xFF] % kPrime;
  return value;
}

}  // namespace

OrderHash OrderHash::from_element(std::string_view element) {
  return {static_cast<std::uint32_t>(XXH3_64bits(element.data(), element.size()) % kPrime), 1};
}

OrderHash& OrderHash::append(OrderHash suffix) {
  value = (value + multiply_by_power(suffix.value, kPowers, count)) % kPrime;
  count += suffix.count;
  return *this;
}

OrderHash& OrderHash::remove_prefix(OrderHash prefix) {
  value = multiply_by_power((value + kPrime - prefix.value) % kPrime, kInversePowers, prefix.count);
  count -= prefix.count;
  return *this;
}

OrderHash& OrderHash::remove_suffix(OrderHash suffix) {
  count -= suffix.count;
  value = (value + kPrime - multiply_by_power(suffix.value, kPowers, count)) % kPrime;
  return *this;
}

OrderHash& OrderHash::replace_range(OrderHash prefix, OrderHash removed, OrderHash inserted) {
  remove_prefix(OrderHash(prefix).append(removed));
  return *this = prefix.append(inserted.append(*this));
}

}  // namespace keelkv::store
