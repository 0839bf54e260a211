#pragma once

#include "rdb/cluster_client.h"

namespace keelkv::rdb {

// Executes a ClusterImporter's commands. ClusterClient documents the methods of the same names.
class ImportTarget {
 public:
  virtual ~ImportTarget() = default;

  virtual Status refresh_topology() = 0;
  virtual std::vector<Result<resp::Reply>> execute_once(std::span<const Request> requests) = 0;
  virtual Status execute_idempotent(std::vector<Request> requests) = 0;
  virtual Result<std::vector<resp::Reply>> execute_on_all_shards(const Command& command) = 0;
  virtual Status retry_while_unavailable(const std::function<Status()>& attempt) = 0;
};

std::unique_ptr<ImportTarget> make_cluster_target(ClusterOptions options);

}  // namespace keelkv::rdb
