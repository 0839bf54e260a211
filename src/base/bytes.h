// This file implements little-endian integers, varints and length-prefixed strings. Binary data is
// held in std::string and std::string_view throughout.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace keelkv {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kMaxVarintBytes = 10;

template <typename T>
  requires std::is_trivially_copyable_v<T>
T load_unaligned(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void store_unaligned(void* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(T));
}

// Returns the address after the copy. With g++ 12, std::ranges::copy from a view is a byte loop.
inline char* store_bytes(char* destination, std::string_view bytes) {
  return std::copy(bytes.begin(), bytes.end(), destination);
}

constexpr std::size_t get_varint_size(std::uint64_t value) {
  return (std::bit_width(value | 1) + 6) / 7;
}

// Writes `value` as LEB128 and returns the address after it.
inline char* store_varint(char* destination, std::uint64_t value) {
  while (value >= 0x80) {
    *destination++ = static_cast<char>(value | 0x80);
    value >>= 7;
  }
  *destination++ = static_cast<char>(value);
  return destination;
}

// Reads a varint from trusted memory and advances `source`. Use ByteReader for external input.
inline std::uint64_t load_varint(const char*& source) {
  std::uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(*source++);
    value |= std::uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) [[likely]] {
      return value;
    }
  }
}

constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

constexpr std::int64_t decode_zigzag(std::uint64_t value) {
  return static_cast<std::int64_t>((value >> 1) ^ (0 - (value & 1)));
}

// Appends to a string that the caller owns.
class ByteWriter {
 public:
  explicit ByteWriter(std::string& output) : output_(output) {}

  void write_byte(std::uint8_t value) { output_.push_back(static_cast<char>(value)); }
  void write_bytes(std::string_view bytes) { output_.append(bytes); }

  template <typename T>
    requires std::is_arithmetic_v<T>
  void write_fixed(T value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(T));
  }

  void write_varint(std::uint64_t value) {
    while (value >= 0x80) {
      write_byte(static_cast<std::uint8_t>(value | 0x80));
      value >>= 7;
    }
    write_byte(static_cast<std::uint8_t>(value));
  }

  void write_signed_varint(std::int64_t value) { write_varint(encode_zigzag(value)); }

  // Writes the size of `bytes` as a varint, then `bytes`.
  void write_string(std::string_view bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }

 private:
  std::string& output_;
};

// Reads untrusted bytes. A read past the end marks the reader as failed, and it and all later
// reads return zero or an empty view, so a decoder checks has_failed() once before using results.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : remaining_(input) {}

  bool has_failed() const { return failed_; }
  bool is_at_end() const { return remaining_.empty(); }
  std::string_view get_remaining() const { return remaining_; }

  void mark_failed() {
    failed_ = true;
    remaining_ = {};
  }

  std::string_view read_bytes(std::uint64_t size) {
    if (size > remaining_.size()) [[unlikely]] {
      mark_failed();
      return {};
    }
    const std::string_view bytes(remaining_.data(), size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
    requires std::is_arithmetic_v<T>
  T read_fixed() {
    const std::string_view bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load_unaligned<T>(bytes.data());
  }

  std::uint8_t read_byte() { return read_fixed<std::uint8_t>(); }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !remaining_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(remaining_.front());
      remaining_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) [[likely]] {
        return value;
      }
    }
    mark_failed();
    return 0;
  }

  std::int64_t read_signed_varint() { return decode_zigzag(read_varint()); }
  std::string_view read_string() { return read_bytes(read_varint()); }

 private:
  std::string_view remaining_;
  bool failed_ = false;
};

}  // namespace keelkv
