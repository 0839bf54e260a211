#include "rdb/primitives.h"

#include <bit>

#include "base/work_monitor.h"

namespace keelkv::rdb {
namespace {

// This is the first byte of a length. Below k32BitLength, its top two bits select 6 or 14 bits.
constexpr std::uint8_t k14BitLength = 0x40;
constexpr std::uint8_t k32BitLength = 0x80;
constexpr std::uint8_t k64BitLength = 0x81;
// In place of a string's length: integers of 1, 2 and 4 bytes, then LZF.
constexpr std::uint8_t kFirstIntegerString = 0xC0;
constexpr std::uint8_t kCompressedString = 0xC3;

// A reference of three bytes yields at most 264.
constexpr std::size_t kMaxLzfRatio = 88;
// This is what an element costs beyond its bytes, in a container or a vector of strings.
constexpr std::size_t kStringOverheadBytes = 16;

// Debian has liblzf only as a shared library, and the executable is linked statically.
std::string decompress_lzf(std::string_view compressed, std::size_t size) {
  // The last item may exceed `size`.
  std::string output(size + (3 * kMaxLzfRatio), 0);
  char* const begin = output.data();
  std::size_t position = 0;
  for (Decoder input(compressed); !input.is_at_end() && position <= size;) {
    const std::size_t control = input.read_byte();
    if (control < 32) {
      position = store_bytes(begin + position, input.read_bytes(control + 1)) - begin;
      continue;
    }
    std::size_t length = (control >> 5) + 2;
    if (length == 9) length += input.read_byte();
    const std::size_t distance = ((control & 31) << 8) + input.read_byte() + 1;
    if (distance > position) throw_format_error("an LZF reference precedes its string");
    for (; length > 0; --length, ++position) begin[position] = begin[position - distance];
  }
  if (position != size) {
    throw_format_error("an LZF string does not have its declared size of {} bytes", size);
  }
  output.resize(size);
  return output;
}

}  // namespace

void Decoder::throw_truncation_error(std::uint64_t expected_bytes) const {
  throw_format_error("expected {} more bytes, found {}", expected_bytes, remaining_.size());
}

std::int64_t Decoder::read_signed(std::size_t size) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, read_bytes(size).data(), size);
  const std::size_t unused_bits = 64 - 8 * size;
  return static_cast<std::int64_t>(bits << unused_bits) >> unused_bits;
}

std::uint64_t Decoder::read_length() {
  const std::uint8_t first = read_byte();
  if (first < k14BitLength) return first;
  if (first < k32BitLength) return (first - k14BitLength) << 8 | read_byte();
  if (first == k32BitLength) return std::byteswap(read_fixed<std::uint32_t>());
  if (first == k64BitLength) return std::byteswap(read_fixed<std::uint64_t>());
  throw_format_error("byte {:#x} does not start a length", first);
}

std::size_t Decoder::read_count() {
  const std::uint64_t count = read_length();
  if (count > remaining_.size()) {
    throw_format_error("{} elements cannot fit in {} bytes", count, remaining_.size());
  }
  return count;
}

void Decoder::charge_bytes(std::uint64_t size) {
  if (size > max_decoded_bytes_ - decoded_bytes_) {
    throw_format_error("the value expands to more than {} bytes", max_decoded_bytes_);
  }
  decoded_bytes_ += size;
}

std::string Decoder::read_compressed_string() {
  const std::uint64_t compressed_size = read_length();
  const std::uint64_t size = read_length();
  const std::string_view compressed = read_bytes(compressed_size);
  if (size > compressed.size() * kMaxLzfRatio) {
    throw_format_error("{} bytes of LZF cannot expand to {}", compressed.size(), size);
  }
  charge_bytes(size);
  return decompress_lzf(compressed, size);
}

std::string Decoder::read_string() {
  poll_work_monitor();
  charge_bytes(kStringOverheadBytes);
  const std::uint8_t first = is_at_end() ? 0 : static_cast<std::uint8_t>(remaining_.front());
  if (first >= kFirstIntegerString && first <= kCompressedString) {
    remaining_.remove_prefix(1);
    if (first == kCompressedString) return read_compressed_string();
    return std::to_string(read_signed(std::size_t{1} << (first - kFirstIntegerString)));
  }
  const std::string_view bytes = read_bytes(read_length());
  charge_bytes(bytes.size());
  return std::string(bytes);
}

std::uint64_t Decoder::skip_string() {
  const std::uint8_t first = is_at_end() ? 0 : static_cast<std::uint8_t>(remaining_.front());
  if (first < kFirstIntegerString) return kStringOverheadBytes + read_bytes(read_length()).size();
  if (first != kCompressedString) return kStringOverheadBytes + read_string().size();
  remaining_.remove_prefix(1);
  const std::uint64_t compressed_size = read_length();
  const std::uint64_t size = read_length();
  return kStringOverheadBytes + std::min(size, read_bytes(compressed_size).size() * kMaxLzfRatio);
}

void Encoder::write_length(std::uint64_t length) {
  if (length < k14BitLength) {
    writer_.write_byte(length);
  } else if (length < 1 << 14) {
    writer_.write_fixed(std::byteswap(static_cast<std::uint16_t>(k14BitLength << 8 | length)));
  } else if (length <= UINT32_MAX) {
    writer_.write_byte(k32BitLength);
    writer_.write_fixed(std::byteswap(static_cast<std::uint32_t>(length)));
  } else {
    writer_.write_byte(k64BitLength);
    writer_.write_fixed(std::byteswap(length));
  }
}

void Encoder::write_string(std::string_view bytes) {
  write_length(bytes.size());
  write_bytes(bytes);
}

}  // namespace keelkv::rdb
