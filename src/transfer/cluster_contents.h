// Enumerates what a running KeelKV, Redis or Valkey holds.
#pragma once

#include <functional>

#include "client/cluster_client.h"

namespace keelkv::transfer {

// Returns the source of every function library. Fails if shards have different code under one name.
Result<std::vector<std::string>> read_libraries(client::ClusterClient& client);
// Returns the sources of each shard's function libraries.
Result<std::vector<std::vector<std::string>>> read_libraries_by_shard(
    client::ClusterClient& client);

// Passes the key names of the primary of `slot` that match `pattern` to `visit_names`, in pages.
// Returns kUnavailable if it did not serve all its slots in the topology of `client` throughout.
Status scan_shard(client::ClusterClient& client, Slot slot,
                  const std::function<Status(std::span<const resp::Reply>)>& visit_names,
                  std::string_view pattern = "*");

// Works like scan_shard(), but can miss keys if the topology of `client` is stale.
Status scan_primary(client::ClusterClient& client, Slot slot,
                    const std::function<Status(std::span<const resp::Reply>)>& visit_names,
                    std::string_view pattern);

}  // namespace keelkv::transfer
