#include "rdb/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "io/file_descriptor.h"

namespace keelkv::rdb {

Result<MappedFile> MappedFile::open(const std::filesystem::path& path) {
  // O_NONBLOCK keeps a named pipe from blocking until it has a writer.
  const io::FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.is_valid()) return make_system_error(errno, "open " + path.string());
  return map_descriptor(file.get(), path);
}

Result<MappedFile> MappedFile::map_descriptor(int descriptor, const std::filesystem::path& path,
                                              std::size_t min_bytes) {
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return make_system_error(errno, "stat " + path.string());
  if (!S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path.string());
  }
  const std::size_t size = std::max<std::size_t>(status.st_size, min_bytes);
  if (size == 0) return MappedFile({});
  void* const address = mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "mmap " + path.string());
  madvise(address, size, MADV_SEQUENTIAL);
  return MappedFile({static_cast<const char*>(address), size});
}

MappedFile::~MappedFile() {
  if (!contents_.empty()) munmap(const_cast<char*>(contents_.data()), contents_.size());
}

}  // namespace keelkv::rdb
