// Maps the POSIX shared memory objects in which a node keeps state that outlives its process, but
// not the boot.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace keelkv::log {

// Selects a node's shared memory object. Containers that mount one /dev/shm can have equal paths.
struct SharedMemoryKey {
  std::string_view cluster_name;
  std::string_view node_name;
  std::filesystem::path directory;
};

// Returns the argument of shm_open.
std::string get_shared_memory_name(std::string_view prefix, const SharedMemoryKey& key);

// Maps the first `byte_count` bytes of the object `name`, and extends it with zeros if needed.
Result<std::shared_ptr<void>> map_shared_bytes(const std::string& name, std::size_t byte_count,
                                               bool may_create);

// All zeros must be a valid state of T.
template <typename T>
Result<std::shared_ptr<T>> map_shared_memory(const std::string& name, bool may_create) {
  KEELKV_ASSIGN_OR_RETURN(const auto bytes, map_shared_bytes(name, sizeof(T), may_create));
  return std::static_pointer_cast<T>(bytes);
}

}  // namespace keelkv::log
