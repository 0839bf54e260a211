// Reads RDB files of Redis and Valkey.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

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

// Works like read_file() for a part of a file, but leaves the decoding and validation of most
// values to `visitor`. It may run on any thread.
using FilePart = std::function<Status(EncodedFileVisitor& visitor)>;

struct FilePrefix {
  std::string_view contents;
  bool is_complete = true;
};

// Waits until a file that is being received has `min_bytes` or is complete. Earlier results stay
// valid.
using GrowingFile = std::function<Result<FilePrefix>(std::size_t min_bytes)>;

// Divides the file into parts of at least `min_part_bytes`, except the last, and passes each to
// `handle_part` once it has arrived. Verifies the checksum, and returns the function libraries.
Result<std::vector<std::string>> divide_file(const GrowingFile& file, std::size_t min_part_bytes,
                                             const std::function<void(FilePart)>& handle_part,
                                             bool allows_slot_imports = false);

}  // namespace keelkv::rdb
