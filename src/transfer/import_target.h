#pragma once

#include "client/cluster_client.h"

namespace keelkv::transfer {

// This follows the hash tag in the name of a key that is being built.
inline constexpr std::string_view kTemporaryKeyMarker = "keelkv-import:";

// Executes a ClusterImporter's commands. ClusterClient documents the methods of the same names.
class ImportTarget {
 public:
  virtual ~ImportTarget() = default;

  virtual Status refresh_topology() = 0;
  virtual std::vector<Result<resp::Reply>> execute_once(
      std::span<const client::Request> requests) = 0;
  virtual Status execute_idempotent(std::vector<client::Request> requests) = 0;
  virtual Result<std::vector<resp::Reply>> execute_on_all_shards(
      const client::Command& command) = 0;
  virtual Status write_to_all_shards(std::span<const client::Command> commands) {
    for (const client::Command& command : commands)
      KEELKV_RETURN_IF_ERROR(execute_on_all_shards(command));
    return {};
  }
  virtual Status retry_while_unavailable(const std::function<Status()>& attempt) = 0;
  // Returns an unused key name of `slot` that starts with `prefix`. It may first delete the keys
  // with that prefix that an interrupted import has left.
  virtual Result<std::string> claim_temporary_name(Slot slot, const std::string& prefix);
};

std::unique_ptr<ImportTarget> make_cluster_target(client::ClusterOptions options);

}  // namespace keelkv::transfer
