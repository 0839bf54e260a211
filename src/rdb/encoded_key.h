// This file defines a key of an RDB file whose value need not be decoded.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "rdb/value.h"

namespace keelkv::rdb {

struct EncodedKey {
  std::uint64_t database = 0;
  std::string name;
  std::optional<UnixMilliseconds> deadline;
  Type type = Type::kString;
  int version = 0;
  std::size_t file_offset = 0;
  // This points into the file.
  std::string_view bytes;
  // This estimates the size of the decompressed value.
  std::uint64_t expanded_bytes = 0;
  // This is null until decode_value(), unless skip_value() refused the value.
  std::unique_ptr<Value> value;

  Status decode_value();
  // Returns the argument of RESTORE. Precondition: `value` is null.
  std::string make_payload() const;
};

// Advances past a value and returns about its decompressed size. Returns nullopt, without
// advancing, for a value that must be decoded: a stream, a hash with field deadlines, a rare
// encoding, or a collection that may be empty. Throws FormatError.
std::optional<std::uint64_t> skip_value(Decoder& decoder, Type type);

}  // namespace keelkv::rdb
