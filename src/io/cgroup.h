#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace keelkv::io {

// Returns the directories of this process's cgroup and its ancestors, some of which a container may
// lack. `controller` names a version 1 hierarchy, or is empty for version 2. `root` contains the
// directories proc and sys.
std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& root,
                                                           std::string_view controller);

}  // namespace keelkv::io
