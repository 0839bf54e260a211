#include "log/storage/restart_proof.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/checksum.h"
#include "base/injection.h"
#include "io/file_descriptor.h"

namespace keelkv::log {
namespace {

constexpr std::string_view kNamePrefix = "keelkv-restart-proof-v1-";
constexpr std::string_view kObjectDirectory = "/dev/shm";

std::string get_object_name(const RestartProofKey& key) {
  const std::filesystem::path path =
      (std::filesystem::absolute(key.directory) / "").lexically_normal();
  const std::string text = fmt::format("{}/{}:{}", key.cluster_name, key.node_name, path.native());
  return fmt::format("/{}{:016x}", kNamePrefix, compute_checksum(text));
}

Result<std::shared_ptr<RestartProof>> map_object(const std::string& name, int open_flags) {
  const io::FileDescriptor object(shm_open(name.c_str(), open_flags, S_IRUSR | S_IWUSR));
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

}  // namespace

Result<std::shared_ptr<RestartProof>> map_restart_proof(const RestartProofKey& key) {
  return map_object(get_object_name(key), O_RDWR | O_CREAT);
}

void visit_restart_proofs(const RestartProofVisitor& visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kObjectDirectory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kNamePrefix)) continue;
    if (const auto proof = map_object("/" + name, O_RDWR)) visit(**proof);
  }
}

void supersede_other_proofs(RestartProof& proof, std::string_view cluster_id,
                            std::string_view node_name,
                            const std::function<void(const RestartProofVisitor&)>& visit_proofs) {
  if (cluster_id.empty()) return;
  const std::uint64_t node_key = compute_checksum(fmt::format("{}/{}", cluster_id, node_name)) | 1;
  if (proof.node_key == node_key) return;
  visit_proofs([node_key](RestartProof& other) {
    if (other.node_key != node_key || reach_injection_point("bug_keep_proof_of_earlier_directory"))
      return;
    other.incarnation = 0;
    other.node_key = 0;
  });
  proof.node_key = node_key;
}

void remove_restart_proof(const RestartProofKey& key) { shm_unlink(get_object_name(key).c_str()); }

}  // namespace keelkv::log
