// A log node opens its journal and its manifests only once. Writes to them still succeed after they
// have been deleted or replaced, although the next start will not find them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>

#include "base/result.h"

namespace keelkv::log {

class OpenFileMonitor {
 public:
  // Precondition: the storage in `directory` is open.
  static Result<OpenFileMonitor> create(const std::filesystem::path& directory);

  // Fails if a file has been deleted or replaced, or has become shorter. Blocks.
  Status check_files() const;
  // Repeats check_files() until it fails.
  Error wait_for_change() const;

 private:
  struct FileIdentity {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
    std::uint64_t size_bytes = 0;
  };

  static Result<FileIdentity> identify_file(const std::filesystem::path& path);

  std::map<std::filesystem::path, FileIdentity> files_;
};

}  // namespace keelkv::log
