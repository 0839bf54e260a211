#include "log/storage/restart_proof.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/checksum.h"
#include "io/file_descriptor.h"

namespace keelkv::log {
namespace {

std::string get_object_name(const RestartProofKey& key) {
  const std::filesystem::path path =
      (std::filesystem::absolute(key.directory) / "").lexically_normal();
  const std::string text = fmt::format("{}/{}:{}", key.cluster_name, key.node_name, path.native());
  return fmt::format("/keelkv-restart-proof-v1-{:016x}", compute_checksum(text));
}

}  // namespace

Result<std::shared_ptr<RestartProof>> map_restart_proof(const RestartProofKey& key) {
  const std::string name = get_object_name(key);
  const io::FileDescriptor object(shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR));
  if (!object.is_valid()) return make_system_error(errno, "shm_open " + name);

  struct stat status{};
  if (fstat(object.get(), &status) != 0) return make_system_error(errno, "fstat " + name);
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "shared memory object {} belongs to uid {}",
                      name, status.st_uid);
  }
  // Unlike ftruncate, this fails on a full tmpfs instead of causing SIGBUS at the first store.
  if (const int error_number = posix_fallocate(object.get(), 0, sizeof(RestartProof))) {
    return make_system_error(error_number, "fallocate " + name);
  }
  void* address =
      mmap(nullptr, sizeof(RestartProof), PROT_READ | PROT_WRITE, MAP_SHARED, object.get(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, "mmap " + name);
  return std::shared_ptr<RestartProof>(static_cast<RestartProof*>(address),
                                       [](RestartProof* proof) { munmap(proof, sizeof(*proof)); });
}

void remove_restart_proof(const RestartProofKey& key) { shm_unlink(get_object_name(key).c_str()); }

}  // namespace keelkv::log
