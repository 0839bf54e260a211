#pragma once

#include <cstdint>
#include <filesystem>

namespace keelkv::io {

std::uint64_t read_resident_bytes();

// Returns the lowest memory limit of this process's cgroup and its ancestors, in version 1 or 2, or
// UINT64_MAX. `root` contains the directories proc and sys.
std::uint64_t read_cgroup_memory_limit(const std::filesystem::path& root = "/");

}  // namespace keelkv::io
