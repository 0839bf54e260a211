#pragma once

#include <optional>
#include <string>

#include "client/cluster_client.h"

namespace keelkv::migration {

// The source is a Redis or Valkey, and the target a KeelKV cluster.
struct Options {
  client::ClusterOptions source;
  client::ClusterOptions target;
  // Without a selection, a key outside database 0 is an error.
  std::optional<std::uint64_t> database;
  std::string spool_directory;
};

}  // namespace keelkv::migration
