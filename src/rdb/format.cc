#include "rdb/format.h"

#include <array>

#include "base/bytes.h"

namespace keelkv::rdb {
namespace {

constexpr std::uint64_t kReflectedPolynomial = 0x95AC9329AC4BC9B5;

// Table n holds the checksum of each byte followed by n zero bytes ("slicing by 8").
constexpr auto kCrcTables = [] {
  std::array<std::array<std::uint64_t, 256>, 8> tables{};
  for (std::size_t byte = 0; byte < 256; ++byte) {
    std::uint64_t crc = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ ((crc & 1) * kReflectedPolynomial);
      table[byte] = crc;
    }
  }
  return tables;
}();

}  // namespace

std::uint64_t compute_crc64(std::string_view bytes, std::uint64_t crc) {
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) {
    const std::uint64_t word = crc ^ load_unaligned<std::uint64_t>(bytes.data());
    crc = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < 8; ++index) {
      crc ^= kCrcTables[7 - index][(word >> (8 * index)) & 0xFF];
    }
  }
  for (const unsigned char byte : bytes) crc = kCrcTables[0][(crc ^ byte) & 0xFF] ^ (crc >> 8);
  return crc;
}

}  // namespace keelkv::rdb
