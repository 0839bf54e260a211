#include "io/process_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <fstream>

#include "io/cgroup.h"

namespace keelkv::io {

std::uint64_t read_resident_bytes() {
  // The file stays open, so that this works while the process has no free descriptor.
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  if (pread(descriptor, text.data(), text.size() - 1, 0) <= 0) return 0;
  // The second number is the count of resident pages.
  char* second_number = nullptr;
  std::strtoull(text.data(), &second_number, 10);
  return std::strtoull(second_number, nullptr, 10) * getpagesize();
}

std::uint64_t read_cgroup_memory_limit(const std::filesystem::path& root) {
  std::uint64_t limit_bytes = UINT64_MAX;
  // Above memory.high, the kernel stalls a process whose memory it cannot reclaim.
  for (const auto& [controller, file_name] :
       {std::pair("", "memory.max"), std::pair("", "memory.high"),
        std::pair("memory", "memory.limit_in_bytes")}) {
    for (const std::filesystem::path& directory : list_cgroup_directories(root, controller)) {
      // Without a limit, the file holds "max" or a huge number.
      if (std::uint64_t bytes = 0; std::ifstream(directory / file_name) >> bytes) {
        limit_bytes = std::min(limit_bytes, bytes);
      }
    }
  }
  return limit_bytes;
}

}  // namespace keelkv::io
