#include "io/file_descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

namespace keelkv::io {

std::uint64_t reserve_descriptors(std::uint64_t descriptor_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const FileDescriptor highest_descriptor(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
            static_cast<int>(std::min(descriptor_count, limit.rlim_cur) - 1)));
  return limit.rlim_cur;
}

}  // namespace keelkv::io
