#pragma once

#include <memory>

#include "log/storage/file_system.h"

namespace keelkv::log {

// Returns a view of `file_system` that behaves like a disk of at most `max_bytes`, counting the
// sizes of its files. Nothing else may change those files.
Result<std::unique_ptr<FileSystem>> apply_quota(FileSystem& file_system, std::uint64_t max_bytes);

}  // namespace keelkv::log
