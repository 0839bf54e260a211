// This file defines the lengths and strings that all RDB structures consist of.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "rdb/format.h"

namespace keelkv::rdb {

// Reads untrusted bytes, and throws FormatError at the first invalid or missing one.
class Decoder {
 public:
  explicit Decoder(std::string_view input, std::size_t max_decoded_bytes = SIZE_MAX)
      : remaining_(input), max_decoded_bytes_(max_decoded_bytes) {}

  bool is_at_end() const { return remaining_.empty(); }
  std::string_view get_remaining() const { return remaining_; }

  std::string_view read_bytes(std::uint64_t size) {
    if (size > remaining_.size()) throw_truncation_error(size);
    const std::string_view bytes(remaining_.data(), size);
    remaining_.remove_prefix(size);
    return bytes;
  }
  template <typename T>
  T read_fixed() {
    return load_unaligned<T>(read_bytes(sizeof(T)).data());
  }
  std::uint8_t read_byte() { return read_fixed<std::uint8_t>(); }
  // Reads a little-endian, two's complement integer of 1 to 8 bytes.
  std::int64_t read_signed(std::size_t size);

  std::uint64_t read_length();
  // Reads the number of elements that follow, each of which takes at least one byte.
  std::size_t read_count();
  std::string read_string();
  // Returns about how many bytes of memory the string would take.
  std::uint64_t skip_string();

  // Compression and shared stream fields let few input bytes expand into many. Decoders report what
  // they are about to allocate, which fails beyond `max_decoded_bytes` in total.
  void charge_bytes(std::uint64_t size);

 private:
  [[noreturn]] void throw_truncation_error(std::uint64_t expected_bytes) const;
  std::string read_compressed_string();

  std::string_view remaining_;
  std::size_t max_decoded_bytes_;
  std::size_t decoded_bytes_ = 0;
};

// Appends to a string that the caller owns. Never compresses.
class Encoder {
 public:
  explicit Encoder(std::string& output) : writer_(output) {}

  void write_bytes(std::string_view bytes) { writer_.write_bytes(bytes); }
  template <typename T>
  void write_fixed(T value) {
    writer_.write_fixed(value);
  }
  void write_opcode(Opcode opcode) { writer_.write_byte(static_cast<std::uint8_t>(opcode)); }
  void write_type(Type type) { writer_.write_byte(static_cast<std::uint8_t>(type)); }
  void write_length(std::uint64_t length);
  void write_string(std::string_view bytes);

 private:
  ByteWriter writer_;
};

}  // namespace keelkv::rdb
