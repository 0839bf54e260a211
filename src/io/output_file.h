#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace keelkv::io {

// Represents a new file that only its owner can read. It appears under its name once it is complete
// and durable, and is deleted if it is destroyed before that. All calls block.
class OutputFile {
 public:
  // Fails if `path` exists.
  static Result<OutputFile> create(const std::filesystem::path& path);
  OutputFile(OutputFile&&) = default;
  ~OutputFile();

  const std::filesystem::path& get_temporary_path() const { return temporary_path_; }

  // Also starts writing `bytes` to the disk, because one large flush would delay other processes.
  Status append(std::string_view bytes);
  Status write_at(std::uint64_t offset, std::string_view bytes);
  // Fails if a file has appeared at the path since create().
  Status publish();

 private:
  explicit OutputFile(std::filesystem::path path);

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
  FileDescriptor file_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace keelkv::io
