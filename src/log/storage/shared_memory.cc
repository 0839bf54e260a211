#include "log/storage/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/checksum.h"
#include "io/file_descriptor.h"

namespace keelkv::log {

std::string get_shared_memory_name(std::string_view prefix, const SharedMemoryKey& key) {
  const std::filesystem::path path =
      (std::filesystem::absolute(key.directory) / "").lexically_normal();
  const std::string text = fmt::format("{}/{}:{}", key.cluster_name, key.node_name, path.native());
  return fmt::format("/{}{:016x}", prefix, compute_checksum(text));
}

Result<std::shared_ptr<void>> map_shared_bytes(const std::string& name, std::size_t byte_count,
                                               bool may_create) {
  const io::FileDescriptor object(
      shm_open(name.c_str(), may_create ? O_RDWR | O_CREAT : O_RDWR, S_IRUSR | S_IWUSR));
  if (!object.is_valid()) return make_system_error(errno, "shm_open " + name);

  struct stat status{};
  if (fstat(object.get(), &status) != 0) return make_system_error(errno, "fstat " + name);
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "shared memory object {} belongs to uid {}",
                      name, status.st_uid);
  }
  // Unlike ftruncate, this fails on a full tmpfs instead of causing SIGBUS at the first store.
  if (const int error_number = posix_fallocate(object.get(), 0, static_cast<off_t>(byte_count))) {
    return make_system_error(error_number, "fallocate " + name);
  }
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, object.get(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, "mmap " + name);
  return std::shared_ptr<void>(address, [byte_count](void* start) { munmap(start, byte_count); });
}

}  // namespace keelkv::log
