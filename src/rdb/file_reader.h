// Reads RDB files of Redis and Valkey.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"
#include "rdb/encoded_key.h"
#include "rdb/value.h"

namespace keelkv::rdb {

struct FileKey {
  std::uint64_t database = 0;
  std::string name;
  Value value;
  std::optional<UnixMilliseconds> deadline;
};

// An error from either function ends the reading, which returns it.
class FileVisitor {
 public:
  virtual ~FileVisitor() = default;

  virtual Status visit_key(const FileKey& key) = 0;
  virtual Status visit_function_library(std::string_view source) = 0;
};

// Decodes the file `contents`, one key in memory at a time, and skips empty collections. The
// checksum comes last, so `visitor` may see data of a damaged file before the error.
Status read_file(std::string_view contents, FileVisitor& visitor,
                 std::size_t max_decoded_bytes = SIZE_MAX);

class EncodedFileVisitor {
 public:
  virtual ~EncodedFileVisitor() = default;

  virtual Status visit_key(EncodedKey key) = 0;
  virtual Status visit_function_library(std::string_view source) = 0;
};

// Like read_file(), but leaves the decoding and validation of most values to `visitor`.
Status split_file(std::string_view contents, EncodedFileVisitor& visitor);

}  // namespace keelkv::rdb
