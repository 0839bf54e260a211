#pragma once

#include <map>
#include <set>

#include "transfer/import_target.h"

namespace keelkv::transfer {

// Sends the commands to a cluster unchanged.
class ClusterTarget : public ImportTarget {
 public:
  explicit ClusterTarget(client::ClusterOptions options) : client_(std::move(options)) {}

  Status refresh_topology() override { return client_.refresh_topology(); }

  std::vector<Result<resp::Reply>> execute_once(
      std::span<const client::Request> requests) override {
    return client_.execute_once(requests);
  }

  Status execute_idempotent(std::vector<client::Request> requests) override {
    KEELKV_RETURN_IF_ERROR(client_.execute_idempotent(std::move(requests)));
    return {};
  }

  Result<std::vector<resp::Reply>> execute_on_all_shards(const client::Command& command) override {
    return client_.execute_on_all_shards(command);
  }

  Status write_to_all_shards(std::span<const client::Command> commands) override {
    return client_.write_to_all_shards(commands);
  }

  Status retry_while_unavailable(const std::function<Status()>& attempt) override {
    return client_.retry_while_unavailable(attempt);
  }

  Result<std::string> claim_temporary_name(Slot slot, const std::string& prefix) override;

 private:
  client::ClusterClient client_;
  // These are the temporary keys that each slot had when it was first used.
  std::map<Slot, std::set<std::string>> temporary_names_;
};

}  // namespace keelkv::transfer
