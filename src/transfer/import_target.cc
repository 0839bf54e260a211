#include "transfer/import_target.h"

#include "base/random.h"
#include "transfer/cluster_target.h"

namespace keelkv::transfer {

Result<std::string> ImportTarget::claim_temporary_name(Slot /*slot*/, const std::string& prefix) {
  return prefix + generate_random_hex(16);
}

std::unique_ptr<ImportTarget> make_cluster_target(client::ClusterOptions options) {
  return std::make_unique<ClusterTarget>(std::move(options));
}

}  // namespace keelkv::transfer
