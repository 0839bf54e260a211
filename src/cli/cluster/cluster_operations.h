// This file defines the operations of `keelkv cluster`. Each starts a change, prints its progress
// to standard output and returns once the cluster's status shows it complete. The cluster continues
// a change that times out or is interrupted.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/types.h"
#include "cli/cluster/admin_client.h"

namespace keelkv::cli {

// Maps a shard's name to the log members that its forced election must not leave out.
using RequiredNodes = std::map<std::string, std::vector<std::string>>;

class ClusterOperations {
 public:
  // Without `timeout`, an operation waits for as long as any data node answers.
  ClusterOperations(AdminClient client, std::optional<Duration> timeout);

  Status print_status(bool as_json, std::optional<Duration> watch_interval);
  // Prints the status, and fails if it lists a problem.
  Status check_status(bool as_json);
  Status print_load(bool as_json);
  Status initialize(std::uint32_t shard_count);
  // Each selects every shard if `shard_id` is empty.
  Status take_snapshots(std::optional<ShardId> shard_id);
  Status force_recover(std::optional<ShardId> shard_id, bool accepts_data_loss);
  // An empty `successor` lets the cluster choose.
  Status fail_over_shard(ShardId shard_id, const std::string& successor);
  Status fail_over_node(const std::string& name);
  Status add_node(const std::filesystem::path& configuration_file, const std::string& name);
  Status remove_node(const std::string& name);
  Status confirm_stopped_nodes();
  // `name` is that of a site or of a node.
  Status drain(const std::string& name, bool is_site);
  Status undrain(const std::string& name, bool is_site);
  Status reshard(std::uint32_t shard_count, bool may_close_site_addresses);
  // `slots` is a slot or "FIRST-LAST".
  Status move_slots(const std::string& slots, ShardId target_id);
  Status rebalance();
  Status finalize_upgrade(bool is_without_backup);

 private:
  // Returns what is still pending, or an empty string once nothing is.
  using ProgressCheck = std::function<Result<std::string>(const Json& status)>;

  Result<Json> start_change(const std::vector<std::string>& arguments);
  Status wait_until_done(const ProgressCheck& check,
                         std::optional<Duration> default_timeout = std::nullopt);
  Status wait_for_handovers(const Json& reply);
  Result<Json> fetch_status_with_newest_map();
  // Returns whether any selected shard of `status` needed it. `first_status` is the one with which
  // the command began.
  Result<bool> recover_selection(const Json& status, const Json& first_status,
                                 std::optional<ShardId> shard_id, bool accepts_data_loss);
  Status abandon_shard(ShardId shard_id, bool has_log, bool accepts_data_loss);
  Status recover_shards(const RequiredNodes& required_nodes);

  AdminClient client_;
  MonotonicTime deadline_;
};

// Returns the shard with `id` in `status`, or nullptr.
const Json* find_shard_status(const Json& status, ShardId id);

}  // namespace keelkv::cli
