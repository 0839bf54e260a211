#pragma once

#include <filesystem>
#include <memory>

#include "log/storage/file_system.h"

namespace keelkv::log {

// Creates `directory`, an absolute path, and its missing ancestors, and syncs each new entry.
Status create_directory_durably(const std::filesystem::path& directory);

Result<std::unique_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& directory);

// Creates `directory` if needed and holds an exclusive lock on it until the result is destroyed.
// Fails with kAlreadyExists if another process holds the lock.
Result<std::unique_ptr<FileSystem>> open_data_directory(const std::filesystem::path& directory);

}  // namespace keelkv::log
