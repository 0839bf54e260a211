#include "io/cgroup.h"

#include <fmt/format.h>

#include <fstream>

namespace keelkv::io {

std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& root,
                                                           std::string_view controller) {
  // Each line has the form hierarchy:controller:/group.
  const std::string infix = fmt::format(":{}:/", controller);
  std::filesystem::path group;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (const std::size_t index = line.find(infix); index != std::string::npos) {
      group = line.substr(index + infix.size());
    }
  }
  for (std::vector<std::filesystem::path> directories;; group = group.parent_path()) {
    directories.push_back(root / "sys/fs/cgroup" / controller / group);
    if (group.empty()) return directories;
  }
}

}  // namespace keelkv::io
