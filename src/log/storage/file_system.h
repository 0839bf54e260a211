// This file implements blocking file operations on one flat directory. The storage code uses only
// this interface, so that tests run it on a simulated disk.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace keelkv::log {

// Alignment of addresses, offsets and sizes in direct I/O, and the unit that a torn write damages.
inline constexpr std::size_t kBlockBytes = 4096;

constexpr std::uint64_t round_up_to_block(std::uint64_t size) {
  return (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

// Operations on disjoint ranges may run concurrently. A full disk is reported as kNoSpace.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is below output.size() only at the end of the file.
  virtual Result<std::size_t> read(std::uint64_t offset, std::span<char> output) = 0;
  virtual Status write(std::uint64_t offset, std::string_view bytes) = 0;

  // Makes the contents and the size durable, but not the directory entry.
  virtual Status sync() = 0;

  // Works like write() followed by sync(), but only `bytes` become durable.
  virtual Status write_durably(std::uint64_t offset, std::string_view bytes) {
    KEELKV_RETURN_IF_ERROR(write(offset, bytes));
    return sync();
  }

  // Returns a descriptor through which existing bytes may be overwritten, if there is one.
  virtual std::optional<int> get_descriptor() const { return std::nullopt; }

  virtual Result<std::uint64_t> get_size() = 0;
  virtual Status truncate(std::uint64_t size) = 0;

  // Reserves disk space for `size` bytes without writing them.
  virtual Status allocate(std::uint64_t size) = 0;
};

struct OpenOptions {
  bool create = false;  // Otherwise a missing file is kNotFound.
  bool direct = false;  // Bypasses the page cache; all I/O must be aligned to kBlockBytes.
  bool read_only = false;
};

struct DiskSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::uint64_t directory_bytes = 0;  // This is the size of all its files, or 0 if that is unknown.
};

// Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) = 0;

  // Succeeds if `name` does not exist.
  virtual Status remove_file(const std::string& name) = 0;

  virtual Result<std::vector<std::string>> list_files() = 0;

  // Makes all earlier file creations and removals durable.
  virtual Status sync_directory() = 0;

  virtual Result<DiskSpace> get_space() = 0;
};

// Converts the error of opening a file that the manifest lists.
inline Error report_missing_file_as_corruption(Error error) {
  if (error.code == ErrorCode::kNotFound) error.code = ErrorCode::kCorruption;
  return error;
}

// Reads the range [offset, offset + size) of a buffered file, or up to its end.
inline Result<std::string> read_range(File& file, std::uint64_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  KEELKV_ASSIGN_OR_RETURN(const std::size_t read_bytes, file.read(offset, bytes));
  bytes.resize(read_bytes);
  return bytes;
}

}  // namespace keelkv::log
