#pragma once

#include <filesystem>

#include "backup/object_store.h"

namespace keelkv::backup {

// Stores each object as a file under `root`, which is created by the first write.
std::unique_ptr<ObjectStore> open_directory_store(const std::filesystem::path& root);

}  // namespace keelkv::backup
