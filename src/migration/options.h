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
  std::string spool_directory = "/var/tmp";
  // The copy may be replaced with the data of a source that does not continue its history.
  bool may_replace_copy = false;
  bool may_drop_producer_state = false;  // See transfer::ParallelReadOptions.
};

inline client::ClusterOptions limit_timeout(client::ClusterOptions options, Duration timeout) {
  options.timeout = std::min(options.timeout, timeout);
  return options;
}

}  // namespace keelkv::migration
