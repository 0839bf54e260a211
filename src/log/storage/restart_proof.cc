#include "log/storage/restart_proof.h"

#include <sys/mman.h>

#include "base/checksum.h"
#include "base/injection.h"

namespace keelkv::log {
namespace {

constexpr std::string_view kNamePrefix = "keelkv-restart-proof-v1-";
constexpr std::string_view kObjectDirectory = "/dev/shm";

}  // namespace

Result<std::shared_ptr<RestartProof>> map_restart_proof(const SharedMemoryKey& key) {
  auto proof = map_shared_memory<RestartProof>(get_shared_memory_name(kNamePrefix, key),
                                               /*may_create=*/true);
  if (proof) (*proof)->active_time_ns = 0;
  return proof;
}

void visit_restart_proofs(const RestartProofVisitor& visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kObjectDirectory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(kNamePrefix)) continue;
    if (const auto proof = map_shared_memory<RestartProof>("/" + name, /*may_create=*/false))
      visit(**proof);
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

void remove_restart_proof(const SharedMemoryKey& key) {
  shm_unlink(get_shared_memory_name(kNamePrefix, key).c_str());
}

}  // namespace keelkv::log
