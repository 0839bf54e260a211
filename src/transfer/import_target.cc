#include "transfer/import_target.h"

#include "transfer/cluster_target.h"

namespace keelkv::transfer {

std::unique_ptr<ImportTarget> make_cluster_target(client::ClusterOptions options) {
  return std::make_unique<ClusterTarget>(std::move(options));
}

}  // namespace keelkv::transfer
