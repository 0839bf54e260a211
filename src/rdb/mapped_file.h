#pragma once

#include <filesystem>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace keelkv::rdb {

// Represents a regular file, mapped for sequential reading. It must not shrink while it is mapped.
class MappedFile {
 public:
  static Result<MappedFile> open(const std::filesystem::path& path);
  // Maps the present contents of an open file. Errors name `path`. If the file is shorter than
  // `min_bytes`, the rest of the contents may be read once the file has grown.
  static Result<MappedFile> map_descriptor(int descriptor, const std::filesystem::path& path,
                                           std::size_t min_bytes = 0);

  MappedFile(MappedFile&& other) noexcept : contents_(std::exchange(other.contents_, {})) {}
  MappedFile& operator=(MappedFile&&) = delete;
  ~MappedFile();

  std::string_view get_contents() const { return contents_; }

 private:
  explicit MappedFile(std::string_view contents) : contents_(contents) {}

  std::string_view contents_;
};

}  // namespace keelkv::rdb
