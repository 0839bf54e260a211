// This file defines the output of `keelkv local status`.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "cli/cluster/admin_client.h"
#include "config/configuration.h"

namespace keelkv::cli {

struct ProcessStatus {
  config::NodeConfiguration node;
  std::optional<pid_t> pid;
  bool is_paused = false;
};

// `reports` are the replies of the data nodes to `KEELKV STATUS`. They differ during a partition,
// and for each shard the one with the highest epoch wins. Without any report of the shards, the
// result lists `fallback_shard_count` shards that have no copy.
Json merge_local_status(const std::vector<ProcessStatus>& processes,
                        const std::vector<Json>& reports, std::uint32_t fallback_shard_count);

std::string format_local_status(const Json& status);

}  // namespace keelkv::cli
